package inferenceprover

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
	"sort"
	"unsafe"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen/pedersenprover"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// TestSet is a hospital's records, with what opens its enrolment. It is secret, and immutable.
type TestSet struct {
	*inference.Pagination
	enrolment *inference.Enrolment
	seed      [32]byte
	features  []int32  // by record
	checksums []uint32 // of each run of those

	// These are by place, which in the first table differs from the record's number only if there is a front.
	// Only the rows are for every table.
	recordAt []int32
	rows     []uint16
	packed   [][]scalars.Limbs // for each pack

	blinders []group.Scalar // of the enrolment's points
}

// Enrol commits to records, on as many cores as there are workers. features holds
// one record after another. It is kept, and must not change. So does rows, with a row for each table.
//
// The same arguments give the same enrolment, so a hospital need keep nothing but
// its records and the seed, which must be secret and uniform. A seed that is used
// again shows only whether the schema, the context and all records were the same.
// The store may be nil for the heap.
func Enrol(ctx context.Context, store PackStore, schema inference.Schema, context []byte, features []int32, rows []int, seed [32]byte, workers int) (*TestSet, error) {
	return enrol(ctx, store, schema, features, rows, seed, workers, func(t *TestSet) []group.Scalar { return t.deriveBlinders(context, rows) })
}

// A PackStore keeps the packed features, which would take most of a set's memory.
type PackStore interface {
	// Reserve is called first, with the number of packs in all records together. If it returns false, they stay in the heap.
	Reserve(packs int) bool
	// Put copies some to their place. It is called from several goroutines. A failure is for All to report.
	Put(first int, packs []scalars.Limbs)
	// All returns them once all have been put. It may return none, and the set can then prove nothing.
	All() ([]scalars.Limbs, error)
}

type packsInHeap struct{ packs []scalars.Limbs }

func (h *packsInHeap) Reserve(packs int) bool {
	h.packs = make([]scalars.Limbs, packs)
	return true
}

func (h *packsInHeap) Put(first int, packs []scalars.Limbs) { copy(h.packs[first:], packs) }
func (h *packsInHeap) All() ([]scalars.Limbs, error)        { return h.packs, nil }

func enrol(ctx context.Context, store PackStore, schema inference.Schema, features []int32, rows []int, seed [32]byte, workers int, blinders func(*TestSet) []group.Scalar) (*TestSet, error) {
	p, err := schema.Paginate(len(rows) / max(len(schema.Rows), 1))
	if err != nil {
		return nil, err
	}
	if !admits(schema, features, rows) {
		return nil, ErrWitness
	}
	t := &TestSet{Pagination: p, seed: seed, features: features}
	for first := 0; first < t.Records; first += checkedTogether {
		t.checksums = append(t.checksums, t.checksumFrom(first))
	}
	t.recordAt, err = arrange(schema, rows)
	if err != nil {
		return nil, err
	}
	t.rows, t.blinders = byPlace(t, rows), blinders(t)
	if store == nil || !store.Reserve(t.Packs()*t.Records) {
		store = new(packsInHeap)
		store.Reserve(t.Packs() * t.Records)
	}
	points, err := t.commit(parallel.New(ctx, workers), store)
	if err != nil {
		return nil, err
	}
	packs, err := store.All()
	if err != nil {
		return nil, err
	}
	t.packed = slices.Collect(slices.Chunk(packs, t.Records))
	t.enrolment, err = inference.ParseEnrolment(schema, t.Records, group.AppendPoints(nil, points))
	if err != nil {
		return nil, err
	}
	return t, nil
}

// Enrolment returns the public commitment to the records.
func (t *TestSet) Enrolment() *inference.Enrolment { return t.enrolment }

func (t *TestSet) record(number int) []int32 {
	n := len(t.Schema.Features)
	return t.features[number*n:][:n]
}

// checkedTogether is how many records have one checksum.
const checkedTogether = 64

func (t *TestSet) checksumFrom(first int) uint32 {
	values := len(t.Schema.Features) * min(checkedTogether, t.Records-first)
	return crc32.Checksum(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(t.record(first)))), 4*values), crc32.MakeTable(crc32.Castagnoli))
}

func admits(s inference.Schema, features []int32, rows []int) bool {
	if len(features)*len(s.Rows) != len(rows)*len(s.Features) || len(rows)%len(s.Rows) != 0 {
		return false
	}
	for record := range slices.Chunk(features, len(s.Features)) {
		for f, v := range record {
			if r := s.Features[f]; v < r.Min || v > r.Max {
				return false
			}
		}
	}
	for i, row := range rows {
		if row < 0 || row >= s.Rows[i%len(s.Rows)] {
			return false
		}
	}
	return true
}

// rareRows returns, for each row of the first table, whether it is rare.
func rareRows(s inference.Schema) []bool {
	rare := make([]bool, s.Rows[0])
	for _, row := range s.Rare {
		rare[row] = true
	}
	return rare
}

// arrange returns the record at each place: the rare ones first, and then the others.
func arrange(s inference.Schema, rows []int) ([]int32, error) {
	var rare, common []int32
	isRare, records := rareRows(s), len(rows)/len(s.Rows)
	for record := range records {
		if isRare[rows[record*len(s.Rows)]] {
			rare = append(rare, int32(record))
		} else {
			common = append(common, int32(record))
		}
	}
	if len(rare) > s.Front(records) {
		return nil, ErrFront
	}
	return slices.Concat(rare, common), nil
}

// byPlace rearranges a list that has one record after another, each with an entry for every table.
func byPlace[T int | uint16](t *TestSet, byRecord []T) []uint16 {
	column, tables := make([]uint16, len(byRecord)), t.Tables()
	for table := range tables {
		for place, record := range t.recordAt {
			column[table*t.Records+place] = uint16(byRecord[int(record)*tables+table])
		}
	}
	return column
}

// pack returns some packs, from first on, of each place in a page of the first table.
func (t *TestSet) pack(first, count int, page inference.Page) [][]scalars.Limbs {
	firstOf := func(pack int) int {
		return sort.Search(len(t.Positions), func(f int) bool { return t.Positions[f].Pack >= pack })
	}
	from, to := firstOf(first), firstOf(first+count)
	positions, ranges := t.Positions[from:to], t.Schema.Features[from:to]
	packed := slices.Collect(slices.Chunk(make([]scalars.Limbs, count*page.Filled), page.Filled))
	for i, record := range t.recordAt[page.First:][:page.Filled] {
		for f, v := range t.record(int(record))[from:to] {
			at, u := positions[f], uint64(int64(v)-int64(ranges[f].Min))
			limbs, shift := packed[at.Pack-first][i][at.Bit/64:], at.Bit%64
			limbs[0] |= u << shift
			if len(limbs) > 1 {
				limbs[1] |= u >> (64 - shift)
			}
		}
	}
	return packed
}

func (t *TestSet) deriveBlinders(context []byte, rows []int) []group.Scalar {
	h := transcript.New("inference/blinders")
	h.Append("seed", t.seed[:])
	h.Append("context", context)
	t.Schema.AppendTo(h)
	var b []byte
	for record := range t.Records {
		b = b[:0]
		for _, row := range rows[record*t.Tables():][:t.Tables()] {
			b = binary.LittleEndian.AppendUint32(b, uint32(row))
		}
		for _, v := range t.record(record) {
			b = binary.LittleEndian.AppendUint32(b, uint32(v))
		}
		h.Append("record", b)
	}
	return h.Challenges("beta", t.EnrolledPoints())
}

func (t *TestSet) commit(workers parallel.Pool, store PackStore) ([]group.Point, error) {
	points := make([]group.Point, t.Packs()*t.TablePages())
	// The packs of one page are made together, so that the features are read once.
	// Each pass over a page of images takes a fault for every record, so a task makes several packs.
	together := min(inference.Ceil(t.Packs(), 32), 12)
	tasks := inference.Ceil(t.Packs(), together)
	if err := workers.Each(tasks*t.TablePages(), func(task int) {
		first, k := task%tasks*together, task/tasks
		for i, packed := range t.pack(first, min(together, t.Packs()-first), t.Pages[k]) {
			pack := first + i
			n := pack*t.TablePages() + k
			points[n] = *pedersenprover.Commit(packed, max(t.PackWidth[pack], 1), &t.blinders[n])
			store.Put(pack*t.Records+t.Pages[k].First, packed)
		}
	}); err != nil {
		return nil, err
	}
	rows, err := commitColumn(t.Pagination, workers, t.rows, slices.Max(t.Schema.Rows), t.blinders[len(points):])
	return append(points, rows...), err
}

// pagesTogether returns how many of some pages make one task: enough to fill the processor's lanes
// several times, unless that would leave workers idle.
func pagesTogether(pages int, workers parallel.Pool) int {
	const lanes, most = 8, 32
	return workers.Grain(pages, lanes, most)
}

// commitColumn commits to each page of a column whose entries are below limit.
func commitColumn(p *inference.Pagination, workers parallel.Pool, column []uint16, limit int, blinders []group.Scalar) ([]group.Point, error) {
	points, pages := make([]group.Point, len(p.Pages)), byPage(p.Pages, column)
	width := max(bits.Len(uint(limit-1)), 1)
	return points, workers.Split(len(pages), pagesTogether(len(pages), workers), func(from, to int) {
		copy(points[from:], pedersenprover.CommitSmall(pages[from:to], p.PageSize, width, blinders[from:to]))
	})
}

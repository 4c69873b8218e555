package recordset

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/trouble"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

const (
	// mostTableBytes is for the features of all of a hospital's tables. One that does not fit in what is left is kept on disk.
	mostTableBytes = 64 << 20
	// While such a table is read, its pages go back to the system's cache this often.
	returnEvery = 20 * time.Millisecond
)

// A tableFile keeps a table's values in a file that has no name, as large images are kept. A sandbox reads a batch of it at a time.
// The hospital maps it, so a disk that fails stops the process, and never changes a count. It is a [records.Overflow],
// and immutable once it is mapped. The file and the mapping go when it is collected.
type tableFile struct {
	folder     string
	inMemory   *atomic.Int64 // if the table may be left in the heap: see [Loader]
	valueBytes int           // for each value, with all that is made of it
	reserved   int           // what it has added to inMemory, since tables are read side by side

	file    *os.File
	bytes   int
	claimed int   // the bytes of disk that the whole table will take
	err     error // the first
	mapping []byte
}

func (f *tableFile) Takes(values int) bool {
	f.claimed = values * f.valueBytes
	if f.inMemory == nil {
		return true
	}
	if f.inMemory.Add(int64(f.claimed)) > mostTableBytes {
		f.inMemory.Add(-int64(f.claimed))
		return true
	}
	f.reserved = f.claimed
	return false
}

func (f *tableFile) Add(values []float32)       { addTo(f, values) }
func (f *tableFile) Values() ([]float32, error) { return mapTable[float32](f) }

// plain are the types that a file can hold, since they have no pointers.
type plain interface {
	float32 | int32 | int | uint64 | [sha256.Size]byte | scalars.Limbs
}

func addTo[T plain](f *tableFile, values []T) { putIn(f, f.bytes/int(unsafe.Sizeof(*new(T))), values) }

// putIn writes some values from a place on.
func putIn[T plain](f *tableFile, first int, values []T) {
	bytes := len(values) * int(unsafe.Sizeof(*new(T)))
	if f.err == nil && f.file == nil {
		f.err = durable.MkdirAll(f.folder, 0o700)
	}
	if f.err == nil && f.file == nil {
		f.file, f.err = durable.Scratch(f.folder)
	}
	// A table that is refused is read again and again. If it filled the disk, the node would stop, and with it every other challenge.
	if f.err == nil {
		f.err = durable.CheckRoom(f.file, int64(max(f.claimed-f.bytes, bytes)))
	}
	if f.err == nil {
		_, f.err = f.file.WriteAt(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), bytes), int64(first)*int64(unsafe.Sizeof(*new(T))))
		f.bytes += bytes
	}
	if f.err != nil && f.file != nil {
		_ = f.file.Close() // which frees its room while the rest is read, as under a quota
		f.file = nil
	}
}

// mapTable returns all the values of a file, of which there must be some.
func mapTable[T plain](f *tableFile) ([]T, error) {
	if f.err == nil {
		f.err = f.file.Sync() // a write that failed later would otherwise read back as zeros
	}
	if f.err == nil {
		trouble.StopOnUnreadablePages()
		f.mapping, f.err = unix.Mmap(int(f.file.Fd()), 0, f.bytes, unix.PROT_READ, unix.MAP_SHARED)
	}
	if f.err != nil {
		return nil, fmt.Errorf("keeping a copy of the records in the data folder, which takes 4 bytes for each value, or about 10 with proofs, and about 60 for each record; make room on that disk: %w", f.err)
	}
	runtime.AddCleanup(f, func(mapping []byte) { _ = unix.Munmap(mapping) }, f.mapping)
	return unsafe.Slice((*T)(unsafe.Pointer(&f.mapping[0])), f.bytes/int(unsafe.Sizeof(*new(T)))), nil
}

// Read must surround any use of a set's features, labels, kinds or ids outside a sandbox, since it keeps them from being freed.
// It also lets go of the pages that have been read from disk, which would otherwise stay with the process.
func (s *Set) Read() (done func()) {
	tables := slices.Concat(s.tables, s.columns)
	letGo := func() {
		for _, f := range tables {
			_ = unix.Madvise(f.mapping, unix.MADV_DONTNEED) // the system takes them anyway when it is short
		}
	}
	var returning sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	if len(tables) > 0 {
		returning.Go(func() {
			for wait.For(ctx, returnEvery) {
				letGo()
			}
			letGo()
		})
	}
	return func() {
		stop()
		returning.Wait()
		runtime.KeepAlive(s)
	}
}

// rounded returns the integers that the hospital commits to, and if asked, the values that those of the features stand for. Both are kept where the features are.
// Large records have no such values: a model that is not proved gets them as they were read.
func (s *Set) rounded(folder string, withValues bool) (integers []int32, values []float32, err error) {
	committed := challenge.Committed(s.Spec, s.Records)
	if s.Records.Stored != nil {
		f := &tableFile{folder: folder, claimed: 4 * s.Records.Len() * s.Records.Schema.Width()}
		if err := challenge.EachIntegers(s.Spec, s.Records, func(some []int32) { addTo(f, committed(some)) }); err != nil {
			return nil, nil, err
		}
		s.tables = append(s.tables, f)
		integers, err = mapTable[int32](f)
		return integers, nil, err
	}
	if s.tables == nil {
		integers, err = challenge.Integers(s.Spec, s.Records)
		if withValues {
			values = challenge.Values(s.Spec, integers)
		}
		return committed(integers), values, err
	}
	const rowsAtOnce = 256
	withValues = withValues && !runsReadIntegers(s.panel, s.Spec)
	ofIntegers, ofValues := &tableFile{folder: s.tables[0].folder}, &tableFile{folder: s.tables[0].folder}
	for rows := range slices.Chunk(s.Records.Features, rowsAtOnce*len(s.Spec.Scales)) {
		integers, err = challenge.Integers(s.Spec, &records.Set{Features: rows}) // reading has refused any that is off its scale
		if err != nil {
			return nil, nil, err
		}
		addTo(ofIntegers, committed(integers))
		if withValues {
			addTo(ofValues, challenge.Values(s.Spec, integers))
		}
	}
	integers, err = mapTable[int32](ofIntegers)
	s.tables = append(s.tables, ofIntegers)
	if withValues && err == nil {
		values, err = ofValues.Values()
		s.tables = append(s.tables, ofValues)
	}
	return integers, values, err
}

// Discard frees the disk that a table takes at once, and not only when the set is collected. The set must not be read again. It may be nil.
func (s *Set) Discard() {
	if s == nil {
		return
	}
	for _, f := range slices.Concat(s.tables, s.columns) {
		_ = f.file.Truncate(0) // otherwise its room is only freed later
	}
}

// IsOnDisk reports whether the set is a table that a run must read from disk.
func (s *Set) IsOnDisk() bool { return s.tables != nil }

//go:build !purego

package group

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group/field8"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// bucketMemory is that of one multiplication.
type bucketMemory struct {
	buckets []field8.Bucket
	points  []field8.Affine
	digits  digits
	highest []int16
}

var bucketMemories = sync.Pool{New: func() any { return new(bucketMemory) }}

// empty returns n buckets that hold the identity.
func (m *bucketMemory) empty(w *workspace, n int) []field8.Bucket {
	m.buckets = slices.Grow(m.buckets[:0], n)[:n]
	m.buckets[0].Empty(&w.one)
	for b := 1; b < n; b++ {
		m.buckets[b] = m.buckets[0]
	}
	return m.buckets
}

// A scalar has only 28 windows of pairedWidth bits. With IFMA, two points share the lanes for their four highest.
const pairedWidth, pairedWindows = 9, laneCount / 2

func bestWidthInLanes(points int) int {
	switch width := bestWidth(points, laneCount); {
	case !field8.IFMA:
		return width
	case points < 3500:
		return min(width, 8)
	}
	return pairedWidth // the buckets of wider windows take longer to fetch than they save
}

// termsTogether is how many are made ready at once. They stay in the second cache through all their windows.
const termsTogether = 2048

// sumTermsInLanes gives each of eight windows a lane and its own buckets, so
// that lanes never meet in a bucket. Bucket 0 swallows the digits that are 0.
func sumTermsInLanes(t *Terms, width int) extended {
	w, m := workspaces.Get().(*workspace), bucketMemories.Get().(*bucketMemory)
	defer workspaces.Put(w)
	defer bucketMemories.Put(m)
	groups, each, isPaired, d := windowGroups(width, laneCount), 1<<(width-1)+1, field8.IFMA && width == pairedWidth, &m.digits
	buckets := m.empty(w, groups*each)
	for from := 0; from < len(t.points); from += termsTogether {
		n := min(termsTogether, len(t.points)-from)
		m.points = w.prepare(m.points, t.points[from:][:n])
		if isPaired {
			m.setPairedDigits(t.scalars[from:][:n])
			field8.FillBucketsInPairs(buckets[(groups-1)*each:], m.points, n+n%2, m.highest, &w.scratch)
		} else {
			d.width, d.windows = width, groups*laneCount
			d.set(t.scalars[from:][:n])
		}
		for g := range d.windows / laneCount {
			field8.FillBuckets(buckets[g*each:], m.points, n, d.all[g*laneCount:], d.windows, &w.scratch)
		}
	}
	// Each lane joins its own windows, since a doubling takes half as long there.
	joined := &w.held[0]
	w.weigh(buckets[(groups-1)*each:])
	*joined = w.total
	if isPaired {
		var highest [pairedWindows]Point
		for i := range highest {
			highest[i].put(lane(joined, i)).Add(&highest[i], new(Point).put(lane(joined, i+pairedWindows)))
		}
		setLanes(joined, pointers(highest[:]))
	}
	for g := groups - 2; g >= 0; g-- {
		w.double(joined, laneCount*width)
		w.weigh(buckets[g*each:][:each])
		w.add(joined, &w.total)
	}
	var sums [laneCount]extended
	for i := range sums {
		sums[i] = lane(joined, i)
	}
	return join(sums[:], width)
}

// pairedBias has 255 in each of 27 windows, and pairedBiasLessOrder is that less ℓ. Adding one makes all the carries at once.
var pairedBias, pairedBiasLessOrder = scalars.Limbs{0xbfdfeff7fbfdfeff, 0xdfeff7fbfdfeff7f, 0xeff7fbfdfeff7fbf, 0x3fdfeff7fbfdf}, scalars.Limbs{0x67cd8cdd9f082b12, 0xcb10fe1d5b0762a9, 0xeff7fbfdfeff7fbf, 0xf003fdfeff7fbfdf}

// setPairedDigits keeps the four highest digits of each factor apart. A factor of 2^251 or more counts as
// that less ℓ, so the very highest is from −256 to 256.
func (m *bucketMemory) setPairedDigits(factors []Scalar) {
	const lower = 3 * laneCount
	m.digits = digits{pairedWidth, lower, roomFor(m.digits.all, lower*len(factors))}
	m.highest = roomFor(m.highest, pairedWindows*(len(factors)+1))
	clear(m.highest[pairedWindows*len(factors):])
	var limbs [64]scalars.Limbs
	for k := range factors {
		if k%len(limbs) == 0 {
			scalars.SetLimbs(limbs[:], factors[k:])
		}
		l := &limbs[k%len(limbs)]
		bias := [...]*scalars.Limbs{&pairedBias, &pairedBiasLessOrder}[(l[3]>>59|l[3]>>60)&1]
		l0, carry := bits.Add64(l[0], bias[0], 0)
		l1, carry := bits.Add64(l[1], bias[1], carry)
		l2, carry := bits.Add64(l[2], bias[2], carry)
		l3, _ := bits.Add64(l[3], bias[3], carry)
		row, highest, top := (*[lower]int16)(m.digits.all[lower*k:]), (*[pairedWindows]int16)(m.highest[pairedWindows*k:]), l2>>61|l3<<3
		for i, word := range [...]uint64{l0, l0>>63 | l1<<1, l1>>62 | l2<<2} {
			seven := (*[7]int16)(row[7*i:])
			seven[0], seven[1], seven[2], seven[3] = nineBits(word), nineBits(word>>9), nineBits(word>>18), nineBits(word>>27)
			seven[4], seven[5], seven[6] = nineBits(word>>36), nineBits(word>>45), nineBits(word>>54)
		}
		row[21], row[22], row[23] = nineBits(top), nineBits(top>>9), nineBits(top>>18)
		highest[0], highest[1], highest[2], highest[3] = nineBits(top>>27), nineBits(top>>36), nineBits(top>>45), int16(int64(l3)>>51)
	}
}

func nineBits(word uint64) int16 { return int16(word&0x1ff) - 0xff }

// weigh sets w.total to Σ b·buckets[b]. It spoils w.point and w.running.
func (w *workspace) weigh(buckets []field8.Bucket) {
	w.setIdentity(&w.running)
	w.setIdentity(&w.total)
	for b := len(buckets) - 1; b > 0; b-- {
		w.point.SetCached(&buckets[b], &w.twoD)
		w.running.AddCached(&w.point, false, &w.scratch)
		w.add(&w.total, &w.running)
	}
}

func rowsOf(bucket *[laneCount]field8.Row) (rows [laneCount]*field8.Row) {
	for i := range rows {
		rows[i] = &bucket[i]
	}
	return rows
}

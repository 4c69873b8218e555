package group

// accelerator holds faster twins of the routines that work on many points. They
// give the same answers as the portable ones, and those that take secrets run in
// constant time too. The variable lanes holds this processor's, or nil.
type accelerator struct {
	// decode is like decodeEach, and encode like encodeEach.
	decode func(dst []*Point, b []byte) (good int)
	encode func(b []byte, points []*Point) []byte
	// windowSums is like the function of that name, for a number of windows that
	// is a multiple of laneCount. widest is the widest window that pays.
	windowSums func(points []affine, d digits) []extended
	widest     int
	// addTableMults is like Table.addMults.
	addTableMults func(dst []*Point, d digits, t *Table)
	// laneSums returns at each i the sum of the products i, i + laneCount and so on.
	laneSums func(d digits, points []*Point) [laneCount]Point
	// combine is like VarTimeCombine, for a multiple of laneCount sums.
	combine func(dst []Point, factors []Scalar, points []Point, stride int)
	// subsetSums is like SubsetSums.
	subsetSums func(subsets [][]uint64, b *Basis) []Point
	// fillBuckets is like the function of that name. Its addresses are not constant.
	fillBuckets func(buckets []Point, stride int, indices [][]uint16, b *Basis)
	// addEach adds each point to the sum in its place.
	addEach func(sums, points []*Point)
	// smallCombine is like VarTimeSmallCombine.
	smallCombine func(dst []Point, factors []int64, columns [][]Point)
}

const (
	laneCount      = 8
	fewestForLanes = 3 // fewer points are quicker one at a time
)

package model

import "fmt"

// Costs are whole numbers so that every machine adds them up alike.
type picoseconds = int64

const nanosecond picoseconds = 1000

// These were fitted to ONNX Runtime on one core; see journal/admission.md.
const (
	// For each element of a node's largest tensor.
	copying        picoseconds = 200
	arithmetic     picoseconds = 300
	comparing      picoseconds = 1000
	vectorised     picoseconds = 1000 // a smooth function that has a SIMD kernel
	transcendental picoseconds = 10_000

	perRow      = 4 * nanosecond    // for each run along the last axis
	perMatrix   = 60 * nanosecond   // for each call of the matrix kernel
	perMultiply = picoseconds(25)   // for each single-precision multiply-add in it
	perBranch   = 5 * nanosecond    // for each level of each tree
	perWeight   = 1 * nanosecond    // for each weight at the leaf reached
	perNode     = 2000 * nanosecond // for each batch

	// Kernels work on this many columns or channels at once, needed or not.
	vectorWidth = 16
	// Work that is done once for a batch is shared among this many records.
	usualBatch = 1024
)

const (
	// The runtime holds weights as a file, as a parsed graph and rearranged.
	weightCopies = 6
	// Its allocator grows by doubling.
	arenaSlack = 2
	nodeBytes  = 16 << 10

	maxFixedBytes  = 1 << 30
	maxRecordBytes = 64 << 20
)

// usage adds up what a graph needs. It assumes that no tensor is ever freed.
type usage struct {
	recordWork, batchWork   picoseconds
	recordBytes, fixedBytes int64
}

func (u *usage) addValue(v value) {
	if v.shape.batched() {
		u.recordBytes += arenaSlack * v.bytes()
	} else {
		u.fixedBytes += weightCopies * v.bytes()
	}
}

func (u *usage) addNode(n *node, op operator, out value) {
	work := passWork(out, op.rate)
	for _, in := range n.in {
		if in.shape.batched() == out.shape.batched() {
			work = max(work, passWork(in, op.rate))
		}
	}
	work += n.work
	u.batchWork += perNode
	u.fixedBytes += nodeBytes + weightCopies*n.storedBytes
	if out.shape.batched() {
		u.recordWork += work
		u.recordBytes += arenaSlack * n.scratchBytes
	} else {
		u.batchWork += work
		u.fixedBytes += arenaSlack * n.scratchBytes
	}
}

// passWork is the work of going over a tensor once.
func passWork(v value, rate picoseconds) picoseconds {
	elements := v.shape.elements()
	if elementBytes[v.elem] == 8 {
		rate *= 2
	}
	rows := int64(1)
	if last := len(v.shape) - 1; last >= 0 {
		rows = v.shape[:last].elements()
	}
	return elements*rate + rows*perRow
}

func wholeVectors(size int64) int64 { return ceilDiv(size, vectorWidth) * vectorWidth }

func (u usage) cost() uint64 {
	return uint64(ceilDiv(u.recordWork+u.batchWork/usualBatch, nanosecond))
}

func (u usage) check(maxCost uint64) error {
	switch {
	case u.cost() > maxCost:
		return fmt.Errorf("the model is too costly: it takes about %d ns a record and the limit is %d; use fewer or smaller trees or layers", u.cost(), maxCost)
	case u.fixedBytes > maxFixedBytes:
		return fmt.Errorf("the model needs too much memory: %d bytes to load, and the limit is %d; use smaller constants", u.fixedBytes, maxFixedBytes)
	case u.recordBytes > maxRecordBytes:
		return fmt.Errorf("the model needs too much memory: %d bytes a record, and the limit is %d; use narrower layers", u.recordBytes, maxRecordBytes)
	}
	return nil
}

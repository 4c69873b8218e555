package group

import (
	"encoding/binary"
	"fmt"
	"sync"

	"filippo.io/edwards25519/field"
)

// Logarithms are found by baby steps and giant steps, on four times each point.
// That clears the torsion in which an element's four curve points differ, so
// the y coordinate names the element up to sign: one entry serves for i and −i,
// and no square root is needed.
const (
	babySteps = 1 << 17       // the table holds 0 to babySteps
	giantStep = 2 * babySteps // and so covers this many values at a time
	tableSize = 2 * babySteps // slots of 8 bytes: 2 MB, half full
	stepMask  = 2*babySteps - 1

	// The table is for the base tableScale·G. Interpolating any shares of up to 12
	// members leaves a denominator that divides 11!, so such a point reaches the
	// table by a small multiplication where dividing would take a full one.
	tableScale = 39_916_800

	// pointsPerInversion is about where the shared inversion stops showing.
	pointsPerInversion = 128
)

// babyTable is an open-addressed hash table. A slot holds the high bits of a
// fingerprint over i + 1, and 0 when empty.
type babyTable []uint64

var sharedBabyTable = sync.OnceValue(newBabyTable)

func newBabyTable() babyTable {
	table := make(babyTable, tableSize)
	step, next := tableMultiple(1), identity
	batch := make([]extended, 0, 8*pointsPerInversion)
	for first := 0; first <= babySteps; first += len(batch) {
		for batch = batch[:0]; len(batch) < cap(batch) && first+len(batch) <= babySteps; {
			batch = append(batch, next)
			next.add(&next, &step)
		}
		for i, fingerprint := range fingerprints(batch) {
			slot := fingerprint % tableSize
			for table[slot] != 0 {
				slot = (slot + 1) % tableSize
			}
			table[slot] = fingerprint&^stepMask | uint64(first+i+1)
		}
	}
	return table
}

// find returns the logarithm of p to base if it is within babySteps of centre,
// given the fingerprint of their difference. That is only a hint, so it is confirmed.
func (t babyTable) find(fingerprint, centre uint64, base, p *Point) (uint64, bool) {
	for slot := fingerprint % tableSize; t[slot] != 0; slot = (slot + 1) % tableSize {
		if t[slot]&^stepMask != fingerprint&^stepMask {
			continue
		}
		i := t[slot]&stepMask - 1
		for _, m := range [...]uint64{centre - i, centre + i} {
			if times(int64(m), base).Equal(p) {
				return m, true
			}
		}
	}
	return 0, false
}

// VarTimeLogarithms returns for each point the m from 0 to its bound for which
// it is m·scale·G, or an error that names a point that has none. The points must
// be public, and scale positive. Time grows with m, or with the bound if there is
// no m, by about 10 ms for each 2^32: the caller keeps bounds reasonable. The
// first call builds a table of 2 MB.
func VarTimeLogarithms(points []Point, scale int64, bounds []uint64) ([]uint64, error) {
	mustMatch(len(bounds), len(points))
	table, base, rescale := sharedBabyTable(), times(scale, Generator()), rescaler(scale)
	start, stride := tableMultiple(-babySteps), tableMultiple(-giantStep)
	logarithms := make([]uint64, len(points))
	cursors := make([]extended, len(points)) // tableMultiple(m − centre)
	pending := make([]int, len(points))
	for i := range points {
		cursors[i], pending[i] = timesFour(rescale(&points[i])), i
		cursors[i].add(&cursors[i], &start)
	}
	var batch []extended
	for centre := uint64(babySteps); len(pending) > 0; {
		// The fewer points remain, the further each walks before the next inversion.
		steps := (pointsPerInversion + len(pending) - 1) / len(pending)
		batch = batch[:0]
		for _, i := range pending {
			for range steps {
				batch = append(batch, cursors[i])
				cursors[i].add(&cursors[i], &stride)
			}
		}
		prints, nextCentre := fingerprints(batch), centre+uint64(steps)*giantStep
		remaining := pending[:0]
		for k, i := range pending {
			found := false
			for s := 0; s < steps && !found; s++ {
				logarithms[i], found = table.find(prints[k*steps+s], centre+uint64(s)*giantStep, base, &points[i])
			}
			if logarithms[i] > bounds[i] || !found && nextCentre-babySteps > bounds[i] {
				return nil, fmt.Errorf("point %d is not a count from 0 to %d", i, bounds[i])
			}
			if !found {
				remaining = append(remaining, i)
			}
		}
		pending, centre = remaining, nextCentre
	}
	return logarithms, nil
}

// rescaler returns the function that takes m·scale·G to m·tableScale·G.
func rescaler(scale int64) func(*Point) *Point {
	if tableScale%scale == 0 {
		return func(p *Point) *Point { return times(tableScale/scale, p) }
	}
	ratio := new(Scalar).Invert(ScalarFromInt64(scale))
	ratio.Multiply(ratio, ScalarFromInt64(tableScale))
	return func(p *Point) *Point { return new(Point).ScalarMult(ratio, p) }
}

// tableMultiple returns the curve point that stands for m in the table.
func tableMultiple(m int64) extended { return timesFour(times(m*tableScale, Generator())) }

func times(k int64, p *Point) *Point {
	return new(Point).VarTimeSmallMult([]int64{k}, []Point{*p})
}

func timesFour(p *Point) extended {
	e := *p.get()
	e.double()
	e.double()
	return e
}

// fingerprints returns the low 64 bits of each point's y, with one inversion in all.
func fingerprints(points []extended) []uint64 {
	before := make([]field.Element, len(points))
	product := *feOne
	for i := range points {
		before[i] = product
		product.Multiply(&product, &points[i].z)
	}
	product.Invert(&product)
	prints := make([]uint64, len(points))
	for i := len(points) - 1; i >= 0; i-- {
		var y field.Element
		y.Multiply(y.Multiply(&product, &before[i]), &points[i].y)
		product.Multiply(&product, &points[i].z)
		prints[i] = binary.LittleEndian.Uint64(y.Bytes())
	}
	return prints
}

package group

import (
	"encoding/binary"
	"fmt"
	"slices"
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
// be public, and scale positive. It searches outward from a hint for each point,
// which must be within its bound. Time grows with m's distance from the hint, or
// with the bound if there is no m, by about 10 ms for each 2^32: the caller keeps
// bounds reasonable. The first call builds a table of 2 MB.
func VarTimeLogarithms(points []Point, scale int64, bounds, hints []uint64) ([]uint64, error) {
	mustMatch(len(bounds), len(points))
	mustMatch(len(hints), len(points))
	table, base := sharedBabyTable(), times(scale, Generator())
	logarithms, found := make([]uint64, len(points)), make([]bool, len(points))
	var batch []extended
	for walks := startWalks(points, scale, hints); len(walks) > 0; {
		// The fewer walks remain, the further each goes before the next inversion.
		steps := (pointsPerInversion + len(walks) - 1) / len(walks)
		batch = batch[:0]
		for _, w := range walks {
			for range steps {
				batch = append(batch, w.cursor)
				w.cursor.add(&w.cursor, w.stride)
			}
		}
		for k, fingerprint := range fingerprints(batch) {
			w := walks[k/steps]
			if !found[w.point] {
				logarithms[w.point], found[w.point] = table.find(fingerprint, uint64(w.centre), base, &points[w.point])
			}
			w.centre += w.step
		}
		walks = slices.DeleteFunc(walks, func(w *walk) bool {
			return found[w.point] || w.step > 0 && uint64(w.centre-babySteps) > bounds[w.point] || w.centre+babySteps < 0
		})
	}
	for i := range points {
		if !found[i] || logarithms[i] > bounds[i] {
			return nil, fmt.Errorf("point %d is not a count from 0 to %d", i, bounds[i])
		}
	}
	return logarithms, nil
}

// A walk takes giant steps in one direction, in search of one point's logarithm m.
type walk struct {
	point        int
	centre, step int64
	cursor       extended  // tableMultiple(m − centre)
	stride       *extended // tableMultiple(−step)
}

func startWalks(points []Point, scale int64, hints []uint64) (walks []*walk) {
	rescale, up, down := rescaler(scale), tableMultiple(-giantStep), tableMultiple(giantStep)
	var start extended
	for i, hint := range hints {
		w := walk{point: i, centre: max(int64(hint), babySteps), step: giantStep, cursor: timesFour(rescale(&points[i])), stride: &up}
		if i == 0 || hint != hints[i-1] {
			start = tableMultiple(-w.centre)
		}
		w.cursor.add(&w.cursor, &start)
		walks = append(walks, &w)
		if w.centre > babySteps {
			back := walk{point: i, centre: w.centre - giantStep, step: -giantStep, stride: &down}
			back.cursor.add(&w.cursor, &down)
			walks = append(walks, &back)
		}
	}
	return walks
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

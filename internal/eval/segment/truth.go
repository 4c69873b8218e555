package segment

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
)

// A patient's truths are kept as in a file of package bundle, but in one of their own. For each mask, they have a header and then its packed regions.

// A header has three of each, of which an image's first is 1.
type header struct {
	Sides   [3]uint32
	Spacing [3]float64
}

// AppendTruth adds one mask to a patient's truths, from each voxel's label. The spacing is that between voxels along each side,
// or nil if no distance is scored. It returns false if a voxel has none of the target's labels.
func (t Target) AppendTruth(patient []byte, sides []int, spacing []float64, labels []float32) ([]byte, bool) {
	g := gridOf(sides)
	h := header{[3]uint32{uint32(g.planes), uint32(g.rows), uint32(g.columns)}, [3]float64{1, 1, 1}}
	copy(h.Spacing[3-len(spacing):], spacing)
	patient, _ = binary.Append(patient, order, h) // it has a fixed size
	start, regionsOf := len(patient), t.regionsByLabel()
	patient = slices.Grow(patient, t.Bytes(sides))[:start+t.Bytes(sides)]
	return patient, t.pack(sides, patient[start:], func(first int, regions []uint64) { fromLabels(regions, regionsOf, labels[first:]) })
}

// A truth is one mask as it is read back.
type truth struct {
	grid
	spacing [3]float64
	packed  []byte
}

func (truth *truth) read(from io.Reader, t Target) error {
	var h header
	if err := binary.Read(from, order, &h); err != nil {
		return errors.Join(bundle.ErrDamaged, err)
	}
	sides := t.Sides(bundle.Ints(h.Sides[:]))
	if !(bundle.Input{Least: []int{1, 1, 1}, Most: t.Most}).Fits(sides) {
		return bundle.ErrDamaged
	}
	truth.grid, truth.spacing, truth.packed = gridOf(sides), h.Spacing, sized(truth.packed, t.Bytes(sides))
	if _, err := io.ReadFull(from, truth.packed); err != nil {
		return errors.Join(bundle.ErrDamaged, err)
	}
	return nil
}

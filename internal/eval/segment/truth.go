package segment

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
)

// A patient's truths are kept as in a file of package bundle, but in one of their own. For each mask, they have three spacings, of which an image's first is 1, and then its packed regions.

// AppendTruth adds one mask to a patient's truths, from each voxel's label. The spacing is that between voxels along each side,
// or nil if no distance is scored. It returns false if a voxel has none of the target's labels.
func AppendTruth(t bundle.Mask, patient []byte, sides []int, spacing []float64, labels []float32) ([]byte, bool) {
	steps := [3]float64{1, 1, 1}
	copy(steps[3-len(spacing):], spacing)
	patient, _ = binary.Append(patient, order, steps) // it has a fixed size
	if own := (bundle.Input{Least: sides, Most: t.Most}); own.Varies() {
		labels = bundle.Pad(nil, own, sides, labels)
	}
	start, regionsOf := len(patient), regionsByLabel(t)
	patient = slices.Grow(patient, t.Bytes())[:start+t.Bytes()]
	return patient, pack(t, sides, patient[start:], func(first int, regions []uint64) { fromLabels(regions, regionsOf, labels[first:]) })
}

// A truth is one mask as it is read back.
type truth struct {
	grid
	spacing [3]float64
	packed  []byte
}

func (truth *truth) read(from io.Reader, t bundle.Mask) error {
	if err := binary.Read(from, order, &truth.spacing); err != nil {
		return errors.Join(bundlefile.ErrDamaged, err)
	}
	truth.grid, truth.packed = gridOf(t.Most), sized(truth.packed, t.Bytes())
	if _, err := io.ReadFull(from, truth.packed); err != nil {
		return errors.Join(bundlefile.ErrDamaged, err)
	}
	return nil
}

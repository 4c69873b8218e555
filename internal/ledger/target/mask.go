package target

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// MinDistance and MaxDistance bound a cap on HD95, and the spacing of a patient's voxels.
const MinDistance, MaxDistance = 1e-6, 1e6

// SpacingColumn names the column that has the distance between a mask's voxels along each of its sides.
func SpacingColumn(t *wire.Target) string { return t.Label + "_spacing" }

// HasDistances reports whether a target is a mask whose scores depend on that spacing.
func HasDistances(t *wire.Target) bool {
	return len(t.Mask.GetTolerances()) > 0 || t.Mask.GetHd95Cap() > 0
}

// WithoutMasks returns the targets for which a model gives a class or a number. They are all but the masks, which come last.
func WithoutMasks(targets []*wire.Target) []*wire.Target {
	if first := slices.IndexFunc(targets, func(t *wire.Target) bool { return t.Mask != nil }); first >= 0 {
		return targets[:first:first]
	}
	return targets
}

// checkMask writes each comparison so that NaN fails it.
func checkMask(t *wire.Target, _ bool) error {
	m := t.Mask
	switch {
	case !proto.Equal(t, &wire.Target{Label: t.Label, Mask: m, Loss: t.Loss, Unit: t.Unit}):
		return errors.New("a mask has no classes, bins, grid or event, and none of their settings")
	case t.Loss.GetRule() != wire.Loss_RULE_MASK:
		return errors.New(`the rule of a mask's loss is "mask"`)
	case m.Axes != 2 && m.Axes != 3:
		return fmt.Errorf("a mask has 2 axes, for an image, or 3, for a volume, and not %d", m.Axes)
	case len(m.Labels) < 2 || slices.Max(m.Labels) > math.MaxUint8 || repeats(m.Labels):
		return fmt.Errorf("give at least 2 labels, each once, from 0 to %d", math.MaxUint8)
	case len(m.Regions) < 1 || len(m.Regions) > MaxTables:
		return fmt.Errorf("give 1 to %d regions, not %d", MaxTables, len(m.Regions))
	case len(m.Tolerances) != 0 && len(m.Tolerances) != len(m.Regions):
		return errors.New("give a tolerance for every region, or for none")
	case slices.ContainsFunc(m.Tolerances, func(d float64) bool { return !(0 <= d && d <= MaxDistance) }):
		return fmt.Errorf("a tolerance is a distance from 0 to %g", MaxDistance)
	case m.Hd95Cap != 0 && !(MinDistance <= m.Hd95Cap && m.Hd95Cap <= MaxDistance):
		return fmt.Errorf("hd95_cap is a distance from %g to %g, not %v", MinDistance, MaxDistance, m.Hd95Cap)
	}
	for _, region := range m.Regions {
		isForeign := func(label uint32) bool { return !slices.Contains(m.Labels, label) }
		if len(region.GetLabels()) == 0 || repeats(region.Labels) || slices.ContainsFunc(region.Labels, isForeign) {
			return fmt.Errorf("the region %.64q needs some of the mask's labels, %v, each once", region.GetName(), m.Labels)
		}
	}
	return nil
}

func repeats(labels []uint32) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(labels)))) < len(labels)
}

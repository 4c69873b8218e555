package loss

import "github.com/tallyboard/tallyboard/internal/protocol/wire"

// The figures of each region of a mask.
const (
	Dice        = "dice"
	SurfaceDice = "surface_dice"
	HD95        = "hd95"
)

// ofRegion returns the losses that each region of a mask has. A hospital works each score out, so here it is only bounded and rounded.
func ofRegion(m *wire.Mask, steps uint64) []Loss {
	upTo := func(figure string, most float64) Loss {
		return Loss{Figure: figure, At: func(_ int, score float64) float64 { return min(score, most) }, Most: most, Steps: steps, IsGain: figure != HD95}
	}
	losses := []Loss{upTo(Dice, 1)}
	if len(m.Tolerances) > 0 {
		losses = append(losses, upTo(SurfaceDice, 1))
	}
	if m.Hd95Cap > 0 {
		losses = append(losses, upTo(HD95, m.Hd95Cap))
	}
	return losses
}

package trial

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
)

// clearlyBetter is by how much two masks' regions must gain in Dice on average, for a sample to show that one order is theirs.
const clearlyBetter = 0.05

// A swap scores a model's masks with two of them in each other's places.
type swap struct {
	first, second int
	bytes         [2]int // that each one's place takes
	*segment.Judge
}

// swapsOf returns one for each two masks that could be mistaken for each other. It reports whether the sample can judge them all.
func swapsOf(m *model.Model, sample *records.Set) (swaps []swap, all bool) {
	pairs := m.LikeMasks()
	for _, pair := range pairs {
		judge := sample.NewJudge()
		if judge != nil {
			swaps = append(swaps, swap{pair[0], pair[1], [2]int{m.Outputs.Masks[pair[0]].Target.Bytes(), m.Outputs.Masks[pair[1]].Target.Bytes()}, judge})
		}
	}
	return swaps, len(swaps) == len(pairs)
}

func (s swap) score(patient int, masks [][]byte) error {
	masks = slices.Clone(masks)
	masks[s.first], masks[s.second] = resized(masks[s.second], s.bytes[0]), resized(masks[s.first], s.bytes[1])
	return s.Score(patient, masks)
}

// resized keeps a packed mask's first regions, or adds empty ones. A mask on which the model failed stays nil.
func resized(mask []byte, bytes int) []byte {
	if mask == nil {
		return nil
	}
	return slices.Concat(mask, make([]byte, max(bytes-len(mask), 0)))[:bytes]
}

// judge takes the regions' figures as the model has its masks, and as the swap has them. It reports whether the model's order is clearly the better.
func (s swap) judge(m *model.Model, own, swapped metrics.Tables) (bool, error) {
	first, second := m.Outputs.Masks[s.first].Target, m.Outputs.Masks[s.second].Target
	gain := (diceOf(own) - diceOf(swapped)) * float64(len(own)) / float64(2*min(len(first.Regions), len(second.Regions)))
	if gain < -clearlyBetter {
		return false, fmt.Errorf("its masks seem to be in the wrong order, since on the sample those for %s and %s fit each other's truths better. Export them in the challenge's order", first.Name, second.Name)
	}
	return gain > clearlyBetter, nil
}

func diceOf(regions metrics.Tables) float64 { return *regions.Overall().Dice }

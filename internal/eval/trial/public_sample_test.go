package trial

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestTargetsWithoutBinsAndTimesAreHeldAgainstTheLabels(t *testing.T) {
	for name, targets := range map[string][]*wire.Target{
		"two classes":   {target.Numbered(2, 0), target.Numbered(2, 0)},
		"three classes": {target.Numbered(3, 0), target.Numbered(3, 0)},
		"a time":        {{Label: "days", Event: "died", Grid: []float32{1, 2, 3}, Bins: 8}},
	} {
		for wrong := range 2 {
			var rows []int
			var own answers
			for record := range 360 {
				if classes := len(targets[0].Classes); classes > 0 {
					truths := []int{record % classes, record / classes % classes}
					rows, own.classes, own.risks = append(rows, truths...), append(own.classes, truths[wrong], truths[1-wrong]), append(own.risks, 0, 0)
				} else {
					rows, own.classes, own.risks = append(rows, record%3*2+1), append(own.classes, 0), append(own.risks, float32(record%3*(2*wrong-1)))
				}
			}
			if err := misordered(counts.Layout{Tables: target.Tables(targets)}, rows, own); (err != nil) != (wrong == 1) {
				t.Errorf("%s, wrong %d: %v", name, wrong, err)
			}
		}
	}
}

func TestRisksThatOnlyTheRuntimeRoundsToZeroHaveNotMoved(t *testing.T) {
	table := target.Tables([]*wire.Target{target.Numbered(2, 8)})[0]
	for size, isFar := range map[float32]bool{1e-34: false, 1e-4: true} {
		own, scored := answers{risks: make([]float32, 200)}, answers{}
		for record := range 200 {
			scored.risks = append(scored.risks, size*float32(1+record))
		}
		if err := farApart(table, own, scored); (err != nil) != isFar {
			t.Errorf("risks of about %v: %v", size, err)
		}
	}
}

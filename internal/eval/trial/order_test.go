package trial

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestOutputsInAnotherOrderAreNoticed(t *testing.T) {
	var targets []*wire.Target
	for _, label := range []string{"a", "b", "c"} {
		targets = append(targets, &wire.Target{Label: label, Classes: []string{"no", "yes"}, Bins: 8})
	}
	layout := counts.Layout{Tables: target.Tables(targets)}
	const chance = 3
	for name, c := range map[string]struct {
		follows [3]int // the label that each output predicts
		records int
		want    string
	}{
		"in order":                  {[3]int{0, 1, 2}, 1000, "<nil>"},
		"two swapped":               {[3]int{2, 1, 0}, 1000, "a by the output for c, and c by the output for a."},
		"rotated":                   {[3]int{1, 2, 0}, 1000, "a by the output for c, and c by the output for b, and b by the output for a."},
		"a useless output":          {[3]int{chance, 0, 2}, 1000, "<nil>"},
		"all useless, on a handful": {[3]int{chance, chance, chance}, 20, "<nil>"},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		var rows []int
		var own answers
		for range c.records {
			truths := []int{random.IntN(2), random.IntN(2), random.IntN(2), random.IntN(2)}
			rows = append(rows, truths[:3]...)
			for _, label := range c.follows {
				own.risks = append(own.risks, 0.3*float32(truths[label])+0.7*random.Float32())
			}
		}
		if got := fmt.Sprint(misordered(layout, rows, own)); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s", name, got)
		}
	}
}

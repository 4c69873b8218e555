package audit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestEachSumIsHeldToTheLimitOfItsTime(t *testing.T) {
	weak, even, all := []uint32{0, 1, 2, 3, 4}, []uint32{5, 6, 7, 8, 9}, []uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	for name, c := range map[string]struct {
		old, recent [][]uint32
		children    []uint64 // stated, if there is a subgroup
		finds, says string
	}{
		"the others cover both":             {recent: [][]uint32{all}},
		"each is the other's only cover":    {recent: [][]uint32{weak}, finds: "h1 holds over 75%"},
		"in a difference":                   {recent: [][]uint32{all, even}, finds: "h0 holds over 75%"},
		"in a subgroup":                     {recent: [][]uint32{even}, children: []uint64{8, 8, 8, 8, 8, 8, 8, 8, 128, 128}, finds: "h9 holds over 75% of a combination of the sums of subgroup 1"},
		"under earlier rules":               {old: [][]uint32{weak}, recent: [][]uint32{even}, says: "expose [h0 h1]"},
		"over the earlier limit too":        {old: [][]uint32{{0, 2, 3, 4}}, finds: "h0 holds over 75% of a combination of the earlier rules' sums"},
		"an exposed one is summed again":    {old: [][]uint32{weak}, recent: [][]uint32{all}, finds: "h0 holds over 75%"},
		"a new sum less an old one exposes": {old: [][]uint32{all}, recent: [][]uint32{even}, finds: "h0 holds over 75%"},
	} {
		r, panel := NewRecord(), new(wire.Panel)
		for i, records := range []uint64{500, 500, 30, 30, 30, 200, 200, 200, 200, 200} {
			panel.Seats = append(panel.Seats, &wire.Seat{Hospital: fmt.Sprint("h", i), Records: records})
			if c.children != nil {
				panel.Seats[i].Subgroups = c.children[i : i+1]
			}
		}
		r.panels["sepsis/test"], r.gap.Base = panel, 1
		var sealed []*wire.Tally
		for height, cohorts := range [][][]uint32{nil, c.old, c.recent} {
			for _, cohort := range cohorts {
				sealed = append(sealed, &wire.Tally{Panel: "sepsis/test", Seal: &wire.Seal{At: &wire.Moment{Height: uint64(height)}, Cohort: cohort}})
			}
		}
		got := r.shares(sealed)
		if (len(got.Findings) > 0) != (c.finds != "") || !strings.Contains(fmt.Sprint(got.Findings), c.finds) || !strings.Contains(got.Claim, c.says) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

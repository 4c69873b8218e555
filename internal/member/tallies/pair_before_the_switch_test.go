package tallies_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestAPairThatVersion2RefusesWaitsForTheSwitch(t *testing.T) {
	t.Parallel()
	for _, rules := range []uint32{2, 3} {
		c := lt.NewUnder(rules, 4)
		spec := c.Spec("sepsis")
		spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+time.Hour.Milliseconds(), 600_000
		spec.Targets[0].Bins, spec.Targets[0].FinalBins = 4, 8
		c.Launch(spec, slices.Repeat([]uint64{10}, hospitals), "ada")
		r := stoppedRig(t, c)
		for _, cuts := range [][]int64{nil, {1, 2, 3}} {
			bins, second := binning.Between(0.2, 0.5, 0.7), binning.Between(0.2, 0.5, 0.7)
			bins.Pair, bins.Second, bins.Cuts, second.Cuts = true, second, cuts, cuts
			_, err := r.Worker.CheckOffer(c.SubmissionWith(bins, "ada", "sepsis", "two models", ledger.Day(c.At.TimeMs)))
			if waits := rules == 2 && cuts != nil; (err != nil) != waits || (waits && !strings.Contains(err.Error(), "version 3")) {
				t.Errorf("under version %d, a pair with the cuts %v gives %v", rules, cuts, err)
			}
		}
	}
}

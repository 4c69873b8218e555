package tallies_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestACheckThatIsGivenUpLeavesItsFormAlone(t *testing.T) {
	r := unstartedRig(t, "")
	number := r.save()
	report := r.Report(number, 0)
	written, err := r.GiveUpCheck(t.Context(), report, func() {
		refs := []*wire.ReportRef{r.Keep(number, 0, report)}
		for seat := uint32(1); r.Tally(number).Seal == nil; seat++ {
			r.Consortium.Accept(r.Vouches(r.Quorum(), &wire.Vouch{Reports: append(refs, r.Keep(number, seat, r.Report(number, seat)))})...)
			refs = nil
		}
		r.Publish(number)
		r.CatchUp()
	})
	if written || err != nil {
		t.Errorf("was the form written to? %t; the report gives %v", written, err)
	}
}

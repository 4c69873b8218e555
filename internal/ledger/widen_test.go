package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestEveryPromisedScorePublishesDuringALongOutage(t *testing.T) {
	for _, test := range []struct{ hospitals, up, scoresPerTeam uint32 }{{10, 9, 20}, {20, 12, 20}, {40, 5, 20}, {10, 9, 1}, {10, 9, 6}} {
		s := newStage(int(test.hospitals), withBudgetFor(test.scoresPerTeam))
		for i := range 2 * test.scoresPerTeam {
			number := s.save([]string{"ada", "bob"}[i%2])
			s.serve(nil, firstSeats(test.up)...)
			s.wait(62*time.Second, s.sealed(number), firstSeats(test.up)...)
			s.serve(nil, firstSeats(test.up)...)
			if s.Tally(number).Result == nil {
				t.Fatalf("%+v: score %d waits: %s", test, i+1, whyItWaits(s.Consortium, number))
			}
		}
		if account := lt.Must(s.View().Account("sepsis/test")); account.Spent > 21_000_000 {
			t.Errorf("%+v: the account is %v", test, account)
		}
	}
}

func TestAReportFromBeforeAWideningNeitherCountsNorAccuses(t *testing.T) {
	s := newStage(10, withBudgetFor(2))
	number := s.save("ada")
	before := lt.Must(s.View().Form(s.Tally(number), "h0"))
	blob := s.Report(number, 0)
	old := s.Keep(number, 0, blob)
	old.NoiseWidth = before.Tally.NoiseWidth
	s.Accept(s.Vouch(0, &wire.Vouch{FalseReports: []*wire.ReportRef{old}}))
	s.report(number, firstSeats(9)...)
	s.wait(time.Minute, nil, firstSeats(9)...)
	now := lt.Must(s.View().Form(s.Tally(number), "h0"))
	if now.Tally.NoiseWidth <= old.NoiseWidth || !slices.Equal(now.Context(), before.Context()) {
		t.Fatalf("the tally was %v, and is %v", before.Tally, now.Tally)
	}
	if widened := lt.Must(s.View().Hospital("h0")).Duties[0].Widened; len(widened) != 1 || widened[0].NoiseWidth != now.Tally.NoiseWidth {
		t.Errorf("its hospital is told %v", widened)
	}

	refs := []*wire.ReportRef{old}
	for _, verdict := range s.Block(s.Vouches(s.Everyone(), &wire.Vouch{Reports: refs, FalseReports: refs})...).Verdicts {
		if verdict == nil {
			t.Error("a vouch on the old report counted")
		}
	}
	if progress := lt.Must(s.View().Progress(number)); len(progress.Candidates)+len(progress.Accusations) > 0 {
		t.Errorf("the tally remembers %v", progress)
	}
	report, author, _ := identity.Parse[wire.Report](s.Trust.ID, blob)
	if _, err := now.Sent(report, author); wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT {
		t.Errorf("the old report gets as far as the check of its proof: %v", err)
	}
	counts := s.Counts(number, 0)
	if form.Layout(now.Spec).Noised() == 0 || slices.Equal(before.Noise(s.Key("h0"), counts), now.Noise(s.Key("h0"), counts)) {
		t.Error("the noise is as before")
	}
}

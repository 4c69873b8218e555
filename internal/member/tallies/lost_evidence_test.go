package tallies_test

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func recoveredRig(t *testing.T, c *lt.Consortium, g checkpoint.Generation) rig {
	m, log, fail := membertest.New(t, c), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }
	m.Reopen(g)
	keeper := lt.Must(blobs.Open(t.Context(), blobs.Config{Dir: t.TempDir(), Replica: m.Replica, Peers: m, Log: log, Fail: fail, Replicated: func(error) {}}))
	t.Cleanup(keeper.Close)
	r := rig{m, lt.Must(tallies.New(t.Context(), tallies.Config{
		Replica: m.Replica, Peers: m, Submitter: m.Submitter, Blobs: keeper, Log: log, Cores: 2, Fail: fail, EaseBlocks: func(_, _ time.Duration) {},
	})), t}
	r.Go(r.RunVerifiers)
	return r
}

// sealedTwice returns two histories with one sealed tally, and a recovery that keeps what they share.
func sealedTwice() (kept, lost *lt.Consortium, number uint64, _ checkpoint.Generation) {
	kept = lt.New(4)
	kept.Launch(kept.Spec("sepsis"), slices.Repeat([]uint64{10}, hospitals), "ada")
	number = kept.Save("ada", "sepsis", "a model")
	vouch := new(wire.Vouch)
	for seat := range uint32(hospitals) {
		vouch.Reports = append(vouch.Reports, kept.Keep(number, seat, kept.Report(number, seat)))
	}
	kept.Accept(kept.Vouches(kept.Quorum(), vouch)...)
	return kept, kept.Clone(), number, kept.Recover(nil)
}

// P1281. Each history reshares the key in a ceremony with the same number.
func TestAGoodShareUnderALostSharingIsNoLie(t *testing.T) {
	c, lost, number, g := sealedTwice()
	lost.Change(lost.Replacement(3, 4))
	c.Change(c.Replacement(2, 4))
	share := lost.Share(number, 1, lost.Sum(number))
	if recoveredRig(t, c, g).CheckFalseShare(c.Tally(number), c.SumOfReports(number), 1, share) == nil {
		t.Error("a member would join the accusation of an honest one")
	}
}

// P1281. A report that fails here may have been good under the key or the enrolment of its own history.
func TestOnlyAReportOfThisGenerationIsEvidence(t *testing.T) {
	c, _, number, g := sealedTwice()
	r, earlier := recoveredRig(t, c, g), c.FalseReport(number, 0)
	report := lt.Must(wire.Decode[wire.Report](lt.Must(wire.Decode[wire.Signed](earlier)).Payload))
	report.Generation = g.ID()
	if err := r.JoinAccusation(t.Context(), c.Tally(number), 0, r.Hold(earlier)); !errors.Is(err, tallies.ErrGroundless) {
		t.Errorf("over a report of another generation: %v", err)
	}
	if err := r.JoinAccusation(t.Context(), c.Tally(number), 0, r.Hold(wire.Encode(c.Key("h0").Sign(c.Trust.ID, report)))); err != nil {
		t.Errorf("over a false report of this one: %v", err)
	}
}

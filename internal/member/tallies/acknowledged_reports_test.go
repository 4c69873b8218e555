package tallies_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// unstartedRig returns a rig whose loops are not running yet.
func unstartedRig(t *testing.T, archive string) rig {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, hospitals), "ada")
	m, log, fail := membertest.New(t, c), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }
	keeper := lt.Must(blobs.Open(t.Context(), blobs.Config{Dir: t.TempDir(), Archive: archive, Replica: m.Replica, Peers: m, Log: log, Fail: fail, Replicated: func(error) {}}))
	t.Cleanup(keeper.Close)
	return rig{m, lt.Must(tallies.New(t.Context(), tallies.Config{
		Replica: m.Replica, Peers: m, Submitter: m.Submitter, Blobs: keeper, Log: log, Cores: 2, Fail: fail, EaseBlocks: func(_, _ time.Duration) {},
	})), t}
}

// A hospital never sends a report again to a member that has acknowledged it. Here its good report
// comes while its false one still waits to be checked.
func TestAnAcknowledgedReportIsKeptThoughAFalseOneCameFirst(t *testing.T) {
	if bugtest.StillOpen(t, "S8") {
		return
	}
	r := unstartedRig(t, "")
	number := r.save()
	key, first, second := r.Key("h0").Public(), make(chan error, 1), make(chan error, 1)
	untrue, good := r.FalseReport(number, 0), r.Report(number, 0)
	go func() { first <- r.TakeReport(t.Context(), key, untrue) }()
	time.Sleep(300 * time.Millisecond)
	go func() { second <- r.TakeReport(t.Context(), key, good) }()
	time.Sleep(300 * time.Millisecond)

	r.Go(r.RunVerifiers, r.Worker.Run)
	if err := <-first; wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF {
		t.Fatalf("the false report gives %v", err)
	}
	if err := <-second; err == nil && !r.Worker.Blobs.Holds(blobs.Evidence(r.Tally(number).Id, wire.Hash(good))) {
		t.Error("the member acknowledged the good report, and holds no good report from that seat")
	}
}

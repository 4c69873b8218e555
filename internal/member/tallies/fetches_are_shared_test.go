package tallies_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// muteLiar stands for peers of which one never answers, so that a fetch of what nobody has takes its whole 10 s.
type muteLiar struct{ *membertest.Member }

func (m muteLiar) FetchEvidence(ctx context.Context, id, hash []byte, holders []uint32) ([]byte, error) {
	blob, err := m.Member.FetchEvidence(ctx, id, hash, holders)
	if err != nil {
		wait.For(ctx, 10*time.Second)
		return nil, errors.Join(err, context.DeadlineExceeded)
	}
	return blob, nil
}

// With 100 tallies collecting, a liar names a made-up report and a made-up accusation for each seat.
// Five good reports have reached only an honest peer, as happens when a hospital restarts while it is sending.
func TestALiarCannotKeepAMemberFromFetchingWhatAnHonestOneVouchedFor(t *testing.T) {
	if bugtest.StillOpen(t, "S14") {
		return
	}
	const open, allowed = 100, 30 * time.Second
	c := membertest.Backlog(open)
	m, log, fail := membertest.New(t, c), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }
	keeper := lt.Must(blobs.Open(t.Context(), blobs.Config{Dir: t.TempDir(), Replica: m.Replica, Peers: muteLiar{m}, Log: log, Fail: fail, Replicated: func(error) {}}))
	t.Cleanup(keeper.Close)
	r := rig{m, lt.Must(tallies.New(t.Context(), tallies.Config{
		Replica: m.Replica, Peers: m, Submitter: m.Submitter, Blobs: keeper, Log: log, Cores: 2, Fail: fail, EaseBlocks: func(_, _ time.Duration) {},
	})), t}
	r.Go(r.RunVerifiers, r.Worker.Run)
	lies, truth := new(wire.Vouch), new(wire.Vouch)
	for seat := range uint32(hospitals) {
		for number := range uint64(open) {
			lies.Reports, lies.FalseReports = append(lies.Reports, lt.MadeUp(number+1, seat, "")), append(lies.FalseReports, lt.MadeUp(number+1, seat, "false"))
		}
		truth.Reports = append(truth.Reports, &wire.ReportRef{Tally: 1, Seat: seat, Hash: r.Hold(r.Report(1, seat))})
	}
	c.Accept(c.Vouch(3, lies), c.Vouch(1, truth))
	began := time.Now()
	r.Await("its vouches", func() bool { return len(r.vouched(1)) == hospitals || time.Since(began) > allowed })
	if got := r.vouched(1); len(got) < hospitals {
		t.Errorf("after %v it has fetched %d of the %d good reports", allowed, len(got), hospitals)
	}
}

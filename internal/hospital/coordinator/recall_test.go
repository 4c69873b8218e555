package coordinator

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestTheDispatcherCallsBackAReportThatWaitsOnItsLine(t *testing.T) {
	wantOneRecall(t, nil, []int{4})
}

// wantOneRecall checks that a report without some patients is called back when others withdraw, and not before.
// The broadcaster does not run, so the report waits as it would on a line that is cut.
func wantOneRecall(t *testing.T, earlier, later []int) {
	folder := t.TempDir()
	cfg := &settings.Config{Name: "riverside", Key: filepath.Join(folder, "key"), Trust: filepath.Join(folder, "trust"), Data: t.TempDir()}
	ht.WantError(t, errors.Join(identityfile.WriteKey(ht.Key, cfg.Key), identityfile.WriteTrust(lt.Found(4, 3).Trust, cfg.Trust)), "")
	s := lt.Must(site.Open(cfg))
	defer s.Close()
	set := &recordset.Set{Spec: &wire.ChallengeSpec{Noise: &wire.Noise{Withdrawals: 1}}, Records: new(records.Set)}
	synctest.Test(t, func(t *testing.T) {
		panel := form.TestPanel("sepsis")
		c := &coordinator{Parts: Parts{Log: slog.New(slog.DiscardHandler), Site: s, Broadcaster: delivery.NewBroadcaster(s, new(true), nil), Seats: new(wait.Latest[enrolment.Seats]), ConfirmConsent: func() {}}}
		c.History = fakeHistory{}
		report := &assignment{coordinator: c, set: set, form: form.Form{Consortium: ht.Consortium, Tally: &wire.Tally{Number: 1, Panel: panel}}}
		d, before, ended := &dispatcher{coordinator: c, tasks: map[uint64]*assignment{1: report}}, enrolment.Seats{panel: {Frozen: true, Withdrawn: earlier}}, make(chan error, 1)
		c.Seats.Set(before)
		go func() { ended <- report.Deliver(t.Context(), &worker.Report{Withdrawn: earlier}) }()
		synctest.Wait()
		for want, withdrawn := range [][]int{earlier, later} {
			now := enrolment.Seats{panel: {Frozen: true, Withdrawn: withdrawn}}
			c.Seats.Set(now)
			d.takeBack(now, before)
			synctest.Wait()
			if len(ended) != want {
				t.Fatalf("without %v, %d reports are called back", withdrawn, len(ended))
			}
		}
		if err := <-ended; !errors.Is(err, worker.ErrWithdrawal) {
			t.Errorf("its task is told %v", err)
		}
	})
}

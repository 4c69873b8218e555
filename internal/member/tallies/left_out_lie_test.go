package tallies_test

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The reports come before the seal, and still wait for a core when the others publish their tally without them.
func TestAFalseReportThatCameBeforeTheSealIsAccusedThoughTheScoreDidNotWait(t *testing.T) {
	r := unstartedRig(t, "")
	number := r.save()
	untrue, verdict := r.FalseReport(number, 0), make(chan error, 1)
	good, receipt := r.Report(number, 1), make(chan error, 1)
	go func() { verdict <- r.deliver(0, untrue) }()
	r.Await("the false report to arrive", func() bool { return r.InProgress(number) })
	go func() { receipt <- r.deliver(1, good) }()
	time.Sleep(100 * time.Millisecond)
	r.Go(r.Worker.Run)
	r.sealWithout(number)
	r.CatchUp()
	time.Sleep(300 * time.Millisecond)
	r.Publish(number)
	r.CatchUp()
	time.Sleep(300 * time.Millisecond)

	r.Go(r.RunVerifiers)
	if err := <-verdict; wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF {
		t.Fatalf("the false report gives %v", err)
	}
	if err := <-receipt; err != nil {
		t.Errorf("the good report gives %v", err)
	}
	r.Await("its accusation", func() bool { return r.accuses(number, wire.Role_ROLE_HOSPITAL, 0) })
}

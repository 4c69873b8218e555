package tallies_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAFalseReportThatComesAfterTheScoreGoesOnRecord(t *testing.T) {
	r := newRig(t)
	number := r.save()
	late := r.FalseReport(number, 0)
	if err := r.deliver(1, r.FalseReport(number, 1)); wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF {
		t.Fatal([]any{"a false report that is in time gives", err})
	}
	r.sealWithout(number)
	r.CatchUp()
	r.Publish(number)
	r.CatchUp()
	if err := r.deliver(0, late); wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF {
		t.Fatalf("a false report that is late is not found false, and gives: %v", err)
	}
	r.Await("its accusation", func() bool { return r.accuses(number, wire.Role_ROLE_HOSPITAL, 0) })
}

func TestAFalseReportThatFollowsAGoodOneGoesOnRecord(t *testing.T) {
	r := newRig(t)
	number := r.save()
	if err := r.deliver(0, r.Report(number, 0)); err != nil {
		t.Fatal(err)
	}
	if err := r.deliver(0, r.FalseReport(number, 0)); wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF {
		t.Fatalf("it is not found false, and gives: %v", err)
	}
	r.Await("its accusation", func() bool { return r.accuses(number, wire.Role_ROLE_HOSPITAL, 0) })
}

func TestAFalseReportOnASubmissionThatWasSetAsideGoesOnRecord(t *testing.T) {
	r := newRig(t)
	number := r.save()
	late, good := r.FalseReport(number, 0), r.Report(number, 1)
	r.Pass(&wire.Motion{To: &wire.Motion_SetAside{SetAside: &wire.SetAside{Submission: r.Tally(number).Id, Grounds: wire.Grounds_GROUNDS_REQUESTED}}})
	r.CatchUp()
	if err := r.deliver(0, late); wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF {
		t.Fatalf("it is not found false, and gives: %v", err)
	}
	if err := r.deliver(1, good); err != nil {
		t.Errorf("a good report gives: %v", err)
	}
	r.Await("its accusation", func() bool { return r.accuses(number, wire.Role_ROLE_HOSPITAL, 0) })
}

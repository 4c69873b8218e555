package ledger_test

import (
	"strings"
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Two of four members have room for the job, which takes every hospital's whole budget. Its team never stops it.
func TestAJobThatNoQuorumHasRoomForHoldsNothingForEver(t *testing.T) {
	s := &stage{Consortium: trainers().Clone()}
	spec := titled("too large", 10)
	id := state.JobID(s.Trust.ID, s.Key("ada").Public(), spec)
	room := &wire.Vouch{Jobs: [][]byte{id}}
	s.Accept(s.Train("ada", spec), s.Vouch(0, room), s.Vouch(1, room))
	wantJobRefusal(t, s.Consortium, s.Train("bob", titled("", 1)), wire.Reason_REASON_NOT_ALLOWED, "budget")

	// An outage of the ledger is no part of the wait, and the last vouch counts until the end of it.
	s.BlockAt(s.At.TimeMs+time.Hour.Milliseconds(), s.NextProposer())
	ended := func() bool { return s.Job(id).Ended != nil }
	s.wait(290*time.Second, ended)
	late := s.Clone()
	late.Accept(late.Vouch(2, room))
	for range 100 {
		late.BlockAt(late.At.TimeMs+500, late.NextProposer())
	}
	if job := late.Job(id); job.Waits || job.Ended != nil {
		t.Fatalf("with a quorum's word, the job waits or has ended: %s", state.WhyStopped(job))
	}

	s.wait(20*time.Second, ended)
	if why := state.WhyStopped(s.Job(id)); !ended() || !strings.Contains(why, "room") {
		t.Fatalf("the job still waits, or says %q", why)
	}
	wantNoTraining(t, s.Consortium)
	wantRoundsSpent(t, s.Consortium, 0, 0)
	s.PlayRounds(s.Start("bob", titled("", 1)), 2)
}

// Only a liar's blocks get through for six minutes, and it leaves every vouch out of them.
func TestOneProposerCannotStopAJobByLeavingItsVouchesOut(t *testing.T) {
	s := &stage{Consortium: trainers().Clone()}
	spec := titled("small", 2)
	id := state.JobID(s.Trust.ID, s.Key("ada").Public(), spec)
	s.Accept(s.Train("ada", spec))
	for range 6 * 120 {
		s.BlockAt(s.At.TimeMs+500, 3)
	}
	if job := s.Job(id); job.Ended != nil {
		t.Fatalf("the job has stopped: %s", state.WhyStopped(job))
	}

	// An honest member's block ends the wait, one way or the other.
	unvouched := s.Clone()
	unvouched.BlockAt(s.At.TimeMs+500, 0)
	if unvouched.Job(id).Ended == nil {
		t.Error("the job still waits after an honest block with no vouch")
	}
	room := &wire.Vouch{Jobs: [][]byte{id}}
	s.BlockAt(s.At.TimeMs+500, 0, s.Vouch(0, room), s.Vouch(1, room), s.Vouch(2, room))
	if job := s.Job(id); job.Waits || job.Ended != nil {
		t.Errorf("with a quorum's word, the job waits or has ended: %s", state.WhyStopped(job))
	}
}

// One liar is replaced by another, and only their blocks get through.
func TestARetiredLiarAndItsSuccessorCannotStopAJob(t *testing.T) {
	s := &stage{Consortium: trainers().Clone()}
	spec := titled("small", 2)
	id := state.JobID(s.Trust.ID, s.Key("ada").Public(), spec)
	s.Accept(s.Train("ada", spec))
	change := s.Replacement(0, 4)
	s.Accept(lt.Each(s.Quorum(), func(m uint32) []byte { return s.Approve(m, lt.ChangeMotion(change)) })...)
	s.Reshare()
	for range 6 * 120 {
		s.BlockAt(s.At.TimeMs+500, 0)
	}
	s.BlockAt(s.At.TimeMs+500, 0, lt.Each(s.Quorum(), func(m uint32) []byte { return s.HandOver(m, change) })...)
	for range 10 {
		s.BlockAt(s.At.TimeMs+500, 4)
		s.BlockAt(s.At.TimeMs+500, 0)
	}
	if job := s.Job(id); s.At.Roster != 1 || job.Ended != nil {
		t.Fatalf("the roster is %d, and the job says %q", s.At.Roster, state.WhyStopped(job))
	}
	s.BlockAt(s.At.TimeMs+500, 1)
	if s.Job(id).Ended == nil {
		t.Error("the job still waits after an honest block with no vouch")
	}
}

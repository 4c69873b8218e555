package recovery

import (
	"testing"
	"testing/synctest"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Member 0 has lost its disk, and member 1 was away for a restore. Member 2 tells of it, and is out of reach once member 0 has caught up.
func TestAPeerThatFallsSilentTakesNothingBack(t *testing.T) {
	for last, want := range map[string]string{"--c": "its own", "--k": "[old]", "--n": "none", "---": "unsure"} {
		t.Run(last, func(t *testing.T) {
			m, dir := decided(t, lt.New(4)), t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				s := startOnCopy(t, m, dir)
				s.answerAs("nk-")
				<-s.begin()
				synctest.Wait()
				s.peers.Answer(2, nil)
				s.answerAs(last)
				defer s.catchUp()()
				if got := s.says(); got != want {
					t.Errorf("of restores the member says %s, and not %s", got, want)
				}
			})
		})
	}
}

// Three members that have lost their disks take that for a founding, and are stopped before any block. Then the fourth starts on a backup.
func TestAFoundingThatCameToNothingHidesNoRestore(t *testing.T) {
	founder := &wire.LastVotes{}
	t.Run("from the member on the backup", func(t *testing.T) {
		c := lt.New(4)
		for c.At.Height <= fetchLag {
			c.Block()
		}
		m, dir := decided(t, c), t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			s := startOnCopy(t, m, dir)
			lt.Must(0, s.hearFrom(founder, founder, founder))
			defer s.catchUp()()
			if got := s.says(); got != "its own" {
				t.Errorf("of restores the member says %s", got)
			}
		})
	})
	t.Run("from a founder", func(t *testing.T) {
		m, dir := membertest.New(t, lt.New(4)), t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			empty, backup := &wire.LastVotes{Copied: true}, &wire.LastVotes{Height: fetchLag + 1, Copied: true}
			lt.Must(0, startOnCopy(t, m, dir).hearFrom(empty, empty, empty))
			s := newStart(t, m, t.TempDir())
			s.Dir = dir
			s.recallRestore()
			lt.Must(0, s.hearFrom(founder, backup, backup))
			s.recallRestore() // as after a snapshot
			if _, copied := s.Restore(); !copied || !s.disaster.suspected {
				t.Errorf("that it is on a copy: %t; that it suspects a restore: %t", copied, s.disaster.suspected)
			}
		})
	})
}

// Members 0 to 2 have lost their disks, take that for a founding, and run on. Member 3 comes later, with a backup.
func TestAQuorumOnEmptyFoldersHidesNoRestore(t *testing.T) {
	if bugtest.StillOpen(t, "P142") {
		return
	}
	c, dir := lt.New(4), t.TempDir()
	m := membertest.New(t, c)
	for range 10 {
		c.Block()
	}
	last := lt.Must(consensus.DecisionAt(decided(t, c).Replica.DB, c.At.Height))
	synctest.Test(t, func(t *testing.T) {
		s, empty := startOnCopy(t, m, dir), &wire.LastVotes{Copied: true}
		lt.Must(0, s.hearFrom(empty, empty))
		s.answerAs("nn-")
		s.peers.Answer(3, &wire.LastVotes{Copied: true, Height: c.At.Height, Last: last})
		defer s.catchUp()()
		if got := s.says(); got == "none" {
			t.Error("it denies a restore, though a peer proves a history from before its founding")
		}
	})
}

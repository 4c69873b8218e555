package recovery

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// startOnCopy is newStart in a folder that is not the original.
func startOnCopy(t *testing.T, m *membertest.Member, dir string) *testStart {
	s := newStart(t, m, dir)
	lt.Must(0, os.Remove(s.path("original")))
	s.recallRestore()
	return s
}

// Member 0 hears its first peers while they all wait for a quorum, and the last only once the ledger has begun.
func TestAnswersFromBeforeTheFoundingShowNoRestore(t *testing.T) {
	for members, c := range map[int]struct {
		waiting int
		later   string
	}{4: {1, "nn-"}, 12: {7, "nnnnnnnn---"}} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			m, dir := decided(t, lt.New(members)), t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				s := startOnCopy(t, m, dir)
				for i := range c.waiting {
					s.peers.Answer(uint32(i+1), &wire.LastVotes{Copied: true})
				}
				done := s.begin()
				time.Sleep(time.Hour)
				s.answerAs(c.later)
				<-done
				defer s.catchUp()()
				if got := s.says(); got != "none" {
					t.Errorf("of restores the member says %s", got)
				}
			})
		})
	}
}

// Liars say that they are on copies, beside newcomers that have not caught up. The other peers answer a second later.
func TestQuickLiarsAndNewcomersMakeUpNoRestore(t *testing.T) {
	for _, quick := range []string{"cc-", "ccccccnn---"} {
		t.Run(quick, func(t *testing.T) {
			m, dir := decided(t, lt.New(len(quick)+1)), t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				s := newStart(t, m, dir)
				s.answerAs(quick)
				done := s.begin()
				time.Sleep(time.Second)
				s.answerAs(strings.NewReplacer("c", "-", "-", "n").Replace(quick))
				<-done
				defer s.catchUp()()
				if got := s.says(); got != "none" {
					t.Errorf("of restores the member says %s", got)
				}
			})
		})
	}
}

// All are killed after the first block, and before any has caught up. The peers' folders are in the same state as this one's.
func TestAKillJustAfterTheFoundingIsNoRestore(t *testing.T) {
	c, dir := lt.New(4), t.TempDir()
	empty, begun := membertest.New(t, c), decided(t, c)
	synctest.Test(t, func(t *testing.T) {
		s := startOnCopy(t, empty, dir)
		founder := &wire.LastVotes{Copied: true}
		lt.Must(0, s.hearFrom(founder, founder, founder))

		s = newStart(t, begun, t.TempDir())
		s.Dir = dir
		s.recallRestore()
		_, copied := s.Restore()
		alike := &wire.LastVotes{Height: begun.At.Height, Copied: copied}
		lt.Must(0, s.hearFrom(alike, alike, alike))
		defer s.catchUp()()
		if got := s.says(); got != "none" {
			t.Errorf("of restores the member says %s", got)
		}
	})
}

// Member 2 joined the restore late. The liar backs its since, and not its height. Later all tell what member 0 does.
func TestALiarCannotMakeOneRestorePassForTwo(t *testing.T) {
	m, dir := decided(t, lt.New(4)), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, stop := runOn(t, m, dir, true, "kkk")
		s.peers.Answer(1, &wire.LastVotes{Restore: &wire.Restore{Since: 1005}})
		s.peers.Answer(2, &wire.LastVotes{Restore: &wire.Restore{Since: 1005, Height: 1006, Challenges: []string{"old"}}})
		time.Sleep(2 * time.Minute)
		stop()
		noted, _ := s.Restore()

		s = newStart(t, m, dir)
		alike := &wire.LastVotes{Height: m.At.Height, Restore: noted}
		lt.Must(0, s.hearFrom(alike, alike, alike))
		if s.disaster.suspected {
			t.Errorf("at a plain start among peers that all tell of %v, it is about to note another restore", noted)
		}
	})
}

func TestFLiarsChangeNothingInAnHourOfQuestions(t *testing.T) {
	lies := []*wire.LastVotes{
		{Copied: true},
		{Stranger: true},
		{Restore: &wire.Restore{Since: 1 << 60}},
		{Restore: &wire.Restore{Challenges: []string{"a", "a", "a", "a"}}},
		{Copied: true, Restore: &wire.Restore{Since: 1 << 60, Height: 1 << 61, Challenges: []string{"a", "b"}}},
	}
	for _, honest := range []string{"-nn", "---nnnnnnnn"} {
		m := decided(t, lt.New(len(honest)+1))
		for first := range 2 * len(lies) {
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				s := newStart(t, m, dir)
				if first >= len(lies) {
					s = startOnCopy(t, m, dir)
				}
				lie := func(i int) {
					for liar := range strings.Count(honest, "-") {
						s.peers.Answer(uint32(liar+1), proto.CloneOf(lies[i%len(lies)]))
					}
				}
				lie(first)
				s.answerAs(honest)
				<-s.begin()
				defer s.catchUp()()
				for i := range 60 {
					lie(first + i)
					time.Sleep(time.Minute)
					if kept, copied := s.Restore(); s.says() != "none" || copied || len(wire.Encode(kept)) > 0 {
						t.Fatalf("of %d members, it says %s, and holds %v; that it is on a copy: %t", len(honest)+1, s.says(), kept, copied)
					}
				}
			})
		}
	}
}

// Member 3 is dead. The other two note the restore just after member 0 has asked them, and its ledger's challenges then differ from theirs.
func TestMembersComeToAgreeOnOneRestore(t *testing.T) {
	if bugtest.StillOpen(t, "P134") {
		return
	}
	c := lt.New(4)
	c.Pass(lt.ChallengeMotion(c.Spec("later")))
	m, dir := decided(t, c), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := startOnCopy(t, m, dir)
		s.answerAs("cc-")
		<-s.begin()
		defer s.catchUp()()
		theirs := &wire.Restore{Since: m.At.Height - 1, Height: m.At.Height - 1}
		s.peers.Answer(1, &wire.LastVotes{Restore: theirs})
		s.peers.Answer(2, &wire.LastVotes{Restore: theirs})
		time.Sleep(time.Hour)
		if own := lt.Must(s.SureRestore(s.life)); !link.Covers(theirs, own) {
			t.Errorf("it tells of %v, and its peers of %v, so a hospital with no memory waits", own, theirs)
		}
	})
}

// Members 0 and 2 are on backups, and member 1 lies that it has no later block. Member 3 is on its own folder, but was away for those blocks.
func TestALiarAndASurvivorThatWasAwayHideNoRestore(t *testing.T) {
	if bugtest.StillOpen(t, "P135") {
		return
	}
	t.Run("it is heard at the start", func(t *testing.T) {
		m, dir := decided(t, lt.New(4)), t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			s, stop := runOn(t, m, dir, false, "ncn")
			defer stop()
			if got := s.says(); got != "its own" {
				t.Errorf("of restores the member says %s", got)
			}
		})
	})
	t.Run("it is late, and the backups are older than an earlier restore", func(t *testing.T) {
		m, dir := membertest.New(t, lt.New(4)), t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			s := startOnCopy(t, m, dir)
			old := &wire.LastVotes{Height: 1, Copied: true}
			lt.Must(0, s.hearFrom(old, old))
			earlier := &wire.LastVotes{Restore: &wire.Restore{Since: 1, Height: 1}}
			s.peers.Answer(1, earlier)
			s.peers.Answer(3, earlier)
			defer s.catchUp()()
			if got, _ := s.Restore(); got.Height < m.At.Height {
				t.Errorf("the ledger went on from height %d, and it has noted %v", m.At.Height, got)
			}
		})
	})
}

// Member 0 has lost its disk, and member 1 lies. Member 2 tells of a restore and then loses its disk too, before member 3 is back.
func TestAPeerThatLosesItsDiskTakesNothingBack(t *testing.T) {
	for name, running := range map[string]bool{"while it catches up": false, "while it asks on": true} {
		t.Run(name, func(t *testing.T) {
			m, dir := decided(t, lt.New(4)), t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				s := startOnCopy(t, m, dir)
				s.answerAs("nk-")
				<-s.begin()
				if !running {
					s.answerAs("-c-")
				}
				defer s.catchUp()()
				for _, step := range []struct{ peers, want string }{{"-c-", "unsure"}, {"--k", "[old]"}} {
					s.answerAs(step.peers)
					time.Sleep(time.Minute)
					if got := s.says(); got != step.want {
						t.Errorf("of restores the member says %s, and not %s", got, step.want)
					}
				}
			})
		})
	}
}

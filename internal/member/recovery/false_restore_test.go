package recovery

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Member 0 hears its first peers while they all wait for a quorum, and the last only once the ledger has begun.
func TestAnswersFromBeforeTheFoundingShowNoRestore(t *testing.T) {
	for members, c := range map[int]struct {
		waiting int
		later   string
	}{4: {1, "nn-"}, 12: {7, "nnnnnnnn---"}} {
		inBubble(t, fmt.Sprint(members), func(t *testing.T) {
			s := startIn(t, decided(t, lt.New(members)), t.TempDir())
			for i := range c.waiting {
				s.peers.Answer(uint32(i+1), &wire.LastVotes{Copied: true})
			}
			done := s.begin()
			time.Sleep(time.Hour)
			s.answerAs(c.later)
			<-done
			s.expectNoNote()
		})
	}
}

// expectNoNote catches up. A note that was posted and settled would show as a block.
func (s *restoreStart) expectNoNote() {
	s.t.Helper()
	height := s.Replica.Head().Height
	s.catchUp()
	s.expect("none", false)
	if s.Replica.Head().Height != height {
		s.t.Error("it has posted a note")
	}
}

// Liars say that they are on copies, beside newcomers that have not caught up. The other peers answer a second later.
func TestQuickLiarsAndNewcomersMakeUpNoRestore(t *testing.T) {
	for _, quick := range []string{"cc-", "ccccccnn---"} {
		inBubble(t, quick, func(t *testing.T) {
			s := startIn(t, decided(t, lt.New(len(quick)+1)), folder(t, true))
			s.answerAs(quick)
			done := s.begin()
			time.Sleep(time.Second)
			s.answerAs(strings.NewReplacer("c", "-", "-", "n").Replace(quick))
			<-done
			s.expectNoNote()
		})
	}
}

// All are killed after the first block, and before any has caught up. The peers' folders are in the same state as this one's.
func TestAKillJustAfterTheFoundingIsNoRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dir := lt.New(4), t.TempDir()
		empty, begun := membertest.New(t, c), decided(t, c)
		founder := &wire.LastVotes{Copied: true}
		lt.Must(0, startIn(t, empty, dir).hearFrom(founder, founder, founder))

		s := startIn(t, begun, dir)
		alike := &wire.LastVotes{Height: begun.At.Height, Copied: s.Copied()}
		lt.Must(0, s.hearFrom(alike, alike, alike))
		s.expectNoNote()
	})
}

func TestFLiarsChangeNothingInAnHourOfQuestions(t *testing.T) {
	lies := []*wire.LastVotes{{Copied: true}, {Stranger: true}, {}, {Copied: true, Height: 1 << 60}}
	for _, honest := range []string{"-nn", "---nnnnnnnn"} {
		for first := range 2 * len(lies) {
			inBubble(t, fmt.Sprint(honest, first), func(t *testing.T) {
				s := startIn(t, decided(t, withChallenge(len(honest)+1)), folder(t, first < len(lies)))
				lie := func(i int) {
					for liar := range uint32(strings.Count(honest, "-")) {
						s.peers.Answer(liar+1, proto.CloneOf(lies[i%len(lies)]))
					}
				}
				lie(first)
				s.answerAs(honest)
				<-s.begin()
				s.expectNoNote()
				for i := range 12 {
					lie(first + i)
					s.then(func(c *lt.Consortium) {
						c.Accept(lt.Each(c.Everyone()[1:1+c.Faulty()], func(id uint32) []byte { return c.NoteRestore(id, c.Present()) })...)
					})
					time.Sleep(4 * time.Minute)
					s.expect("none", false)
				}
			})
		}
	}
}

// Member 0 has lost its disk, member 1 says that it has too, and member 3 is late. The liar adds no note of its own.
func TestAMemberThatIsAloneWithItsNoteIsLetOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := runOn(t, withChallenge(4), false, "cn-")
		s.expect("[old]", true)
		s.answerAs("--n")
		time.Sleep(time.Minute)
		s.expect("none", false)
	})
}

// As above, but the liar notes a restore too.
func TestALiarAndALatePeerInventNoRestore(t *testing.T) {
	if bugtest.StillOpen(t, "P101") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s := runOn(t, withChallenge(4), false, "cn-")
		s.then(func(c *lt.Consortium) { c.Accept(c.NoteRestore(1, c.Present())) })
		s.answerAs("--n")
		time.Sleep(time.Minute)
		s.expect("none", false)
	})
}

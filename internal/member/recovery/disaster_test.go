package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/host/original"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// answerAs has peer i say what the letter i-1 stands for: n that there was no restore, k that there was one, K the same
// at a greater height, 2 that there was a second, and c that it is on a copy. One with a dash is left as it was.
func (s *testStart) answerAs(letters string) {
	for i, letter := range letters {
		answer := &wire.LastVotes{Height: s.member.At.Height, Copied: letter == 'c'}
		switch letter {
		case '-':
			continue
		case 'k':
			answer.Restore = &wire.Restore{Height: 1001, Challenges: []string{"old"}}
		case 'K':
			answer.Restore = &wire.Restore{Height: 1002, Challenges: []string{"old"}}
		case '2':
			answer.Restore = &wire.Restore{Height: 2000, Challenges: []string{"new", "old"}}
		}
		s.peers.Answer(uint32(i+1), answer)
	}
}

// runOn takes member 0 through a start, on its own folder or on a copy, until it has caught up and run for an hour.
func runOn(t *testing.T, m *membertest.Member, dir string, own bool, peers string) (_ *testStart, stop func()) {
	s := newStart(t, m, dir)
	if !own {
		lt.Must(0, os.Remove(s.path("original")))
		s.recallRestore()
	}
	s.answerAs(peers)
	<-s.begin()
	lt.Must(0, s.noteRestore(s.life))
	s.caughtUp.Store(true)
	ctx, stop := context.WithCancel(s.life)
	go s.SettleRestore(ctx)
	go s.KeepOriginal(ctx)
	time.Sleep(time.Hour)
	return s, stop
}

// says describes the member's answer to a hospital.
func (s *testStart) says() string {
	restore, err := s.SureRestore(s.life)
	switch {
	case errors.Is(err, ErrUnsure):
		return "unsure"
	case lt.Must(restore, err).Height == 0:
		return "none"
	case restore.Height <= s.member.At.Height:
		return "its own"
	}
	return fmt.Sprint(restore.Challenges)
}

func TestAMemberDeniesNoRestoreThatItsLatePeersCouldShow(t *testing.T) {
	for name, c := range map[string]struct {
		own         bool
		early, late string // the peers, at its start and an hour later
		first, then string // what it says
	}{
		"a liar hides it":              {false, "nk-", "--k", "unsure", "[old]"},
		"from a member that was away":  {true, "nk-", "--k", "unsure", "[old]"},
		"a liar hides a second":        {false, "k2-", "--2", "unsure", "[new old]"},
		"a liar makes one up":          {false, "nk-", "--n", "unsure", "none"},
		"the late one lost its disk":   {false, "nk-", "--c", "unsure", "its own"},
		"only a liar could deny it":    {false, "nkc", "", "its own", "its own"},
		"one peer is dead":             {false, "nn-", "", "none", "none"},
		"dead, after a restore":        {false, "kK-", "", "[old]", "[old]"},
		"a liar, and nobody is dead":   {false, "nkn", "", "none", "none"},
		"of 7, a liar and one dead":    {false, "nnnnk-", "", "none", "none"},
		"of 12, three dead, two wiped": {false, "nnnnnnnc---", "", "none", "none"},
		"of 12, two liars, one dead":   {false, "nnnnnnnnkk-", "", "none", "none"},
		"of 12, three liars hide it":   {false, "nnnnnkkk---", "--------k--", "unsure", "[old]"},
	} {
		t.Run(name, func(t *testing.T) {
			m, dir := decided(t, lt.New(len(c.early)+1)), t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				s, stop := runOn(t, m, dir, c.own, c.early)
				defer stop()
				expect := func(when, want string) {
					_, copied := s.Restore()
					if got := s.says(); got != want || copied != (want == "unsure" && !c.own) || original.Is(dir) == copied {
						t.Errorf("%s it says %s, and not %s; that it is on a copy: %t", when, got, want, copied)
					}
				}
				expect("at first", c.first)
				s.answerAs(c.late)
				time.Sleep(time.Minute)
				expect("then", c.then)
				before, _ := s.Restore()
				s.recallRestore()
				if kept, _ := s.Restore(); kept.Height != before.Height {
					t.Errorf("its folder has a restore at %d, and not %d", kept.Height, before.Height)
				}
			})
		})
	}
}

// Member 0 has lost its disk, and member 1 lies.
func TestALiarAndALatePeerNeitherHideNorInventARestore(t *testing.T) {
	if bugtest.StillOpen(t, "P101") {
		return
	}
	for name, c := range map[string]struct{ early, late, want string }{
		"hide":   {"nkn", "", "[old]"},   // member 3 was away for the restore, and is only now starting
		"invent": {"cn-", "--n", "none"}, // member 3 is late
	} {
		t.Run(name, func(t *testing.T) {
			m, dir := decided(t, lt.New(4)), t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				s, stop := runOn(t, m, dir, false, c.early)
				defer stop()
				s.answerAs(c.late)
				time.Sleep(time.Minute)
				if got := s.says(); got != c.want {
					t.Errorf("of restores the member says %s, and not %s", got, c.want)
				}
			})
		})
	}
}

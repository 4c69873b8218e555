package recovery

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

func TestARunningMemberTakesARestoreFromEnoughPeers(t *testing.T) {
	for name, c := range map[string]struct{ early, late, want string }{
		"it was cut off":           {"nnn", "kKn", "[old]"},
		"for a second":             {"kkk", "22k", "[new old]"},
		"a liar, and one is dead":  {"nn-", "k--", "none"},
		"a liar is on a copy":      {"nnn", "ckc", "none"},
		"of 12, it was cut off":    {"nnnnnnnnnnn", "kkKKnnnnnnn", "[old]"},
		"of 12, three are liars":   {"nnnnnnnn---", "kkk--------", "none"},
		"its peers have forgotten": {"kkk", "nnn", "[old]"},
	} {
		t.Run(name, func(t *testing.T) {
			m, dir := decided(t, lt.New(len(c.early)+1)), t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				s, stop := runOn(t, m, dir, true, c.early)
				defer stop()
				s.answerAs(c.late)
				time.Sleep(2 * time.Minute)
				s.disaster.mu.Lock()
				s.recallRestore() // so that it answers from its folder
				s.disaster.mu.Unlock()
				if got := s.says(); got != c.want {
					t.Errorf("of restores the member says %s, and not %s", got, c.want)
				}
			})
		})
	}
}

// slowPeers are peers of which the third takes a while over each answer.
type slowPeers struct {
	Peers
	delay time.Duration
}

type slowPeer struct {
	wireconnect.RecoveryServiceClient
	delay time.Duration
}

func (p slowPeers) Sources(roster *wire.Roster) []mesh.Source {
	sources := p.Peers.Sources(roster)
	sources[2].RecoveryServiceClient = slowPeer{sources[2].RecoveryServiceClient, p.delay}
	return sources
}

func (p slowPeer) GetLastVotes(ctx context.Context, empty *wire.Empty) (*wire.LastVotes, error) {
	if !wait.For(ctx, p.delay) {
		return nil, ctx.Err()
	}
	return p.RecoveryServiceClient.GetLastVotes(ctx, empty)
}

// catchUp takes a start on from its first stage, and runs it for a minute.
func (s *testStart) catchUp() (stop func()) {
	lt.Must(0, s.noteRestore(s.life))
	s.caughtUp.Store(true)
	ctx, stop := context.WithCancel(s.life)
	go s.SettleRestore(ctx)
	time.Sleep(time.Minute)
	return stop
}

func TestALiarAndASlowLinkLeaveNoMemberUnsure(t *testing.T) {
	m, dir := decided(t, lt.New(4)), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := newStart(t, m, dir)
		s.Peers = slowPeers{s.peers, 5 * time.Second}
		s.answerAs("knn")
		<-s.begin()
		defer s.catchUp()()
		if got := s.says(); got != "none" {
			t.Errorf("of restores the member says %s", got)
		}
	})
}

// All four start on copies. Member 0 is slow to catch up, and its ledger's challenges then differ from those that its peers noted.
func TestASlowMemberTakesTheRestoreThatItsPeersHaveNoted(t *testing.T) {
	m := decided(t, lt.New(4))
	var (
		since   = m.At.Height
		noted   = &wire.LastVotes{Restore: &wire.Restore{Since: since, Height: since, Challenges: []string{"theirs"}}}
		earlier = &wire.LastVotes{Restore: &wire.Restore{Height: since - 1, Challenges: []string{"theirs"}}}
		kept    = &wire.LastVotes{Copied: true, Restore: noted.Restore}
		narrow  = &wire.LastVotes{Restore: &wire.Restore{Since: since, Height: since}}
	)
	for name, c := range map[string]struct {
		peers  []*wire.LastVotes
		theirs bool
	}{
		"all have noted it":        {[]*wire.LastVotes{noted, noted, noted}, true},
		"a liar denies it":         {[]*wire.LastVotes{noted, noted, {}}, true},
		"they tell of an earlier":  {[]*wire.LastVotes{earlier, earlier, earlier}, false},
		"two are on their copies":  {[]*wire.LastVotes{noted, kept, kept}, false},
		"a liar leaves a name out": {[]*wire.LastVotes{narrow, noted, {}}, false},
	} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			s := newStart(t, m, dir)
			s.answerAs("ccc")
			<-s.begin()
			for i, answer := range c.peers {
				s.peers.Answer(uint32(i+1), answer)
			}
			lt.Must(0, s.noteRestore(s.life))
			s.recallRestore()
			if got, _ := s.Restore(); got.Height != since || (len(got.Challenges) == 1 && got.Challenges[0] == "theirs") != c.theirs {
				t.Errorf("%s: it has noted %v", name, got)
			}
		})
	}
}

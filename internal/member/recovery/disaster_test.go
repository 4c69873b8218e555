package recovery

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// A restoreStart is a start whose entries go into blocks at once. It must be made inside its bubble.
type restoreStart struct {
	*testStart
	t      *testing.T
	blocks sync.Mutex // held while the ledger changes, or is read
	stop   func()
}

// founded holds a consortium of each size, since generating its key takes most of a test's time.
var founded sync.Map

// withChallenge returns a consortium that has one challenge, named old.
func withChallenge(members int) *lt.Consortium {
	if c, ok := founded.Load(members); ok {
		return c.(*lt.Consortium).Clone()
	}
	c := lt.New(members)
	c.Pass(lt.ChallengeMotion(c.Spec("old")))
	founded.Store(members, c.Clone())
	return c
}

// recordRestore has the last f+1 members note a restore.
func recordRestore(c *lt.Consortium) {
	ids, note := c.Everyone(), c.Present()
	c.Accept(lt.Each(ids[len(ids)-1-c.Faulty():], func(id uint32) []byte { return c.NoteRestore(id, note) })...)
}

// startIn begins a start in a folder as it is. An empty one counts as a copy.
func startIn(t *testing.T, m *membertest.Member, dir string) *restoreStart {
	s := &restoreStart{testStart: newStart(t, m, t.TempDir()), t: t}
	s.Dir = dir
	s.recallRestore()
	s.Post = func(_ context.Context, entry *wire.Entry) error {
		s.onLedger(func(c *lt.Consortium) { c.Block(c.Entry("m0", entry)) })
		return nil
	}
	return s
}

// folder returns an original folder, or an empty one.
func folder(t *testing.T, own bool) string {
	dir := t.TempDir()
	if own {
		lt.Must(0, original.Stamp(dir))
	}
	return dir
}

// runOn takes member 0 through a start, on its own folder or on a copy, until it has caught up and run for a minute.
func runOn(t *testing.T, c *lt.Consortium, own bool, peers string) *restoreStart {
	s := startIn(t, decided(t, c), folder(t, own))
	s.answerAs(peers)
	<-s.begin()
	s.catchUp()
	return s
}

// answerAs has peer i say what the letter i-1 stands for: n that it is on its own folder, and c that it is on a copy.
// One with a dash is left as it was.
func (s *restoreStart) answerAs(letters string) {
	for i, letter := range letters {
		if letter != '-' {
			s.peers.Answer(uint32(i+1), &wire.LastVotes{Height: s.Replica.Head().Height, Copied: letter == 'c'})
		}
	}
}

// catchUp takes a start on from its first stage, and runs it for a minute.
func (s *restoreStart) catchUp() {
	lt.Must(0, s.noteRestore())
	s.caughtUp.Store(true)
	var loops sync.WaitGroup
	ctx, cancel := context.WithCancel(s.life)
	loops.Go(func() { s.SettleRestore(ctx) })
	loops.Go(func() { s.KeepOriginal(ctx) })
	s.stop = func() { cancel(); loops.Wait() }
	s.t.Cleanup(s.stop)
	time.Sleep(time.Minute)
}

func (s *restoreStart) onLedger(do func(*lt.Consortium)) {
	s.blocks.Lock()
	defer s.blocks.Unlock()
	do(s.member.Consortium)
	s.member.CatchUp()
}

// then changes the ledger, and runs the member for a minute.
func (s *restoreStart) then(do func(*lt.Consortium)) {
	s.onLedger(do)
	time.Sleep(time.Minute)
}

func admitLater(c *lt.Consortium) { c.Pass(lt.ChallengeMotion(c.Spec("later"))) }

// expect checks the challenges that the member names to a hospital, and whether its folder counts as a copy.
func (s *restoreStart) expect(want string, copied bool) {
	s.t.Helper()
	restore, got := lt.Must(s.LastRestore(s.life)), "none"
	if restore.Height > 0 {
		got = fmt.Sprint(restore.Challenges)
	}
	if got != want || s.Copied() != copied || original.Is(s.Dir) == copied {
		s.t.Errorf("of restores the member says %s, and not %s; that it is on a copy: %t", got, want, s.Copied())
	}
}

func inBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

// A peer cannot speak of restores, so one that lies, or was away, is like any other.
func TestAMemberDeniesNoRestoreThatItsLatePeersCouldShow(t *testing.T) {
	for _, peers := range []string{"nn-", "nnn", "nnc", "nnnnn-", "nnnnnnnc---", "nnnnnnnnnn-", "nnnnnccc---"} {
		for restores, want := range []string{"none", "[old]", "[old later]"} {
			for _, own := range []bool{false, true} {
				inBubble(t, fmt.Sprint(peers, restores, own), func(t *testing.T) {
					c := withChallenge(len(peers) + 1)
					for i := range restores {
						recordRestore(c)
						c.Pass(lt.ChallengeMotion(c.Spec([]string{"later", "latest"}[i])))
					}
					runOn(t, c, own, peers).expect(want, false)
				})
			}
		}
	}
}

func TestARunningMemberTakesARestoreFromEnoughPeers(t *testing.T) {
	for _, peers := range []string{"nnn", "nn-", "nnnnnnnnnnn", "nnnnnnnn---"} {
		inBubble(t, peers, func(t *testing.T) {
			s := runOn(t, withChallenge(len(peers)+1), true, peers)
			liars := func(c *lt.Consortium) {
				c.Accept(lt.Each(c.Everyone()[1:1+c.Faulty()], func(id uint32) []byte { return c.NoteRestore(id, c.Present()) })...)
			}
			s.then(recordRestore)
			s.then(admitLater)
			s.then(liars)
			s.expect("[old]", false)
			s.then(recordRestore)
			s.expect("[old later]", false)
		})
	}
}

// A block of its own would fork the ledger before a late survivor could bring the lost ones back.
func TestANoteWaitsForTheLedgerToGoOnAndIsToldMeanwhile(t *testing.T) {
	for _, peers := range []string{"cc-", "cn-", "cccccnnn---"} {
		inBubble(t, peers, func(t *testing.T) {
			c := withChallenge(len(peers) + 1)
			note := c.Present()
			s := runOn(t, c, false, peers)
			s.expect("[old]", true)
			if got := s.Replica.Head().Height; got != note.Height {
				t.Errorf("it has taken the ledger from height %d to %d", note.Height, got)
			}
			s.then(admitLater)
			s.expect("[old]", true)
			s.then(func(c *lt.Consortium) {
				c.Accept(lt.Each(c.Everyone()[1:1+c.Faulty()], func(id uint32) []byte { return c.NoteRestore(id, note) })...)
			})
			s.expect("[old]", false)
		})
	}
}

// A survivor comes late, and proves a block that this member cannot get yet.
func TestNoNoteIsPostedBelowABlockThatWasShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withChallenge(4)
		height, last := c.At.Height, laterBlock(t, c.Clone())
		s := runOn(t, c, false, "cn-")
		s.peers.Answer(3, last)
		time.Sleep(time.Minute)
		if got := s.Replica.Head().Height; got != height {
			t.Errorf("it has taken the ledger from height %d to %d", height, got)
		}
	})
}

// It is killed before its note is on the ledger. At its next start enough folders are original, since a survivor has come, too late.
func TestANoteOutlastsARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withChallenge(4)
		note := c.Present()
		s := runOn(t, c, false, "cn-")
		s.stop()
		s.then(admitLater)
		s.then(func(c *lt.Consortium) { c.Accept(c.NoteRestore(1, note)) })

		s = startIn(t, s.member, s.Dir)
		s.answerAs("nnn")
		<-s.begin()
		s.catchUp()
		s.expect("[old]", false)
		if _, err := os.Stat(s.path(restoreFile)); err == nil {
			t.Error("it keeps a note that is settled")
		}
	})
}

// All start on copies, and member 3 may be dead. A challenge is admitted before member 0 has caught up.
func TestMembersComeToAgreeOnOneRestore(t *testing.T) {
	for _, peers := range []string{"ccc", "cc-"} {
		inBubble(t, peers, func(t *testing.T) {
			c := withChallenge(4)
			theirs := c.Present()
			s := startIn(t, decided(t, c), t.TempDir())
			s.answerAs(peers)
			<-s.begin()
			s.then(admitLater)
			s.catchUp()
			s.then(func(c *lt.Consortium) { c.Block(c.NoteRestore(1, theirs), c.NoteRestore(2, theirs)) })
			s.answerAs("nn-")
			time.Sleep(time.Minute)
			s.expect("[old]", false)
			if got := lt.Must(s.LastRestore(s.life)); got.Height != theirs.Height {
				t.Errorf("it tells of %v, and its peers of %v", got, theirs)
			}
		})
	}
}

// All four start on copies or empty folders, and member 1 lies. While member 0 rebuilds its folder, a challenge is admitted.
func TestASlowMemberTakesTheRestoreThatItsPeersHaveNoted(t *testing.T) {
	for peers, want := range map[string]string{"cnn": "[old]", "nn-": "[old]", "ccn": "[old later]"} {
		inBubble(t, peers, func(t *testing.T) {
			m := membertest.New(t, withChallenge(4))
			s := startIn(t, m, t.TempDir())
			s.Blobs = lt.Must(blobs.Open(t.Context(), blobs.Config{Dir: s.Dir, Replica: m.Replica, Peers: m, Log: s.Log, Replicated: func(error) {}}))
			defer s.Blobs.Close()
			s.answerAs("ccc")
			<-s.begin()
			s.then(recordRestore)
			s.then(admitLater)
			s.then(func(c *lt.Consortium) { c.Accept(c.NoteRestore(1, c.Present())) })
			s.peers.Answer(3, nil)
			s.answerAs(peers)
			lt.Must(0, s.Rebuild(s.life))
			s.catchUp()
			s.expect(want, peers == "ccn") // with so few originals it must still note one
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

func TestALiarAndASlowLinkLeaveNoMemberUnsure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withChallenge(4)
		c.Accept(c.NoteRestore(1, c.Present()))
		s := startIn(t, decided(t, c), folder(t, true))
		s.Peers = slowPeers{s.peers, 5 * time.Second}
		s.answerAs("cnn")
		<-s.begin()
		s.catchUp()
		s.expect("none", false)
	})
}

// Liars cannot keep a member's note for the history after another restore.
func TestANoteExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := runOn(t, withChallenge(4), false, "ccc") // all have answered, so it posts at once
		s.stop()
		c := s.member.Consortium
		entry := lt.Must(wire.Decode[wire.Entry](lt.Must(wire.Decode[wire.Signed](c.Blocks[len(c.Blocks)-1].Entries[0])).Payload))
		if entry.GetNoteRestore() == nil || !ledger.Expired(entry.ExpiresMs, c.At.TimeMs+ledger.RequestLifeMs+1) {
			t.Errorf("its entry is %v", entry)
		}
	})
}

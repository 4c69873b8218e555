package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// laterBlock takes a consortium ten blocks on, and returns the answer of a member that holds them.
func laterBlock(t *testing.T, c *lt.Consortium) *wire.LastVotes {
	for range 10 {
		c.Block()
	}
	return &wire.LastVotes{Height: c.At.Height, Last: lt.Must(consensus.DecisionAt(decided(t, c).Replica.DB, c.At.Height))}
}

// Member 0 has lost its disk after a restore. Member 1 lies, member 3 was away for it, and member 2 then loses its disk too, or falls silent.
func TestAPeerThatLosesItsDiskOrFallsSilentTakesNothingBack(t *testing.T) {
	for _, peers := range []string{"nnn", "nn-"} {
		for name, answer := range map[string]*wire.LastVotes{"wiped": {Copied: true}, "silent": nil} {
			inBubble(t, peers+name, func(t *testing.T) {
				c := withChallenge(4)
				recordRestore(c)
				s := runOn(t, c, false, peers)
				s.expect("[old]", false)
				s.peers.Answer(2, answer)
				s.answerAs("--n")
				time.Sleep(time.Minute)
				s.expect("[old]", false)
			})
		}
	}
}

// Members 0 and 2 are on backups from before an earlier restore, and member 1 lies that it has no later block.
// Member 3 is on its own folder, but was away for those blocks. It comes late, and brings the ledger past that earlier restore.
func TestALiarAndALateSurvivorPassNoEarlierRestoreOffAsThisOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withChallenge(4)
		s := startIn(t, decided(t, c), t.TempDir())
		s.answerAs("nc-")
		<-s.begin()
		s.then(recordRestore)
		s.then(admitLater)
		note := c.Present()
		s.answerAs("n-n")
		s.catchUp()
		s.then(func(c *lt.Consortium) { c.Accept(c.NoteRestore(2, note)) })
		s.expect("[old later]", false)
	})
}

// Members 0 and 1 are on backups, and fork the ledger with member 2, which ran on while it was cut off. Member 1 dies before it posts its note.
// Then member 3 comes on its own folder. If that holds the lost history, it must not let member 0 off, since no other note would follow.
func TestASurvivorOfTheLostHistoryLetsNoMemberOff(t *testing.T) {
	for _, history := range []string{"longer", "shorter", "other at a common height", "common"} {
		inBubble(t, history, func(t *testing.T) {
			c := withChallenge(4)
			height, survivor := c.At.Height, laterBlock(t, c.Clone())
			s := runOn(t, c, false, "cn-")
			s.then(admitLater)
			switch history {
			case "shorter":
				s.then(func(c *lt.Consortium) {
					for c.At.Height <= survivor.Height {
						c.Block()
					}
				})
			case "other at a common height":
				survivor.Height, survivor.Last.Commit = height, nil
			case "common":
				survivor.Height, survivor.Last = height, lt.Must(consensus.DecisionAt(s.Replica.DB, height))
			}
			s.peers.Answer(3, survivor)
			time.Sleep(time.Minute)
			if history == "common" {
				s.expect("none", false)
			} else {
				s.expect("[old]", true)
			}
		})
	}
}

// Member 3 comes late with a newer backup, which holds an earlier restore and another challenge. The ledger then goes on, an hour later.
func TestANoteFollowsBlocksFromBeforeTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := runOn(t, withChallenge(4), false, "cc-")
		s.onLedger(func(c *lt.Consortium) {
			c.Block()
			recordRestore(c)
			admitLater(c)
			c.BlockAt(c.At.TimeMs+time.Hour.Milliseconds(), c.NextProposer())
		})
		s.expect("[old later]", true)
		time.Sleep(time.Minute)
		s.then(func(c *lt.Consortium) { c.Accept(c.NoteRestore(1, c.Present())) })
		s.expect("[old later]", false)
	})
}

// Member 3 comes late with a newer backup, and the others have run none of its blocks yet.
func TestARestoredMemberSignsNothingBelowALateFoldersNewestBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := withChallenge(4)
		newer := laterBlock(t, c.Clone())
		s := runOn(t, c, false, "cc-")
		s.peers.Answer(3, newer)
		time.Sleep(restoreRound / 4)
		if s.prevote(newer.Height) != nil || s.prevote(newer.Height+1) == nil {
			t.Error("it must sign nothing up to that block, and go on after it")
		}
	})
}

// Members 0 to 2 are on backups. Member 3 has kept its folder, with ten more blocks, but is out of reach for a minute.
func TestARestoredQuorumSignsNoOtherBlockWhileASurvivorIsOutOfReach(t *testing.T) {
	if bugtest.StillOpen(t, "L220") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := withChallenge(4)
		survivor := laterBlock(t, c.Clone())
		s := startIn(t, decided(t, c), t.TempDir())
		s.answerAs("cc-")
		started := s.begin()
		select {
		case <-started:
			if s.prevote(c.At.Height+1) != nil {
				t.Error("it votes at a height that the survivor has decided")
			}
		case <-time.After(time.Minute):
		}
		s.peers.Answer(3, survivor)
		<-started
	})
}

// All clocks are an hour behind the backups. Blocks that they decide are a millisecond apart, and those of a newer backup are not.
func TestANoteFollowsANewerBackupWhileTheClocksAreBehind(t *testing.T) {
	for name, apartMs := range map[string]int64{"new blocks": 1, "a newer backup": lt.StepMs} {
		inBubble(t, name, func(t *testing.T) {
			c := withChallenge(4)
			want, behind := c.At.Height, time.UnixMilli(c.At.TimeMs).Add(-time.Hour)
			s := startIn(t, decided(t, c), t.TempDir())
			s.Replica.Now = func() time.Time { return behind }
			s.Replica.Latest = s.Replica.Now
			s.answerAs("cc-")
			<-s.begin()
			s.catchUp()
			s.onLedger(func(c *lt.Consortium) {
				for range 5 {
					c.BlockAt(c.At.TimeMs+apartMs, c.NextProposer())
				}
			})
			if apartMs > 1 {
				want += 5
			}
			if got := lt.Must(s.LastRestore(s.life)).Height; got != want {
				t.Errorf("it tells of a restore at height %d, and not %d", got, want)
			}
		})
	}
}

// All clocks are a minute behind the backups at the start. By the time that the newer one comes, they have nearly reached its last block, or passed it.
func TestANoteFollowsANewerBackupThatSlowClocksHaveReached(t *testing.T) {
	if bugtest.StillOpen(t, "P251") {
		return
	}
	for _, late := range []time.Duration{time.Minute, time.Hour} {
		inBubble(t, late.String(), func(t *testing.T) {
			c := withChallenge(4)
			want, wrongBy := c.At.Height+5, time.Until(time.UnixMilli(c.At.TimeMs))-time.Minute
			s := startIn(t, decided(t, c), t.TempDir())
			s.Replica.Now = func() time.Time { return time.Now().Add(wrongBy) }
			s.Replica.Latest = s.Replica.Now
			s.answerAs("cc-")
			<-s.begin()
			s.catchUp()
			time.Sleep(late)
			s.onLedger(func(c *lt.Consortium) {
				for range 5 {
					c.BlockAt(c.At.TimeMs+late.Milliseconds()/60, c.NextProposer())
				}
			})
			if got := lt.Must(s.LastRestore(s.life)).Height; got != want {
				t.Errorf("it tells of a restore at height %d, and not %d", got, want)
			}
		})
	}
}

// Members 0 and 2 are on backups, and member 1 lies that it has no later block. Member 3 was away for those, and is heard at the start.
func TestALiarAndASurvivorThatWasAwayHideNoRestore(t *testing.T) {
	if bugtest.StillOpen(t, "P135") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := withChallenge(4)
		note := c.Present()
		s := runOn(t, c, false, "ncn")
		s.then(func(c *lt.Consortium) { c.Accept(c.NoteRestore(2, note)) }) // though it has as little reason to
		s.expect("[old]", false)
	})
}

// Three members that have lost their disks take that for a founding, and are stopped before any block. Then the fourth starts on a backup.
func TestAFoundingThatCameToNothingHidesNoRestore(t *testing.T) {
	founder := &wire.LastVotes{}
	inBubble(t, "from the member on the backup", func(t *testing.T) {
		c := withChallenge(4)
		for c.At.Height <= fetchLag {
			c.Block()
		}
		s := startIn(t, decided(t, c), t.TempDir())
		lt.Must(0, s.hearFrom(founder, founder, founder))
		s.catchUp()
		s.expect("[old]", true)
	})
	inBubble(t, "from a founder", func(t *testing.T) {
		m, dir := membertest.New(t, lt.New(4)), t.TempDir()
		empty, backup := &wire.LastVotes{Copied: true}, &wire.LastVotes{Height: fetchLag + 1, Copied: true}
		lt.Must(0, startIn(t, m, dir).hearFrom(empty, empty, empty))
		s := startIn(t, m, dir)
		lt.Must(0, s.hearFrom(founder, backup, backup))
		s.recallRestore() // as after a snapshot
		if !s.Copied() || !s.disaster.suspected {
			t.Errorf("that it is on a copy: %t; that it suspects a restore: %t", s.Copied(), s.disaster.suspected)
		}
	})
}

// Members 0 to 2 have lost their disks, take that for a founding, and run on. Member 3 comes later, with a backup.
func TestAQuorumOnEmptyFoldersHidesNoRestore(t *testing.T) {
	if bugtest.StillOpen(t, "P142") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := lt.New(4)
		backup := laterBlock(t, c.Clone())
		backup.Copied = true
		s, empty := startIn(t, membertest.New(t, c), t.TempDir()), &wire.LastVotes{Copied: true}
		lt.Must(0, s.hearFrom(empty, empty))
		s.answerAs("nn-")
		s.peers.Answer(3, backup)
		s.catchUp()
		if lt.Must(s.LastRestore(s.life)).Height == 0 {
			t.Error("it denies a restore, though a peer proves a history from before its founding")
		}
	})
}

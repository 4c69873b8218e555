package recovery

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// survivor returns the answer of a member that holds some more blocks than a consortium has.
func survivor(t *testing.T, c *lt.Consortium, more int) *wire.LastVotes {
	later := c.Clone()
	for range more {
		later.Block()
	}
	return &wire.LastVotes{Height: later.At.Height, Last: lt.Must(consensus.DecisionAt(decided(t, later).Replica.DB, later.At.Height))}
}

func TestOnePeerThatProvesAHeightIsBelievedAndPassedOn(t *testing.T) {
	c := lt.New(4)
	m, dir, old, newest := decided(t, c), t.TempDir(), &wire.LastVotes{Height: c.At.Height}, survivor(t, c, 2)
	s := newStart(t, m, dir)
	lt.Must(0, s.hearFrom(newest, old))
	if s.prevote(newest.Height) != nil || s.prevote(newest.Height+1) == nil {
		t.Error("it must sign nothing up to the proved height, and go on after it")
	}
	if !proto.Equal(lt.Must(s.NewestDecision()), newest.Last) {
		t.Error("it does not pass the proof on")
	}
}

func TestAFalseProofKeepsNoMemberFromVoting(t *testing.T) {
	c := lt.New(4)
	m, current := decided(t, c), &wire.LastVotes{Height: c.At.Height}
	for name, spoil := range map[string]func(*wire.Decision){
		"votes without their block": func(d *wire.Decision) { d.Block = nil },
		"another block":             func(d *wire.Decision) { d.Block[len(d.Block)/2] ^= 1 },
		"a false signature":         func(d *wire.Decision) { d.Commit[len(d.Commit)-1] ^= 1 },
	} {
		s, lie := newStart(t, m, t.TempDir()), survivor(t, c, 10)
		spoil(lie.Last)
		lt.Must(0, s.hearFrom(lie, current))
		if s.prevote(c.At.Height+1) == nil {
			t.Errorf("it believed %s", name)
		}
	}
}

// A vote does not name its place in the list of voters. Around a replacement, a liar can list the former voters' votes
// in the new voters' order. No member can adopt the block with that list, so one that believed it would wait for ever.
func TestAProofThatListsItsVotesForOtherVotersIsNotBelieved(t *testing.T) {
	// Keys are random, and with some of them no replacement moves a vote.
	for range 20 {
		if tryListingVotesForOthers(t) {
			return
		}
	}
	t.Error("no replacement moved a vote")
}

func tryListingVotesForOthers(t *testing.T) (moved bool) {
	c := lt.New(4)
	m := decided(t, c)
	for retired := range uint32(4) {
		later, lie := c.Clone(), survivor(t, c, 1)
		later.Change(later.Replacement(retired, 4))
		lie.Handovers = later.Certify(later.At).Handovers

		var commit cmtproto.Commit
		lt.Must(0, commit.Unmarshal(lie.Last.Commit))
		var addresses [][]byte
		for _, member := range later.Roster().Members {
			addresses = append(addresses, ed25519.PubKey(member.Card.VoteKey).Address())
		}
		slices.SortFunc(addresses, bytes.Compare)
		cast, inPlace := slices.Clone(commit.Signatures), true
		for place, address := range addresses {
			absent := types.NewCommitSigAbsent()
			commit.Signatures[place] = *absent.ToProto()
			if i := slices.IndexFunc(cast, func(s cmtproto.CommitSig) bool { return bytes.Equal(s.ValidatorAddress, address) }); i >= 0 {
				commit.Signatures[place], inPlace = cast[i], inPlace && i == place
			}
		}
		lie.Last.Commit, moved = lt.Must(commit.Marshal()), moved || !inPlace

		s := newStart(t, m, t.TempDir())
		lt.Must(0, s.believe(lie))
		if believed := s.proved() > 0; believed != inPlace {
			t.Errorf("the votes are in their places: %t, and the proof is believed: %t", inPlace, believed)
		}
	}
	return moved
}

// The members went on from snapshots, with no signature. A folder from before must not take one of them back, nor be passed over.
func TestALongerHistoryThatWasLeftStopsTheMember(t *testing.T) {
	c := lt.New(4)
	lost := survivor(t, c, 10)
	c.BlockAt(c.At.TimeMs+time.Hour.Milliseconds(), 0)
	s := newStart(t, decided(t, c), t.TempDir())
	if err := s.hearFrom(lost); !errors.Is(err, ErrStartAgain) || !s.isForked() || s.prevote(c.At.Height+1) != nil {
		t.Errorf("it goes on, or gives %v", err)
	}
	if s.proved() > 0 {
		t.Error("it waits for the history that it has left")
	}
}

func TestASnapshotFromOneMemberNeedsTheSignaturesOfMoreThanF(t *testing.T) {
	c := lt.New(4)
	s, good := newStart(t, decided(t, c), t.TempDir()), c.Certify(c.At).Endorsements
	other := proto.CloneOf(c.At)
	other.History = bytes.Repeat([]byte{1}, len(other.History))
	if !s.isCertified(&wire.SnapshotPart{Checkpoint: c.At, Endorsements: good}) {
		t.Error("a certificate is refused")
	}
	for name, first := range map[string]*wire.SnapshotPart{
		"one member thrice":  {Checkpoint: c.At, Endorsements: slices.Repeat(good[:1], 3)},
		"another checkpoint": {Checkpoint: other, Endorsements: good},
		"no checkpoint":      {Endorsements: good},
	} {
		if s.isCertified(first) {
			t.Errorf("it took %s", name)
		}
	}
}

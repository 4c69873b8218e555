package recovery

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// grown returns a consortium with some more blocks, each so long after the last. Another step makes another history.
func grown(c *lt.Consortium, blocks int, stepMs int64) *lt.Consortium {
	later := c.Clone()
	for range blocks {
		later.BlockAt(later.At.TimeMs+stepMs, 0)
	}
	return later
}

func signedBy(c *lt.Consortium, ids ...uint32) *wire.Certificate {
	certificate := &wire.Certificate{Checkpoint: proto.CloneOf(c.At), Handovers: c.Certify(c.At).Handovers}
	for _, id := range ids {
		certificate.Endorsements = append(certificate.Endorsements, &wire.Endorsement{Member: id, Signature: checkpoint.Sign(c.Member(id), c.At)})
	}
	return certificate
}

// P80
func TestAMemberDecidesNothingBelowACertificateThatAnyoneHasShownIt(t *testing.T) {
	c := lt.New(4)
	replaced := c.Clone()
	replaced.Change(replaced.Replacement(3, 4))
	for name, test := range map[string]struct {
		shown *wire.Certificate
		old   bool
	}{
		"the others'":          {signedBy(grown(c, 5, 10), 1, 2, 3), false},
		"one that it signed":   {signedBy(grown(c, 5, 10), 0, 1, 2), true},
		"one after a handover": {signedBy(replaced, 0, 1, 4), true},
	} {
		m, dir, height := decided(t, c), t.TempDir(), test.shown.Checkpoint.Height
		s, current := newStart(t, m, dir), &wire.LastVotes{Height: c.At.Height}
		lt.Must(0, errors.Join(s.hearFrom(current, current, current), s.Reminded(test.shown)))
		if startsAgain := errors.Is(context.Cause(s.life), ErrStartAgain); startsAgain != test.old {
			t.Errorf("after %s, it starts again: %t", name, startsAgain)
		}
		for _, s := range []*testStart{s, startIn(t, m, dir)} {
			if s.prevote(height) != nil || s.Intact() == test.old || (!test.old && s.prevote(height+1) == nil) {
				t.Errorf("after %s, it must vote only above it, and only if its folder can be its own; it is intact: %t", name, s.Intact())
			}
		}
	}
}

func TestAMemberThatHasDecidedOtherwiseStopsUntilARecovery(t *testing.T) {
	c := lt.New(4)
	own := grown(c, 3, time.Hour.Milliseconds())
	for name, answer := range map[string]*wire.LastVotes{
		"a certificate below its head":    {Certificate: signedBy(grown(c, 1, 10), 1, 2, 3)},
		"a certificate at its head":       {Certificate: signedBy(grown(c, 3, 10), 0, 1, 2)},
		"another block at its head":       survivor(t, c, 3),
		"a higher block from before that": survivor(t, c, 10),
	} {
		m, dir := decided(t, own), t.TempDir()
		s := newStart(t, m, dir)
		if err := s.believe(answer); !errors.Is(err, ErrStartAgain) || s.prevote(own.At.Height+100) != nil {
			t.Errorf("after %s it gives %v, or votes", name, err)
		}
		s, current := newStart(t, m, dir), &wire.LastVotes{Height: own.At.Height}
		s.OrderNonce = func(context.Context) (uint64, bool) { return own.At.Height, true }
		lt.Must(0, s.hearFrom(current, current, current))
		moment, cancel := context.WithTimeout(s.life, 20*time.Millisecond)
		if s.Join(moment) == nil || s.Intact() || s.prevote(own.At.Height+100) != nil || !strings.Contains(s.Problem(), "has forked") {
			t.Errorf("after %s and a restart it joins, or says only %q", name, s.Problem())
		}
		cancel()
	}
}

func TestAMemberStopsIfAnotherBlockComesInThePlaceOfOneThatItWasShown(t *testing.T) {
	d := newDisaster(t, "iiii")
	r := d.members[0]
	lt.Must(0, errors.Join(r.Reminded(signedBy(grown(d.Consortium, 1, 7), 1, 2, 3)), r.reviewReminder()))
	d.runBlock(0)
	if err := r.reviewReminder(); !errors.Is(err, ErrStartAgain) || r.Intact() {
		t.Errorf("it gives %v", err)
	}
}

func TestNoLiarStopsAMemberWithAReminder(t *testing.T) {
	c := lt.New(4)
	own := grown(c, 2, 20)
	for id := range uint32(2) {
		own.Change(own.Replacement(2+id, 4+id))
	}
	m, other, higher := membertest.New(t, own), grown(c, 1, 10), grown(own, 5, 10)
	spoilt := func(spoil func(*wire.Certificate)) *wire.Certificate {
		certificate := signedBy(higher, 0, 1, 4)
		spoil(certificate)
		return certificate
	}
	for name, lie := range map[string]*wire.Certificate{
		"nothing":                      {},
		"a true one of its own":        signedBy(c, 0, 1, 2),
		"too few signatures":           signedBy(higher, 0, 1),
		"one member thrice":            signedBy(higher, 1, 1, 1),
		"a fork by leaked keys":        signedBy(other, 1, 2, 3),
		"a later block by leaked keys": signedBy(grown(c, 100, 10), 1, 2, 3),
		"a false signature":            spoilt(func(c *wire.Certificate) { c.Endorsements[1].Signature[0] ^= 1 }),
		"a changed height":             spoilt(func(c *wire.Certificate) { c.Checkpoint.Height = 1 }),
		"a made-up recovery":           spoilt(func(c *wire.Certificate) { c.Recoveries = []*wire.Recovery{{}} }),
	} {
		s := newStart(t, m, t.TempDir())
		if err := s.Reminded(lie); err != nil || s.life.Err() != nil || !s.Intact() || s.prevote(own.At.Height+1) == nil {
			t.Errorf("%s stopped it; it gave %v", name, err)
		}
	}
}

func TestARecoveryNamesWhatWasShownAndEndsItsHold(t *testing.T) {
	d := newDisaster(t, "ccc-")
	lost := signedBy(grown(d.Consortium, 4, 7), 0, 1, 2)
	lt.Must(0, d.members[0].Reminded(lost))
	if status := lt.Must(d.members[0].Recover(t.Context(), new(wire.RecoverRequest))); status.Decided != lost.Checkpoint.Height {
		t.Errorf("the plan says that the ledger had come to height %d", status.Decided)
	}
	if _, err := d.members[0].Recover(t.Context(), &wire.RecoverRequest{NothingLost: true}); err == nil {
		t.Error("operators may say that nothing was lost")
	}
	d.recoverWithoutTheLast()
	if r := d.members[0]; r.Reminded(lost) != nil || !r.Intact() || r.remindedOf() > 0 {
		t.Error("a block that the operators gave up holds the new generation")
	}
}

func TestASurvivorThatAnswersAfterTheStartIsHeard(t *testing.T) {
	c := lt.New(4)
	current := &wire.LastVotes{Height: c.At.Height}
	for name, late := range map[string]*wire.LastVotes{
		"a vote":        {Votes: [][]byte{newStart(t, decided(t, c), t.TempDir()).prevote(c.At.Height + 1)}},
		"a certificate": {Certificate: signedBy(grown(c, 1, 10), 0, 1, 2)},
	} {
		m := decided(t, c)
		t.Run(name, func(t *testing.T) {
			s := newStart(t, m, t.TempDir())
			lt.Must(0, s.hearFrom(current, current))
			if !s.Intact() {
				t.Fatal("it does not go on without the fourth")
			}
			s.peers.Answer(3, late)
			patience, cancel := context.WithTimeout(s.life, time.Minute)
			defer cancel()
			s.Remind(patience)
			if s.Intact() || !errors.Is(context.Cause(s.life), ErrStartAgain) {
				t.Errorf("%s that it has forgotten came too late", name)
			}
		})
	}
}

// Y6. No peer recalls anything, as when all have restarted or lie.
func TestAWitnessShowsASnapshotThatLacksEvenOneVote(t *testing.T) {
	c, path := lt.New(4), filepath.Join(t.TempDir(), "witness")
	start := func(m *membertest.Member) *testStart {
		s := newStart(t, m, t.TempDir())
		witness := lt.Must(consensus.OpenWitness(path))
		t.Cleanup(func() { witness.Close() })
		lt.Must(0, s.Signer.Tell(witness))
		current := &wire.LastVotes{Height: c.At.Height}
		lt.Must(0, errors.Join(s.inspectFolder(), s.hearFrom(slices.Repeat([]*wire.LastVotes{current}, 3)...)))
		return s
	}
	disk, snapshot, next := decided(t, c), decided(t, c), c.At.Height+1
	s := start(disk)
	if s.prevoteIn(next, 0) == nil || s.Signer.VoteAbove(0) != nil || !start(disk).Intact() {
		t.Fatal("a member on its own disk cannot vote, and start again")
	}
	s = start(snapshot)
	if s.Intact() || original.Is(s.Dir) || s.prevoteIn(next, 0) != nil || s.prevoteIn(next+1, 0) != nil {
		t.Error("it votes on the snapshot")
	}
	if s.joinAbove(next) != nil || !start(snapshot).Intact() || start(disk).Intact() {
		t.Error("once it has joined, that folder must be its own, and the one that it left an old one")
	}
	lt.Must(0, os.Truncate(path, 20))
	if start(snapshot).Intact() {
		t.Error("a damaged witness counts as one that knows of nothing")
	}
}

// witnessVote gives a member a witness that knows of its vote at a height, which its folder lacks.
func (d *disaster) witnessVote(id int, height uint64) {
	witness := lt.Must(consensus.OpenWitness(filepath.Join(d.t.TempDir(), "witness")))
	d.t.Cleanup(func() { witness.Close() })
	lost, _ := membertest.Replica(d.t, d.Consortium, uint32(id))
	signer := lt.Must(consensus.OpenSigner(lost.DB, lost.Key, lost.Trust))
	lt.Must(0, signer.Tell(witness))
	lt.Must(0, signer.VoteAbove(height-1))
	lt.Must(0, d.members[id].Signer.Tell(witness))
}

// F360
func TestNobodySaysThatNothingWasLostAgainstAnyAttendeesWitness(t *testing.T) {
	for _, beyond := range []uint64{1, 2} {
		d := newDisaster(t, "cccc")
		d.witnessVote(3, d.At.Height+beyond)
		for id, r := range d.members {
			_, err := r.Recover(t.Context(), &wire.RecoverRequest{NothingLost: true})
			if lost := beyond > 1; lost != (err != nil) || (lost && !strings.Contains(err.Error(), "m3")) {
				t.Errorf("with a vote %d beyond the base, member %d gives %v", beyond, id, err)
			}
			if status := lt.Must(r.Recover(t.Context(), new(wire.RecoverRequest))); status.Decided != d.At.Height+beyond-1 {
				t.Errorf("with a vote %d beyond the base, member %d says that the ledger had come to height %d", beyond, id, status.Decided)
			}
		}
		if _, err := d.members[0].Recover(t.Context(), &wire.RecoverRequest{NothingLost: true, Without: []string{"m3"}}); err != nil {
			t.Errorf("operators cannot leave out a member that lies about its witness: %v", err)
		}
	}
}

// F433. Three folders went back together with their witnesses, and so pass for intact.
func TestAPlanThatKnowsOfLostBlocksTellsHospitalsSo(t *testing.T) {
	for beyond, isLost := range map[uint64]bool{1: false, 2: true} {
		d := disasterOf(t, lt.New(5), "iiicc")
		d.witnessVote(4, d.At.Height+beyond)
		for id, r := range d.members {
			if status := lt.Must(r.Recover(t.Context(), new(wire.RecoverRequest))); status.MayHaveLost != isLost {
				t.Errorf("with a vote %d beyond the base, member %d says that blocks may be lost: %t", beyond, id, status.MayHaveLost)
			}
		}
	}
}

// F361. The newcomers alone are a quorum, so no founder finds its own signature on the block that it lacks.
func TestFoundersThatWentBackToBeforeALargeGrowthCanRecover(t *testing.T) {
	d := newDisaster(t, "iiii")
	later := d.Clone()
	growth := later.Addition(9)
	growth.Exposed = []string{ledger.ExposedHistory}
	later.Change(growth)
	lost := signedBy(later, 4, 5, 6, 7, 8, 9, 10, 11, 12)
	for id, r := range d.members {
		lt.Must(0, r.Reminded(lost))
		if r.remindedOf() == 0 {
			t.Fatal("it did not take the certificate")
		}
		lt.Must(0, d.review(0))
		status, err := d.members[0].Recover(t.Context(), new(wire.RecoverRequest))
		problem := d.members[0].Problem()
		if stopped := id > 0; stopped != strings.Contains(problem, "member recover") || stopped != status.GetMayHaveLost() {
			t.Fatalf("with %d silent, the problem is %q, and recovering gives %v", id+1, problem, err)
		}
	}
	d.recoverWithoutTheLast()
}

func TestMembersThatOnlyLagBehindACertificateNeedNoRecovery(t *testing.T) {
	d := newDisaster(t, "iiii")
	d.runBlock(3)
	for _, r := range d.members[:3] {
		lt.Must(0, r.keepReminder(signedBy(grown(d.Consortium, 1, 7), 1, 2, 3)))
	}
	if err := errors.Join(d.review(0), d.sign(0)); wire.ReasonOf(err) != wire.Reason_REASON_REPLAYED || d.members[0].Problem() != "" {
		t.Errorf("the problem is %q, and recovering gives %v", d.members[0].Problem(), err)
	}
}

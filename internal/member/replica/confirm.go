package replica

import (
	"bytes"
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// mostReaders is for one poll. Any more wait for it too, and get no confirmation.
	mostReaders = 4096
	// linger is how long a poll that has a quorum's answers waits for better ones, which are signed and hold what its readers have seen.
	linger = 100 * time.Millisecond
)

// confirming is the part of a poll that lets its readers check the outcome: see "Confirmed reads" in docs/reference/protocol/checkpoints.md.
type confirming struct {
	readers []*wire.Reader

	// These are set as the poll begins. It has no question unless it has readers.
	nonces merkle.Set
	asked  checkpoint.Poll
	roster *wire.Roster

	lingers time.Time            // until when; zero until a quorum has answered
	signed  []*wire.SignedHeight // a quorum's or none, once the poll is done
}

// Confirm is [Replica.AwaitReadIndex] for a reader, which may be nil. The function that it returns
// adds the quorum's signatures to a state proof that is made afterwards, if they can serve for that.
func (r *Replica) Confirm(ctx context.Context, reader *wire.Reader) (func(*wire.StateProof), error) {
	if reader.GetSeen() != nil && !r.holds(reader.Seen) {
		reader = nil // it would only take a place in the question from another
	}
	p, place := r.joinPoll(reader)
	if err := r.awaitPoll(ctx, p); err != nil {
		return nil, err
	}
	return func(w *wire.StateProof) {
		if reader != nil && place < mostReaders && p.signed != nil && w.Certificate.Checkpoint.Roster == p.asked.Roster {
			w.Confirmation = &wire.Confirmation{Question: p.asked.Question, Path: p.nonces.Path(place), Heights: p.signed}
		}
	}, nil
}

// holds reports whether a checkpoint is in this member's history, as far as that has come.
func (r *Replica) holds(seen *wire.Seen) bool {
	if seen.Height > r.Head().Height {
		return false
	}
	history, err := r.historyAt(seen.Height)
	return err == nil && bytes.Equal(history, seen.History)
}

// pollOn needs mu.
func (r *Replica) pollOn(question *wire.Question) checkpoint.Poll {
	return checkpoint.Poll{Consortium: r.Trust.ID, Generation: r.generation.ID(), Roster: r.latest().at.Roster, Question: question}
}

// frame gives a poll its question, with the newest of the checkpoints that its readers have seen. It needs mu.
func (r *Replica) frame(p *poll) {
	if len(p.readers) == 0 {
		return
	}
	var (
		leaves [][]byte
		seen   []*wire.Seen
	)
	for _, reader := range p.readers {
		leaves = append(leaves, checkpoint.ReaderLeaf(reader))
		if reader.Seen != nil {
			seen = append(seen, reader.Seen)
		}
	}
	slices.SortFunc(seen, func(a, b *wire.Seen) int { return cmp.Compare(b.Height, a.Height) })
	seen = slices.CompactFunc(seen, func(a, b *wire.Seen) bool { return a.Height == b.Height })
	p.nonces, p.roster = merkle.NewSet(leaves), r.latest().membership.Roster
	p.asked = r.pollOn(&wire.Question{Root: p.nonces.Root(), Seen: seen[:min(len(seen), checkpoint.MostSeen)]})
}

// conclude chooses the signatures for a poll that a quorum has answered. It is false while the poll lingers. It needs mu.
func (r *Replica) conclude(p *poll, answers []*wire.SignedHeight) bool {
	if p.asked.Question == nil {
		return true
	}
	members, asked := len(p.roster.Members), uint32(1)<<len(p.asked.Question.Seen)-1
	answers = slices.DeleteFunc(answers, func(h *wire.SignedHeight) bool { return h.Signature == nil })
	slices.SortFunc(answers, func(a, b *wire.SignedHeight) int {
		return bits.OnesCount32(b.Holds&asked) - bits.OnesCount32(a.Holds&asked)
	})
	if quorum := identity.Quorum(members); len(answers) >= quorum {
		p.signed = slices.SortedFunc(slices.Values(answers[:quorum]), func(a, b *wire.SignedHeight) int { return cmp.Compare(a.Member, b.Member) })
		if answers[checkpoint.Holders(members)-1].Holds&asked == asked {
			return true
		}
	}
	if p.lingers.IsZero() {
		p.lingers = time.Now().Add(linger)
		r.settleAfter(linger)
	}
	return !time.Now().Before(p.lingers)
}

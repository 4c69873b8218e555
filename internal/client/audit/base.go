package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This program cannot run the blocks from before an upgrade. So it starts from their last state, the base, which a quorum has signed.
// An earlier program's audit may have replayed some of them, or all.

// A Gap is the blocks after one height, and up to the base, that no audit has replayed. It is empty if the two are equal.
type Gap struct {
	After uint64 `json:"after"`
	Base  uint64 `json:"base"`
}

// crossGap takes the replay to the base, from an earlier program's checkpoint or from none.
func (a *auditor) crossGap(ctx context.Context, base *wire.Checkpoint) error {
	reached := a.at
	if reached == nil {
		reached = new(wire.Checkpoint)
	}
	if reached.Height > base.Height || (reached.Height == base.Height && a.at != nil && !bytes.Equal(reached.Root, base.Root)) {
		return fmt.Errorf("the members upgraded their ledger from height %d, and an earlier audit saw another state at %d; %s", base.Height, reached.Height, otherHistory)
	}
	if err := a.Client.Blocks(ctx, a.limit, reached, base, func(*wire.Block) error { return context.Cause(ctx) }); err != nil {
		if a.at != nil {
			return fmt.Errorf("%w; if the members are in reach, %s", err, otherHistory)
		}
		return err
	}
	store, err := a.Client.BaseState(ctx, a.limit, base)
	if err != nil {
		return err
	}
	var sizes []int
	for epoch := range base.Roster {
		sizes = append(sizes, len(a.Client.Trust().RosterAt(epoch).Members))
	}
	record, err := a.record.AtBase(reached.Height, base, store.Values(), sizes)
	if err != nil {
		return err
	}
	a.store, a.at, a.record = store, base, record
	return a.progress.saveReplay(a.at, a.store, a.record.Past())
}

// AtBase returns the record of a base, whose state has these values, given r's up to a height. The rosters before the base's had these sizes.
// It requires that whatever r saw sealed, published or enrolled for good is still there.
func (r *Record) AtBase(height uint64, base *wire.Checkpoint, state []merkle.Write, sizes []int) (*Record, error) {
	past := r.Past()
	past.Gap = Gap{After: height, Base: base.Height}
	next, err := ResumeRecord(base, state, past)
	if err != nil {
		return nil, err
	}
	for _, w := range state { // which add to those that r saw
		if table, id, _ := strings.Cut(string(w.Key), "/"); table == "consent" {
			err = errors.Join(err, next.observe(base, table, id, w.Value))
		}
	}
	// The state says when only its own roster took office. Until then, the smallest of the unseen ones stands for all.
	if unseen := sizes[min(len(next.sizes), len(sizes)):]; len(next.sizes) <= len(sizes) {
		for range unseen {
			next.sizes = append(next.sizes, rosterSize{height, slices.Min(sizes[max(len(past.Sizes), 1)-1:])})
		}
		next.sizes = append(next.sizes, next.latestSize)
	}
	for _, t := range r.inOrder() {
		now := next.tallies[fmt.Sprint(t.Number)]
		if !proto.Equal(now.GetSubmission(), t.Submission) || (t.Seal != nil && !proto.Equal(now.GetSeal(), t.Seal)) || (t.Result != nil && !proto.Equal(now, t)) {
			next.seals.find("tally %d changed between heights %d and %d", t.Number, height, base.Height)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.enrolments)) {
		if old, now := r.enrolments[id], next.enrolments[id]; r.isOpen(id) && !proto.Equal(old, now) && (now == nil || !followsKey(old, now)) {
			next.testSets.find("the enrolment %s changed between heights %d and %d, after its challenge opened", id, height, base.Height)
		}
	}
	return next, err
}

// has reports whether a moment is in one of the gap's blocks.
func (g Gap) has(at *wire.Moment) bool { return g.After < at.GetHeight() && at.GetHeight() <= g.Base }

// check says what rests on a quorum's word.
func (g Gap) check() Check {
	c := Check{Name: "upgrade", Claim: fmt.Sprintf("the ledger was upgraded after block %d, and an earlier program's audit had replayed every block up to that one", g.Base)}
	if g.After < g.Base {
		c.Claim = fmt.Sprintf("blocks %d to %d ran under earlier rules, and were NOT run again: they match the signed hash chain, and the state after them matches its signed root. "+
			"That this state follows from them rests on a quorum's signatures. So does it that no seal, test set, choice or invitation changed in them, that their second scores were due, "+
			"that their training kept to the hospitals' limits of the time, and any lie that only they prove. All else below was checked for them too", g.After+1, g.Base)
	}
	return c
}

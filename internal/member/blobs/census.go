package blobs

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs/packs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// mostGaps is how many tallies, and how many lies, a census names.
const mostGaps = 4096

// A Census counts a ledger's tallies by where their blobs are.
type Census struct {
	Tallies uint64 `json:"tallies"`
	// Archived tallies have evidence in the archive. Lacking ones are not whole.
	Archived    uint64 `json:"tallies_archived"`
	Lacking     uint64 `json:"tallies_lacking"`
	LiesLacking uint64 `json:"lies_lacking,omitempty"`
}

// Count looks for the blobs of every tally and lie, and fetches none. On a keeper that has just been opened, that reads them all.
// It leaves Archived to [Keeper.EachArchived].
func (k *Keeper) Count(ctx context.Context) (c Census, _ *wire.Gaps, _ error) {
	all, err := k.everything()
	if err != nil {
		return c, nil, err
	}
	gaps := new(wire.Gaps)
	for _, w := range all {
		if ctx.Err() != nil {
			return c, nil, ctx.Err()
		}
		if w.tally != 0 {
			c.Tallies++
			if !k.holdsTally(w.tally) {
				gaps.Tallies = append(gaps.Tallies, w.tally)
			}
		} else if evidence, err := k.evidenceOfLie(w.lie); err != nil || len(k.lacking(evidence)) > 0 {
			gaps.Lies = append(gaps.Lies, w.lie)
		}
	}
	c.Lacking, c.LiesLacking = uint64(len(gaps.Tallies)), uint64(len(gaps.Lies))
	gaps.Tallies, gaps.Lies = gaps.Tallies[:min(c.Lacking, mostGaps)], gaps.Lies[:min(c.LiesLacking, mostGaps)]
	return c, gaps, nil
}

// Recheck reads the blobs again that a census has missed, and fetches those that are damaged. The repair loop goes on with any that do not come.
func (k *Keeper) Recheck(ctx context.Context, gaps *wire.Gaps) {
	wants := lists.Map(gaps.Tallies, func(number uint64) want { return want{tally: number} })
	for _, number := range gaps.Lies {
		wants = append(wants, want{lie: number})
	}
	for _, w := range wants {
		k.forget(w)
		k.noteMissing(w)
	}
	k.satisfyAll(ctx, wants, repairsAtOnce, k.backlog.settle)
}

// EachArchived visits each tally's blobs that are in the archive alone, if it has any.
func (k *Keeper) EachArchived(ctx context.Context, visit func([]Ref) error) error {
	agenda, err := replica.Get(k.Replica, (*ledger.View).Agenda)
	if err != nil || k.archive == nil {
		return err
	}
	for number := range agenda.Tallies {
		t, err := replica.Get(k.Replica, func(v *ledger.View) (*wire.Tally, error) { return v.Tally(number + 1) })
		if err != nil {
			return err
		}
		var archived []Ref
		hashes, err := k.evidenceOf(Hash(t.Id))
		for _, hash := range hashes {
			if !k.evidence.Has(Hash(t.Id), hash) {
				archived = append(archived, Evidence(t.Id, hash[:]))
			}
		}
		if err == nil && archived != nil {
			err = visit(archived)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// Unarchive copies blobs of one tally into the data folder. It leaves out any that the archive cannot give.
func (k *Keeper) Unarchive(refs []Ref) error {
	for together := range slices.Chunk(refs, packs.MovedTogether) {
		var gathered [][]byte
		for _, ref := range together {
			if blob, err := k.Held(ref); err == nil {
				gathered = append(gathered, blob)
			}
		}
		if err := k.PutEvidence(together[0].pack[:], gathered...); err != nil {
			return err
		}
	}
	return nil
}

// ForgetScrubs is for a copy of a data folder, of which no scrub of the original says anything. A member that starts on it reads every blob.
func (k *Keeper) ForgetScrubs() error {
	return errors.Join(os.RemoveAll(k.progressFile()), durable.SyncDir(filepath.Dir(k.progressFile())), os.RemoveAll(filepath.Join(k.Dir, inventoryFile)), durable.SyncDir(k.Dir))
}

package blobs

import (
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
)

// A Census counts a ledger's tallies by where their blobs are.
type Census struct {
	Tallies uint64 `json:"tallies"`
	// Archived tallies are whole only with the archive. Lacking ones are not whole.
	Archived uint64 `json:"tallies_archived"`
	Lacking  uint64 `json:"tallies_lacking"`
}

// Count looks for the blobs of every tally, and fetches none. On a keeper that has just been opened, that reads them all.
func (k *Keeper) Count(ctx context.Context) (c Census, _ error) {
	agenda, err := replica.Get(k.Replica, (*ledger.View).Agenda)
	if err != nil {
		return c, err
	}
	for c.Tallies < agenda.Tallies && ctx.Err() == nil {
		c.Tallies++
		_, _, reports, err := k.blobsOf(c.Tallies)
		switch {
		case err != nil:
			return c, err
		case !k.holdsTally(c.Tallies):
			c.Lacking++
		case slices.ContainsFunc(reports, func(ref Ref) bool { return !k.evidence.Has(ref.pack, ref.hash) }):
			c.Archived++
		}
	}
	return c, ctx.Err()
}

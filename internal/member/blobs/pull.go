package blobs

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// pulls has the callers that want one model share one download. Its zero value is ready, and it is safe for concurrent use.
type pulls struct {
	mu      sync.Mutex
	byModel map[Ref]*sharedPull
}

// A sharedPull's fields are under the lock of all pulls.
type sharedPull struct {
	token   chan struct{} // held by the caller that is downloading the model, or using it
	callers int
	holders []uint32 // all that any caller has named
	anyPeer bool     // some caller has named none
}

func (all *pulls) join(ref Ref, holders []uint32) *sharedPull {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byModel[ref] == nil {
		lists.Put(&all.byModel, ref, &sharedPull{token: make(chan struct{}, 1)})
	}
	p := all.byModel[ref]
	p.callers++
	p.holders = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.holders, holders))))
	p.anyPeer = p.anyPeer || len(holders) == 0
	return p
}

func (all *pulls) leave(ref Ref) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.byModel[ref].callers--
	if all.byModel[ref].callers == 0 {
		delete(all.byModel, ref)
	}
}

// holdersOf returns whom to ask for a model, or nil for any peer.
func (all *pulls) holdersOf(p *sharedPull) []uint32 {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p.anyPeer {
		return nil
	}
	return p.holders
}

// Pull is [Keeper.Find] for a model that is pulled, which it lends to use. Callers take turns by their owners.
//
// A caller that finds the model on its way adds its holders to that download, and waits. So a liar that drips a model
// holds it back only until another member has it, and it crosses the line once if use stores it.
func (k *Keeper) Pull(ctx context.Context, ref Ref, owner fair.Owner, holders []uint32, use func(*Scratch) error) error {
	shared := k.pulls.join(ref, holders)
	defer k.pulls.leave(ref)
	var sponsor string
	if len(holders) > 0 && len(holders) <= k.Replica.Faulty() {
		sponsor = fmt.Sprint(holders[0])
	}
	return k.Peers.Line().InTurn(ctx, ref.pulledBytes, sponsor, owner, func() error {
		if !wait.Send(ctx, shared.token, struct{}{}) {
			return context.Cause(ctx)
		}
		defer func() { <-shared.token }()
		return k.withScratch(ref, func(file *os.File) error {
			if size, err := k.Check(ref); err == nil && size == ref.pulledBytes {
				return k.Copy(file, ref)
			}
			err := k.Peers.PullModel(ctx, ref.hash[:], ref.pulledBytes, func() []uint32 { return k.pulls.holdersOf(shared) }, file)
			if len(holders) > 0 {
				return err // nobody else was asked, so no quorum could deny it
			}
			return k.judgeFetch(err)
		}, use)
	})
}

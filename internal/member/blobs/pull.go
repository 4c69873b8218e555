package blobs

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// pulls has the callers that want one model share one download. Its zero value is ready, and it is safe for concurrent use.
type pulls struct {
	mu      sync.Mutex
	byModel map[Ref]*sharedPull

	arrivals sync.Map              // by Ref: each *arrival
	shown    wait.Latest[struct{}] // when there is another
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
	if all.byModel == nil {
		all.byModel = map[Ref]*sharedPull{}
	}
	if all.byModel[ref] == nil {
		all.byModel[ref] = &sharedPull{token: make(chan struct{}, 1)}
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
		select {
		case shared.token <- struct{}{}:
			defer func() { <-shared.token }()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		file, err := durable.Scratch(k.Dir)
		if err != nil {
			return err
		}
		defer file.Close()
		arriving := &arrival{file: file}
		defer k.pulls.show(ref, arriving)()
		if size, missing := k.Check(ref); missing == nil && size == ref.pulledBytes {
			err = k.Copy(io.NewOffsetWriter(arriving, 0), ref)
		} else {
			err = k.Peers.PullModel(ctx, ref.hash[:], ref.pulledBytes, func() []uint32 { return k.pulls.holdersOf(shared) }, arriving)
			if len(holders) == 0 { // otherwise nobody else was asked, so no quorum could deny it
				err = k.judgeFetch(err)
			}
		}
		if err != nil {
			return err
		}
		return use(&Scratch{file, ref})
	})
}

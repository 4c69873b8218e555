package history

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// If the members all go back to snapshots, hospitals may alone remember the later blocks. So a hospital shows the members its newest
// certificate at each start, and whenever it has lost touch with the ledger. They then decide nothing in the place of those blocks.

const (
	remindAfter = 250 * time.Millisecond
	remindEvery = 2 * time.Second
	// mostReminded are drawn for each round, since one honest member that finds a fork tells the rest. A busy ledger looks just like one that is lost.
	mostReminded = 12
)

// remindWhenOutOfTouch runs until ctx ends.
func (m *Memory) remindWhenOutOfTouch(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var calling sync.Map // the members that a call is still trying to reach
	for height := m.site.Client.Height(); ctx.Err() == nil; wait.For(ctx, remindAfter) {
		if m.site.Client.Height() == height {
			m.remindSome(ctx, &calls, &calling)
			wait.For(ctx, remindEvery)
		}
		wait.On(ctx, m.site.Troubled())
		height = m.site.Client.Height()
	}
}

// remindAQuorum waits for the members' answers. One honest member that finds a fork tells the rest.
func (m *Memory) remindAQuorum(ctx context.Context) {
	ctx, cancel := m.site.Limit(ctx, 1)
	defer cancel()
	members, _ := m.site.Members()
	_, _ = link.Gather(ctx, members, len(members)-m.site.Faulty(), nil, func(ctx context.Context, member *site.Member) (struct{}, error) {
		m.remind(ctx, member)
		return struct{}{}, nil
	}) // they are reminded again after any trouble, and at the next start
}

func (m *Memory) remindSome(ctx context.Context, calls *sync.WaitGroup, calling *sync.Map) {
	members, _ := m.site.Members()
	for _, i := range rand.Perm(len(members))[:min(len(members), mostReminded)] {
		member := members[i]
		if _, busy := calling.LoadOrStore(member, true); !busy {
			calls.Go(func() {
				defer calling.Delete(member)
				m.remind(ctx, member)
			})
		}
	}
}

// remind tries until the member has the certificate, or the ledger has gone on from it.
func (m *Memory) remind(ctx context.Context, member *site.Member) {
	newest, height := m.site.Certificate.Load(), m.site.Client.Height()
	if newest == nil {
		return
	}
	handovers := m.site.Verifier.Trust().Genesis.Handovers // all of them, since the member may have forgotten any
	whole := &wire.Certificate{Checkpoint: newest.Checkpoint, Endorsements: newest.Endorsements, Recoveries: newest.Recoveries,
		Handovers: handovers[:min(len(handovers), int(newest.Checkpoint.Roster))]}
	for failures := 0; m.site.Client.Height() == height; failures++ {
		asking, cancel := m.site.Limit(ctx, 1)
		_, err := member.Recovery.Remind(asking, whole)
		cancel()
		if err == nil || link.Refusal(err) != nil || !wait.For(ctx, wait.Backoff(failures, remindAfter, time.Second)) {
			return
		}
	}
}

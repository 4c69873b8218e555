package membership

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member that has left runs on until f+1 of the next roster release it. They need its votes for [consensus.Lag] blocks.
// They may also need its blobs: they copied all of those before the handover, but scoring went on meanwhile,
// and the old quorum that vouched for the last ones may have had no honest member that stays.

const (
	// stillFor is how long a member's ledger stands still before it asks a peer whether it has left.
	stillFor = 10 * time.Second
	// longestFarewell bounds the wait for blobs that nobody gives, for as long as which those who left are peers.
	longestFarewell = 10 * time.Minute
)

// These are stored, so that no restart of either side ends the wait, or begins it again.
const (
	independentKey = "independent since" // an epoch
	releasedFile   = "released"          // has the key of a member that has left
)

func (t *Tracker) recallReleases() error {
	independent, err := t.Replica.DB.Value(independentKey)
	released, _ := os.ReadFile(filepath.Join(t.Dir, releasedFile)) // without it, the member asks again
	epoch, _ := binary.Uvarint(independent)
	t.independent.Store(uint32(epoch))
	t.released = bytes.Equal(released, t.Key.Public()) // another member may start on a copy of this folder
	return err
}

// votesNoMore reports whether this member's ledger has retired a key, and is past the last block that it votes for.
func (t *Tracker) votesNoMore(key []byte) bool {
	roster := t.Replica.Roster()
	return identity.ByKey(roster.Retired, key) != nil && t.Replica.Head().Height >= roster.SinceHeight+consensus.Lag
}

// IsReleased reports whether this member can do without the retired one that has a key.
func (t *Tracker) IsReleased(key []byte) bool {
	return t.votesNoMore(key) && t.independent.Load() >= t.Replica.Roster().Epoch
}

// A TakeOver fetches the recent blobs after a handover. It calls lacks if it needs those who have left the former roster as peers.
type TakeOver func(ctx context.Context, former *wire.Roster, lacks func())

// Release takes over after each handover, and then releases those who have left. It runs until ctx ends.
func (t *Tracker) Release(ctx context.Context, takeOver TakeOver) {
	for ctx.Err() == nil {
		advanced, membership := t.Replica.Advanced(), t.Replica.Membership()
		if membership.Roster.Epoch > t.independent.Load() {
			if err := t.becomeIndependent(ctx, membership.Roster, membership.Handovers, takeOver); err != nil {
				t.Fail(err)
			}
		}
		wait.On(ctx, advanced)
	}
}

func (t *Tracker) becomeIndependent(ctx context.Context, roster *wire.Roster, handovers []*wire.Handover, takeOver TakeOver) error {
	trust, err := withLedgers(t.trust, handovers)
	if err != nil {
		return err
	}
	if len(roster.Retired) > 0 {
		fetching, cancel := context.WithTimeout(ctx, longestFarewell)
		defer cancel()
		takeOver(fetching, trust.RosterAt(roster.Epoch-1), func() {
			t.dependent.Store(roster.Epoch)
			wait.Nudge(t.changed)
		})
	}
	if ctx.Err() != nil {
		return nil
	}
	t.independent.Store(roster.Epoch)
	wait.Nudge(t.changed)
	return t.Replica.DB.Put(independentKey, binary.AppendUvarint(nil, uint64(roster.Epoch)))
}

// AwaitRelease stops a member that has left, once f+1 of the present ones say that they can do without it.
func (t *Tracker) AwaitRelease(ctx context.Context) {
	for trust := t.awaitRetirement(ctx); trust != nil && ctx.Err() == nil; {
		roster, released := trust.Latest(), 0
		for _, answer := range askAll(ctx, t.Peers.Sources(roster)) {
			if answer.Released {
				released++
			}
			// Those whom it asks may leave in turn.
			if newer, err := trust.Extend(answer.Handovers); err == nil {
				trust = newer
			}
		}
		if released > identity.Faulty(len(roster.Members)) {
			t.Fail(cmp.Or(durable.WriteFile(filepath.Join(t.Dir, releasedFile), t.Key.Public(), 0o600), ErrRetired))
			return
		}
		if trust.Epoch() > roster.Epoch {
			if err := t.meet(trust); err != nil {
				t.Fail(err)
			}
		}
		wait.For(ctx, time.Second/2)
	}
}

// askAll returns the answers that come within a few seconds.
func askAll(ctx context.Context, sources []mesh.Source) (answers []*wire.LastVotes) {
	ctx, cancel := context.WithTimeout(ctx, stillFor/2)
	defer cancel()
	arrivals := make(chan *wire.LastVotes, len(sources))
	for _, source := range sources {
		go func() {
			answer, _ := source.GetLastVotes(ctx, new(wire.Empty))
			arrivals <- answer
		}()
	}
	for range sources {
		if answer := <-arrivals; answer != nil {
			answers = append(answers, answer)
		}
	}
	return answers
}

// awaitRetirement returns the handovers by which a quorum has retired this member, or nil if ctx ends first.
// One that was paused or cut off for the whole farewell gets no more blocks. So while its ledger stands still, it asks its peers in turn.
func (t *Tracker) awaitRetirement(ctx context.Context) *identity.Trust {
	trust := t.trust
	for turn := 0; identity.ByKey(trust.Latest().Retired, t.Key.Public()) == nil; {
		advanced, handovers := t.Replica.Advanced(), t.Replica.Membership().Handovers
		if len(handovers) <= int(trust.Epoch()) {
			select {
			case <-advanced:
				continue
			case <-ctx.Done():
				return nil
			case <-time.After(stillFor):
				handovers = t.askForHandovers(ctx, turn)
				turn++
			}
		}
		if newer, err := trust.Extend(handovers); err == nil {
			trust = newer
		} else if !wait.For(ctx, time.Second) {
			return nil
		}
	}
	if trust != t.trust {
		if err := t.meet(trust); err != nil { // too few of its own peers may be left to release it
			t.Fail(err)
		}
	}
	return trust
}

func (t *Tracker) askForHandovers(ctx context.Context, turn int) []*wire.Handover {
	sources := t.Peers.Sources(t.Replica.Roster())
	if len(sources) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, stillFor)
	defer cancel()
	answer, _ := sources[turn%len(sources)].GetLastVotes(ctx, new(wire.Empty))
	return answer.GetHandovers()
}

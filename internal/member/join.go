package member

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// join lets a handover that waits for this member go ahead, once it holds every blob and every block. The members
// that leave take their copies with them, so a few quick changes could otherwise leave a saved blob on no disk.
func (m *member) join(ctx context.Context) {
	var copiedFor *wire.Dealing
	for wait.For(ctx, 100*time.Millisecond) {
		advanced := m.replica.Advanced()
		ready, err := m.readyEntry()
		// The ledger asks again until all answer within seconds of each other, which reading every blob again would prevent.
		stillWhole := copiedFor != nil && copiedFor.Ceremony == ready.GetDealing().GetCeremony() && (m.config.JoinWithGaps || m.replication.check(ctx) == nil)
		if ready != nil && !stillWhole {
			err = m.copyEverything(ctx)
		}
		switch {
		case ctx.Err() != nil || errors.Is(err, errNotAwaited):
		case err != nil:
			m.log.Warn("getting ready for the handover", "error", err)
			wait.For(ctx, time.Second)
		case ready != nil:
			copiedFor = ready.GetDealing()
			_ = m.submitter.Post(ready).Wait(ctx) // the state shows whether it counted
		default:
			wait.On(ctx, advanced)
		}
	}
}

var errNotAwaited = errors.New("no handover waits for this member any more")

func (m *member) readyEntry() (*wire.Entry, error) {
	if m.replica.Membership().Reconfiguration == nil {
		return nil, nil
	}
	entry, err := replica.Get(m.replica, func(v *ledger.View) (*wire.Entry, error) { return v.ReadyEntry(m.key.Public()) })
	if entry != nil {
		entry.Generation = m.replica.Generation().ID()
	}
	return entry, err
}

// release lets the members that have left go, once this one holds the blobs of the tallies from just before their handover.
func (m *member) release(ctx context.Context) {
	m.membership.Release(ctx, m.blobs.TakeOver)
}

// mayJoinWithGaps allows only for blocks that every peer has been asked for. The one that leaves may have the only copy of the rest.
func mayJoinWithGaps(c *Config, blocks error) bool {
	return c.JoinWithGaps && !errors.Is(blocks, recovery.ErrBlocksUnread)
}

func adviceOnGaps(stays bool) string {
	if stays {
		return "or set join_with_gaps if blobs are lost for good; a removal then still needs every block, and every member to say that it lacks those blobs, so replace one that is gone"
	}
	return "or set join_with_gaps if they are lost for good"
}

// copyEverything returns once this member holds all that the ledger names now.
func (m *member) copyEverything(ctx context.Context) error {
	blobs, err := m.blobs.NewCopy()
	if err != nil {
		return err
	}
	for warned := time.Now(); ; wait.For(ctx, 250*time.Millisecond) {
		_, missing, err := blobs.Pass(ctx)
		stays := identity.MemberByKey(m.replica.Roster(), m.key.Public()) != nil
		switch blocks := m.replication.checkBlocks(); {
		case err != nil:
			return err
		case missing == 0 && blocks == nil:
			return nil
		// A member that is down may have the only copy. In a removal none comes in its place, so only its own word shows that nothing is dropped.
		case mayJoinWithGaps(m.config, blocks) && blobs.Exhausted() && (!stays || (blocks == nil && blobs.ExhaustedEverywhere())):
			m.log.Warn("joining with gaps, as join_with_gaps allows", "tallies", missing, "blocks", blocks)
			return nil
		case time.Since(warned) >= 5*time.Second:
			warned = time.Now()
			m.log.Warn("the handover waits until this member holds every blob and every block; start the members that have them, "+
				adviceOnGaps(stays), "tallies", missing, "blocks", blocks)
		}
		if ready, err := m.readyEntry(); ready == nil {
			return cmp.Or(err, errNotAwaited)
		}
		if missing > 0 {
			wait.For(ctx, 2*time.Second)
		}
	}
}

package recovery

import (
	"bytes"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A folder is intact if it has every vote that its member has cast at an undecided height of its generation. Only then may the member vote.
// A folder becomes intact in one of three ways, and never by the passing of time:
//
//   - Its operator says that the member has never voted: see [Found].
//   - A block holds a random number that the member drew on this folder: see [Recovery.Join].
//   - A generation begins whose plan has this process's ticket: see [Ticket].
//
// To consensus, a lost disk is then no worse than a crash. So no number of them can fork the ledger, but more than f stop it.

// intactKey holds the id of the generation in which the folder became intact. It counts only while the folder is the original.
const intactKey = "intact in"

// noGeneration is no generation's id. An empty value would be that of the first.
const noGeneration = "no generation"

// Found makes a new data folder that of a founder, which votes from the first block on.
func Found(dir string) error {
	db, err := OpenLedger(dir)
	if err != nil {
		return err
	}
	defer db.Wait()
	defer db.Close()
	height, _, err := db.Head()
	if err != nil {
		return err
	}
	if height > 0 {
		return errors.New(`this data folder holds a ledger, so the consortium has been founded; start the member with "tallyboard member run"`)
	}
	return markIntact(dir, db, nil)
}

// markIntact takes two writes. After a crash between them, the folder is as it was or intact.
func markIntact(dir string, db *statedb.DB, generation []byte) error {
	if err := db.Put(intactKey, generation); err != nil {
		return err
	}
	return original.Stamp(dir)
}

// Intact reports whether this member's folder is.
func (r *Recovery) Intact() bool { return r.intact.Load() }

func (r *Recovery) setIntact(intact bool) {
	if intact {
		r.Ticket.Nonces.forget()
	}
	r.intact.Store(intact)
	r.Replica.Abstain(!intact)
}

// inspectFolder finds out whether the folder is intact. It uses the ticket up first, so no vote is cast while that could serve again.
func (r *Recovery) inspectFolder() error {
	generation := r.Replica.Generation()
	if r.Ticket.isIn(generation.Plan()) {
		if err := r.Signer.ResetWitness(); err != nil {
			return err
		}
		if err := markIntact(r.Dir, r.Replica.DB, generation.ID()); err != nil {
			return err
		}
		r.Ticket.renew()
	}
	intactIn, err := r.Replica.DB.Value(intactKey)
	// Its signature must not go out even for a moment, so the witness is heard first.
	if err == nil && original.Is(r.Dir) && r.Signer.IsBehindWitness() {
		r.Log.Warn(goneBack, "because", "its witness knows of later votes, or is damaged")
		err = original.Unstamp(r.Dir)
	}
	r.setIntact(err == nil && original.Is(r.Dir) && bytes.Equal(intactIn, generation.ID()) && !r.isForked())
	return err
}

// Join returns once the folder is intact. That takes a block, and so a quorum of other members, for however long those are away.
//
// The member cast its forgotten votes before it drew the number, and so before the block that holds the number was decided.
// None of them can be at a later height.
func (r *Recovery) Join(ctx context.Context) error {
	for !r.Intact() {
		if r.isForked() {
			<-ctx.Done() // as it does once operators have signed a recovery
			return ctx.Err()
		}
		height, err := r.awaitNonce(ctx)
		if err != nil {
			return err
		}
		if height == 0 {
			continue
		}
		if err := r.joinAbove(height); err != nil {
			return err
		}
	}
	return nil
}

// awaitNonce catches up, and returns the height of a block that holds one of this member's nonces, or 0 if none does after a while.
// A new one goes out at once. A block that holds it will serve even if more disks are lost while this member catches up.
func (r *Recovery) awaitNonce(ctx context.Context) (uint64, error) {
	all, joining := errgroup.WithContext(ctx)
	seeking, stop := context.WithCancel(joining)
	defer stop()
	var earlier, latest uint64
	all.Go(func() error { return r.awaitHeight(joining, r.decided) })
	all.Go(func() error {
		earlier = r.findNonce(seeking)
		if earlier > 0 {
			stop()
		}
		return nil
	})
	all.Go(func() error {
		defer stop()
		if height, ordered := r.OrderNonce(seeking); ordered {
			latest = height
		}
		return nil
	})
	err := errors.Join(all.Wait(), ctx.Err())
	return max(earlier, latest), err
}

func (r *Recovery) joinAbove(height uint64) error {
	r.judging.Lock()
	defer r.judging.Unlock()
	if r.isForked() {
		return nil
	}
	if err := r.Signer.VoteAbove(height); err != nil {
		return err
	}
	if err := r.Signer.ResetWitness(); err != nil {
		return err
	}
	if err := markIntact(r.Dir, r.Replica.DB, r.Replica.Generation().ID()); err != nil {
		return err
	}
	r.Replica.Expect(height) // it may have signed a certificate for any block below, and not have run that yet
	r.setIntact(true)
	r.Log.Info("this member has joined the ledger", "height", height)
	return nil
}

func silence(silent bool) *wire.GossipMessage {
	return &wire.GossipMessage{Is: &wire.GossipMessage_Silent{Silent: silent}}
}

// PassTurns tells the peers not to wait for this member's proposals, until it has rebuilt or ctx ends.
// They hear it, so they would wait out each of its turns, and the block that it needs would come that much later.
func (r *Recovery) PassTurns(ctx context.Context) {
	for ok := true; ok && (r.Node() == nil || r.mustRebuild()); ok = wait.For(ctx, time.Second/2) {
		if !r.Intact() || r.mustRebuild() {
			r.Peers.Broadcast(silence(true))
		}
	}
	r.Peers.Broadcast(silence(false))
}

// KeepOriginal renews the folder's stamp until ctx ends. It is for a member that has joined.
func (r *Recovery) KeepOriginal(ctx context.Context) { original.Keep(ctx, r.Dir) }

// awaitHeight waits for as long as blocks come, until this member has caught up. For a height that it has been
// shown it waits in any case, since it can sign nothing before then.
func (r *Recovery) awaitHeight(ctx context.Context, decided uint64) error {
	for {
		advanced := r.Replica.Advanced()
		if r.Replica.Head().Height >= decided && r.Replica.Behind() <= fetchLag {
			return nil
		}
		select {
		case <-advanced:
		case <-time.After(rebuildPatience):
			if _, err := r.askPeers(ctx); err != nil {
				return nil
			}
			if wait.Closed(advanced) || r.fetchBlocks(ctx) {
				continue
			}
			if r.Replica.Head().Height >= r.proved() {
				return nil
			}
			// The one member that is ahead may itself have come from a snapshot, and lack the votes for the blocks before that.
			if err := r.restore(ctx, r.Replica.Generation(), r.proved(), 0); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

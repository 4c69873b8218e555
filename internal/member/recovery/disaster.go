package recovery

import (
	"bytes"
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/clock"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital that has lost its data folder cannot notice a fork by itself, so the ledger records where there may have been one.
// A quorum signed each block. So none can be lost if a member starts among more original folders than a quorum leaves out.
// Otherwise it notes a restore, and posts that note. The ledger records what f+1 notes reach, and no member takes another's word.
//
// Until its note is settled, a member tells it to hospitals itself, and a copy stays a copy, to its peers and to its own next start.
// So those that signed a lost block all note a restore as they come back, until the ledger has it. They are f+1 of any quorum that goes on,
// which is enough for the ledger, and meanwhile for a hospital. And an honest member notes one only among more than f copies and liars.

// restoreFile holds this member's note, until that is settled.
const restoreFile = "restore"

// restoreRound is how long a member whose note is not settled waits until it looks again.
const restoreRound = time.Second

// clockSlack is more than right clocks differ by, so a ledger that is further ahead was not put there by their votes.
const clockSlack = 2 * clock.Tolerance

type disaster struct {
	// These two do not change once the member has caught up.
	started   time.Time
	suspected bool // this start found too few members that had kept their memory

	mu     sync.Mutex
	copied bool              // the folder is not the original, and this start has not caught up, or has a note
	note   *wire.RestoreNote // or nil; it is replaced, and never changed
}

func (r *Recovery) recallRestore() {
	r.disaster.started, r.disaster.copied, r.disaster.note = time.Now(), r.Dir != "" && !original.Is(r.Dir), nil
	if data, err := os.ReadFile(r.path(restoreFile)); err == nil {
		r.disaster.note, _ = wire.Decode[wire.RestoreNote](data)
	}
}

// Copied reports whether this member's folder must not be taken for one that has kept its memory.
func (r *Recovery) Copied() bool {
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	return r.disaster.copied
}

func (r *Recovery) ownNote() *wire.RestoreNote {
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	return r.disaster.note
}

// LastRestore returns the last restore on the ledger, or this member's own note if that goes further.
func (r *Recovery) LastRestore(ctx context.Context) (*wire.Restore, error) {
	if err := r.CaughtUp(ctx); err != nil {
		return nil, err
	}
	note := r.ownNote() // first, since it goes once the ledger has it
	if err := r.Replica.AwaitReadIndex(ctx); err != nil {
		return nil, err
	}
	return replica.Get(r.Replica, func(v *ledger.View) (_ *wire.Restore, err error) {
		if r.isOvertaken(note) {
			note, err = presentOf(v)
		}
		if err != nil {
			return nil, err
		}
		return v.Restore(note)
	})
}

// tooFewOriginals reports whether the members that have kept their memory, by these answers, could all have missed a block.
func (r *Recovery) tooFewOriginals(answers []*wire.LastVotes) bool {
	members, originals := len(r.roster().Members), 0
	for _, answer := range append([]*wire.LastVotes{{Copied: r.Copied(), Height: r.startHeight}}, answers...) {
		if !answer.Copied && !r.missedFounding(answer.Height) {
			originals++
		}
	}
	return originals <= members-identity.Quorum(members)
}

// missedFounding reports whether a folder with so many blocks has none, though a quorum has stored the first.
// Its stamp then stands for no memory, since a member that has lost its disk among others like it takes itself for a founder too.
func (r *Recovery) missedFounding(height uint64) bool {
	return height == 0 && max(r.decided, r.startHeight) > fetchLag
}

// suspectRestore takes the answers of enough peers to make a quorum with this member.
// A founder stamps its folder before it votes, or a kill of all just after the first block would pass for a restore.
func (r *Recovery) suspectRestore(answers []*wire.LastVotes) error {
	if max(r.decided, r.startHeight) == 0 { // the consortium is being founded
		return r.becomeOriginal()
	}
	d := &r.disaster
	d.suspected = r.tooFewOriginals(answers)
	if d.suspected {
		r.Signer.Restored()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.copied || r.Dir == "" || !r.missedFounding(r.startHeight) {
		return nil
	}
	d.copied = true
	return original.Unstamp(r.Dir) // before it fetches blocks, which a next start would take for its own
}

// suspectAgain is for a member that has rebuilt its folder, and not voted yet, so it is as safe as a later start. If the ledger
// has gone on meanwhile, a note would name challenges that were admitted since, and a liar's note could make that count.
func (r *Recovery) suspectAgain(ctx context.Context) error {
	if !r.disaster.suspected || r.Replica.Head().Height <= r.decided {
		return nil
	}
	answers, err := r.ask(ctx, r.sources(), true)
	if err != nil {
		return err
	}
	r.Signer.Spend(r.proved())
	r.disaster.suspected = r.tooFewOriginals(answers)
	return nil
}

// noteRestore is for a member that has caught up. After a crash the folder is still a copy, with the note or without.
func (r *Recovery) noteRestore() error {
	d, kept := &r.disaster, r.ownNote()
	if !d.suspected && kept == nil {
		return r.becomeOriginal()
	}
	now, err := replica.Get(r.Replica, presentOf)
	// A note from an earlier start stands, unless it cannot be of this history, whose rules would refuse it.
	if err != nil || (!d.suspected && kept.Height <= now.Height && kept.Challenges <= now.Challenges) {
		return err
	}
	r.Log.Warn("most members have started on copies of their data folders, or on empty ones, so the ledger may have forked; "+
		"hospitals that cannot tell will not report on its present challenges", "height", now.Height)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.note = now
	return durable.WriteFile(r.path(restoreFile), wire.Encode(now), 0o600)
}

func presentOf(v *ledger.View) (*wire.RestoreNote, error) {
	directory, err := v.Directory()
	return &wire.RestoreNote{Height: v.At().Height, Challenges: uint32(len(directory.GetChallenges()))}, err
}

// isOvertaken reports whether the block after a note of this start was decided before this start. A newer backup has then come late,
// and the ledger goes on from that. A block has the time of the votes for the one before it. The start is dated by the members'
// agreed time, since with a clock that was ahead every note would be overtaken by its own block.
func (r *Recovery) isOvertaken(note *wire.RestoreNote) bool {
	if note == nil || !r.disaster.suspected {
		return false
	}
	next, afterNext, head := r.timeOf(note.Height+1), r.timeOf(note.Height+2), r.Replica.Head()
	if next == 0 || afterNext == 0 {
		return false
	}
	// Clocks that are behind the ledger date nothing. But their votes take its time on by only a millisecond a block, so more is from a backup.
	if head.TimeMs > r.Replica.Latest().Add(clockSlack).UnixMilli() && head.TimeMs-next > int64(head.Height-note.Height-1) {
		return true
	}
	return afterNext < r.Replica.Now().Add(-time.Since(r.disaster.started)).UnixMilli()
}

// timeOf returns the time of a block, or 0 if this member does not hold it.
func (r *Recovery) timeOf(height uint64) int64 {
	blocks, _ := r.Replica.Blocks(height, height)
	if len(blocks) == 0 {
		return 0
	}
	block, _ := wire.Decode[wire.Block](blocks[0])
	return block.GetTimeMs()
}

// becomeOriginal stamps the folder, and drops any note.
func (r *Recovery) becomeOriginal() error {
	if r.Dir != "" && !original.Is(r.Dir) {
		if err := original.Stamp(r.Dir); err != nil {
			return err
		}
	}
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	noted := r.disaster.note != nil
	r.disaster.copied, r.disaster.note = false, nil
	if noted {
		_ = os.Remove(r.path(restoreFile)) // a note that stays, or that a crash brings back, is only settled again
	}
	return nil
}

// KeepOriginal renews the folder's stamp, once it has one, until ctx ends. It is for a member that has caught up.
func (r *Recovery) KeepOriginal(ctx context.Context) {
	for r.Copied() {
		if !wait.For(ctx, restoreRound) {
			return
		}
	}
	original.Keep(ctx, r.Dir)
}

// SettleRestore sees this member's note onto the ledger, if it has one. It is for a member that has caught up.
func (r *Recovery) SettleRestore(ctx context.Context) {
	if r.ownNote() == nil {
		return
	}
	var watchers sync.WaitGroup
	defer watchers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, source := range r.sources() {
		watchers.Go(func() { r.awaitLateFolder(ctx, source) })
	}
	for note := r.ownNote(); note != nil && wait.For(ctx, restoreRound); note = r.ownNote() {
		settled, err := r.settle(ctx, note)
		if settled && err == nil {
			err = r.becomeOriginal()
		}
		if err != nil && ctx.Err() == nil {
			r.Fail(err)
		}
	}
}

// awaitLateFolder goes by a peer's newest block as soon as that peer answers. Consensus would bring a newer folder's blocks one by one,
// and the work that they hold could make a quorum decide another block before it had the last of them.
func (r *Recovery) awaitLateFolder(ctx context.Context, source mesh.Source) {
	if _, err := r.lastVotesFrom(ctx, source); err == nil {
		r.Signer.Spend(r.proved())
		r.Replica.Expect(r.proved())
	}
}

// settle reports whether the last restore reaches the note, or the ledger holds the note and enough folders of this history are original.
// The second is for a member that is alone with its note, or was the last to catch up. It goes by the certified state, which
// every member that starts later will see.
func (r *Recovery) settle(ctx context.Context, note *wire.RestoreNote) (settled bool, _ error) {
	var held bool
	err := r.Replica.ReadCertified(func(v *ledger.View, _ *replica.Reading) error {
		record, err := v.Restores()
		settled, held = ledger.HoldsNote(record, r.Replica.Self(), note)
		return err
	})
	if err == nil && r.isOvertaken(note) {
		return false, r.noteRestore()
	}
	if settled || err != nil {
		return settled, err
	}
	sources := r.sources()
	answers, err := r.ask(ctx, sources, true)
	if err != nil {
		return false, err
	}
	if held {
		_ = r.Replica.Reach(ctx, r.proved()) // or a peer that is a block ahead would not count
		return !r.tooFewOriginals(slices.DeleteFunc(answers, r.isOfOtherHistory)), nil
	}
	// An entry makes a block. While the ledger is quiet, a survivor that has not answered could still bring back all that was lost.
	harmless := !r.tooFewOriginals(answers) || len(answers) == len(sources) || r.Replica.Head().Height > note.Height
	if harmless && r.Replica.Reach(ctx, r.proved()) == nil {
		// It expires, so that liars cannot keep it for the history after another restore.
		expires := max(r.Replica.Now().UnixMilli(), r.Replica.Head().TimeMs) + ledger.RequestLifeMs
		_ = r.Post(ctx, &wire.Entry{ExpiresMs: expires, Step: &wire.Entry_NoteRestore{NoteRestore: note}}) // the state shows whether it counted
	}
	return false, nil
}

// isOfOtherHistory reports whether a peer's newest block is one that this member does not hold. A survivor of the lost history
// is on its original folder too, but that is no sign that nothing was lost.
func (r *Recovery) isOfOtherHistory(answer *wire.LastVotes) bool {
	own, _ := consensus.DecisionAt(r.Replica.DB, answer.Height) // after an error, the next round looks again
	return answer.Last != nil && !bytes.Equal(answer.Last.Block, own.GetBlock())
}

package recovery

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital that has lost its data folder cannot notice a fork by itself, so members remember for it where there may have been one.
// A quorum signed each block. So none can be lost if those who start again include more members on their original folders than a
// quorum leaves out. Otherwise each of them notes a restore, and members that start later take it from them.
//
// That takes the word of f+1, and one of those may be late. So a member that has heard of a restore from fewer is unsure, and asks on, for
// as long as the peers that it has not heard could make up the number. It serves the ledger meanwhile, but answers no hospital's question
// about restores, and a copy stays a copy, to its peers and to its own next start. While honest members agree, up to f that lie or are dead leave nobody unsure.
// A member that is sure asks now and then too, since it may have run on, cut off, while the others were restored.

// restoreFile holds the last restore. One that is lost or damaged comes back from the peers.
const restoreFile = "restore"

const (
	// restoreRound is how long a member at first waits for its peers' answers, and how long an unsure one waits until it asks again.
	restoreRound = 2 * time.Second
	// restoreRecheck is the longest that one which is sure waits until it asks again.
	restoreRecheck = time.Minute
)

// ErrUnsure is a member's answer to a hospital that asks for the last restore, until it can tell.
var ErrUnsure = errors.New("this member cannot tell whether there has been a restore until more of its peers answer; ask another")

type disaster struct {
	mu        sync.Mutex
	copied    bool          // the folder is not the original, and this start has not caught up, or is unsure
	suspected bool          // too few members are known to have kept their memory, and no restore has been noted for that yet
	unsure    bool          // the peers that it has not heard could show a restore that it lacks
	since     uint64        // the height that the ledger had at this start
	last      *wire.Restore // is replaced, and never changed
	unsaved   bool
	told      map[uint32]*wire.LastVotes // with the highest restore that each peer has told of in this start, until this member is sure
}

func (r *Recovery) recallRestore() {
	r.disaster.copied, r.disaster.last = r.Dir != "" && !original.Is(r.Dir), new(wire.Restore)
	r.disaster.told = map[uint32]*wire.LastVotes{}
	data, _ := os.ReadFile(r.path(restoreFile))
	if kept, err := wire.Decode[wire.Restore](data); err == nil {
		r.disaster.last = kept
	}
}

// Restore returns the last restore, and whether this member may itself have forgotten blocks.
func (r *Recovery) Restore() (_ *wire.Restore, copied bool) {
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	return r.disaster.last, r.disaster.copied
}

// SureRestore returns the last restore, or an error until this member has caught up and can tell.
func (r *Recovery) SureRestore(ctx context.Context) (*wire.Restore, error) {
	if err := r.CaughtUp(ctx); err != nil {
		return nil, err
	}
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	if r.disaster.unsure {
		return nil, ErrUnsure
	}
	return r.disaster.last, nil
}

// tooFewOriginals reports whether the members that have kept their memory, by these answers, could all have missed a block.
func (r *Recovery) tooFewOriginals(answers []*wire.LastVotes) bool {
	_, copied := r.Restore()
	members, originals := len(r.roster().Members), 0
	for _, answer := range append([]*wire.LastVotes{{Copied: copied, Height: r.startHeight}}, answers...) {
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
	d, tooFew := &r.disaster, r.tooFewOriginals(answers)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.since = max(r.decided, r.startHeight)
	if d.since == 0 { // the consortium is being founded
		return r.keepRestore()
	}
	if !d.copied && r.Dir != "" && r.missedFounding(r.startHeight) { // before it fetches blocks, which a next start would take for its own
		d.copied = true
		if err := original.Unstamp(r.Dir); err != nil {
			return err
		}
	}
	d.suspected = tooFew
	d.hear(answers, len(r.sources())-len(answers), r.Replica.Faulty())
	return nil
}

// hear takes what f+1 peers say of restores, and judges whether the unheard ones could add to that. It needs mu.
func (d *disaster) hear(answers []*wire.LastVotes, unheard, faulty int) {
	d.raise(assuredRestore(answers, faulty))

	var tellers, deniers int
	for _, answer := range append([]*wire.LastVotes{{Copied: d.copied}}, answers...) {
		if d.lacks(answer.Restore) {
			tellers++
		} else if !answer.Copied {
			deniers++
		}
	}
	d.unsure = !d.suspected && tellers > 0 && unheard > 0 && tellers+unheard > faulty
	// So many have lost their memory that all who deny it could be liars. To wait would not help, and a restore is the safe guess.
	d.suspected = d.suspected || (!d.unsure && tellers > 0 && deniers <= faulty)
}

// highestTold returns a peer's answer with the highest restore that it has told of. One that then loses its disk takes nothing back.
func (d *disaster) highestTold(peer uint32, answer *wire.LastVotes) *wire.LastVotes {
	d.mu.Lock()
	defer d.mu.Unlock()
	highest := d.told[peer].GetRestore()
	if answer.Restore.GetHeight() >= highest.GetHeight() {
		highest = answer.Restore
	}
	d.told[peer] = &wire.LastVotes{Copied: answer.Copied, Restore: highest}
	return d.told[peer]
}

// witnesses returns the answers of the peers that have told of a restore which this member lacks. They may not answer again.
func (d *disaster) witnesses() map[uint32]*wire.LastVotes {
	d.mu.Lock()
	defer d.mu.Unlock()
	answers := maps.Clone(d.told)
	maps.DeleteFunc(answers, func(_ uint32, answer *wire.LastVotes) bool { return !d.lacks(answer.Restore) })
	return answers
}

// lacks needs mu. Each member notes a restore at the height at which it caught up, so a greater height alone tells of no other.
// One that began later does.
func (d *disaster) lacks(told *wire.Restore) bool {
	return !link.Covers(d.last, told) || told.GetSince() > d.last.Height
}

func assuredRestore(answers []*wire.LastVotes, faulty int) *wire.Restore {
	var restores []*wire.Restore
	for _, answer := range answers {
		restores = append(restores, answer.Restore)
	}
	return link.AssuredRestore(restores, faulty)
}

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// raise needs mu.
func (d *disaster) raise(to *wire.Restore) {
	challenges := union(to.Challenges, d.last.Challenges)
	if to.Height > d.last.Height || to.Since > d.last.Since || len(challenges) > len(d.last.Challenges) {
		d.last, d.unsaved = &wire.Restore{Height: max(to.Height, d.last.Height), Since: max(to.Since, d.last.Since), Challenges: challenges}, true
	}
}

// noteRestore is for a member that has caught up. The stamp goes last, so after a crash the folder is still a copy.
func (r *Recovery) noteRestore(ctx context.Context) error {
	d, noted := &r.disaster, r.notedMeanwhile(ctx)
	d.mu.Lock()
	defer d.mu.Unlock()
	if noted != nil {
		d.raise(noted)
		d.suspected = false
	}
	return r.keepRestore()
}

// notedMeanwhile returns the restore that this member suspects, if f+1 peers have noted it alike while it caught up, or else nil.
// A note of its own, long after theirs, could name later challenges. With f members dead, nobody could tell that from a second restore.
func (r *Recovery) notedMeanwhile(ctx context.Context) *wire.Restore {
	d := &r.disaster
	d.mu.Lock()
	suspected, since := d.suspected, d.since
	d.mu.Unlock()
	if !suspected {
		return nil
	}
	answers, faulty := slices.Collect(maps.Values(r.askOfRestores(ctx, restoreRound))), r.Replica.Faulty()
	assured, alike := assuredRestore(answers, faulty), 0
	for _, answer := range answers {
		if !answer.Copied && answer.Restore.GetHeight() >= since && link.Covers(assured, answer.Restore) {
			alike++
		}
	}
	if alike <= faulty {
		return nil
	}
	return assured
}

// keepRestore needs the disaster's mu.
func (r *Recovery) keepRestore() error {
	d := &r.disaster
	if d.suspected {
		err := r.Replica.Read(func(v *ledger.View) error {
			directory, err := v.Directory()
			d.raise(&wire.Restore{Height: v.At().Height, Since: d.since, Challenges: directory.GetChallenges()})
			return err
		})
		if err != nil {
			return err
		}
		r.Log.Warn("most members have started on copies of their data folders, or on empty ones, so the ledger may have forked; "+
			"hospitals that cannot tell will not report on its present challenges", "height", d.last.Height)
	}
	if d.unsaved {
		if err := durable.WriteFile(r.path(restoreFile), wire.Encode(d.last), 0o600); err != nil {
			return err
		}
	}
	d.suspected, d.unsaved = false, false
	if d.unsure {
		return nil
	}
	d.copied = false
	if r.Dir == "" || original.Is(r.Dir) {
		return nil
	}
	return original.Stamp(r.Dir)
}

// KeepOriginal renews the folder's stamp, once it has one, until ctx ends. It is for a member that has caught up.
func (r *Recovery) KeepOriginal(ctx context.Context) {
	for _, copied := r.Restore(); copied; _, copied = r.Restore() {
		if !wait.For(ctx, restoreRound) {
			return
		}
	}
	original.Keep(ctx, r.Dir)
}

// SettleRestore asks the peers until this member is sure of the last restore, and from then on takes what f+1 of them say, until ctx ends.
// It is for a member that has caught up.
func (r *Recovery) SettleRestore(ctx context.Context) {
	var (
		heard = r.disaster.witnesses() // and then each peer's latest answer, since they may never all be in reach at once
		err   error
	)
	for round := 0; err == nil && r.isUnsure(); round++ {
		if round == 1 {
			r.Log.Warn("some members tell of a restore from copies, and too few to be believed; this one answers no hospital about that until more are up")
		}
		if round > 0 && !wait.For(ctx, restoreRound) {
			return
		}
		for peer, answer := range r.askOfRestores(ctx, min(restoreRound*time.Duration(round+1), partTimeout)) {
			heard[peer] = r.disaster.highestTold(peer, answer)
		}
		err = r.judgeRestores(heard)
	}
	r.disaster.mu.Lock()
	clear(r.disaster.told) // a liar's can be large
	r.disaster.mu.Unlock()
	for round := 0; err == nil && wait.For(ctx, wait.Backoff(round, restoreRound, restoreRecheck)); round++ {
		err = r.takeRestore(assuredRestore(slices.Collect(maps.Values(r.askOfRestores(ctx, partTimeout))), r.Replica.Faulty()))
	}
	if err != nil {
		r.Fail(err)
	}
}

func (r *Recovery) isUnsure() bool {
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	return r.disaster.unsure
}

// askOfRestores returns what each peer says that answers in time.
func (r *Recovery) askOfRestores(ctx context.Context, patience time.Duration) map[uint32]*wire.LastVotes {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var (
		answers = map[uint32]*wire.LastVotes{}
		mu      sync.Mutex
		calls   sync.WaitGroup
	)
	for _, source := range r.sources() {
		calls.Go(func() {
			if answer, err := source.GetLastVotes(ctx, new(wire.Empty)); err == nil && !answer.Stranger {
				mu.Lock()
				defer mu.Unlock()
				answers[source.ID] = &wire.LastVotes{Copied: answer.Copied, Restore: answer.Restore}
			}
		})
	}
	calls.Wait()
	return answers
}

// judgeRestores is for a member that is unsure. Only the answers of those who are still members count.
func (r *Recovery) judgeRestores(heard map[uint32]*wire.LastVotes) error {
	var (
		sources = r.sources()
		answers []*wire.LastVotes
	)
	for _, source := range sources {
		if heard[source.ID] != nil {
			answers = append(answers, heard[source.ID])
		}
	}
	if len(answers)+1 < identity.Quorum(len(r.roster().Members)) {
		return nil
	}
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	r.disaster.hear(answers, len(sources)-len(answers), r.Replica.Faulty())
	return r.keepRestore()
}

// takeRestore is for a member that is sure, and stays so: or one liar could stop its answers whenever a peer was away.
func (r *Recovery) takeRestore(assured *wire.Restore) error {
	r.disaster.mu.Lock()
	defer r.disaster.mu.Unlock()
	r.disaster.raise(assured)
	if !r.disaster.unsaved {
		return nil
	}
	return r.keepRestore()
}

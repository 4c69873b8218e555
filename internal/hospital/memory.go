package hospital

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital notices a fork by what its data folder has seen. One whose folder is empty, or a copy, may have reported on scores that
// it knows nothing of. So it asks the members whether they have been restored since the folder last saw the ledger, and if so,
// retires the challenges on which something may have been forgotten. While the members have not, it just starts again.

// memory is how far the data folder can be relied on to show a fork. All but checked is set before any goroutine starts.
type memory struct {
	height     uint64 // that the folder had seen at this start
	ownsFolder bool   // this is the node, and not a command beside it
	checked    atomic.Bool
}

// recall is for a client that has read the folder, and nothing else yet.
func (s *site) recall() {
	reliable := original.Is(s.data) && exists(s.keptSeen)
	if reliable && s.reportedSinceKept() { // a copy's times of change say nothing, and its last report may be of a history that it has left
		var seen link.Seen
		seen, reliable = seenAtLastReport(s.data)
		s.client.Remember(seen)
	}
	s.memory.height = s.client.Height()
	s.memory.checked.Store(reliable)
}

// reportedSinceKept reports whether a report is newer than the file of what was seen, as it can be if the node was killed.
func (s *site) reportedSinceKept() bool {
	seen, noSeen := os.Stat(s.keptSeen)
	reports, noReports := os.Stat(filepath.Join(s.data, auditLogFile))
	return noSeen == nil && noReports == nil && reports.ModTime().After(seen.ModTime())
}

// keepSeen brings that file up to date. If nothing new was seen, only its time changes, and a loss of power may undo that.
func (s *site) keepSeen() error {
	began := time.Now()
	if err := s.client.SyncSeen(s.keptSeen); err != nil || !s.reportedSinceKept() {
		return err
	}
	return os.Chtimes(s.keptSeen, began, began)
}

// checkMemory must succeed before anything is enrolled or reported on. The stamp goes last, so after a crash it is done again.
func (s *site) checkMemory(ctx context.Context, record *wire.Hospital, listed []listing) error {
	if s.memory.checked.Load() {
		return nil
	}
	restore, err := s.lastRestore(ctx)
	if err != nil {
		return fmt.Errorf("asking whether the members have been restored from copies: %w", err)
	}
	if err := s.retireAfterRestore(restore, record, listed); err != nil {
		return err
	}
	if s.memory.ownsFolder && !original.Is(s.data) {
		if err := original.Stamp(s.data); err != nil {
			return err
		}
	}
	s.memory.checked.Store(true)
	return nil
}

const (
	// restoreGrace is how long the other members are waited for, once the answers show a restore.
	restoreGrace = 2 * time.Second
	restoreRetry = 500 * time.Millisecond
)

// lastRestore returns the last restore, which f liars can neither make up nor widen. It is empty if there has been none.
// An honest member can have missed a restore, so only a quorum rules one out. A liar answers fast, so the slower members are waited for too.
func (s *site) lastRestore(ctx context.Context) (*wire.Restore, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	type outcome struct {
		restore *wire.Restore
		err     error
	}
	outcomes := make(chan outcome, len(s.members))
	for _, m := range s.members {
		go func() {
			restore, err := m.hospital.GetRestore(ctx, new(wire.Empty))
			for err != nil && wait.For(ctx, restoreRetry) { // it may be starting
				restore, err = m.hospital.GetRestore(ctx, new(wire.Empty))
			}
			outcomes <- outcome{restore, err}
		}()
	}
	var (
		answers []*wire.Restore
		none    int
		reason  error
		faulty  = s.faulty()
	)
	shown := func() bool { return len(answers)-none > faulty && s.rulesOutLaterRestore(answers) }
	for range s.members {
		o := <-outcomes
		if o.err != nil {
			reason = o.err
			continue
		}
		answers = append(answers, o.restore)
		if o.restore.Height == 0 {
			none++
		}
		if none == identity.Quorum(len(s.members)) {
			return new(wire.Restore), nil
		}
		if shown() {
			defer time.AfterFunc(restoreGrace, cancel).Stop()
		}
	}
	if !shown() {
		return nil, fmt.Errorf("%d of %d members answered, of whom %d knew of a restore, and too few agree, so more must answer: %w", len(answers), len(s.members), len(answers)-none, reason)
	}
	return link.AssuredRestore(answers, faulty), nil
}

// rulesOutLaterRestore reports whether 2f+1 answers would retire no more than the restore that f+1 show, or nobody is left to ask.
// Fewer could be f liars and f members that have missed a second restore.
func (s *site) rulesOutLaterRestore(answers []*wire.Restore) bool {
	assured, covered := link.AssuredRestore(answers, s.faulty()), 0
	for _, answer := range answers {
		if s.hasSeenBeyond(answer) || (!s.hasSeenBeyond(assured) && link.Covers(assured, answer)) {
			covered++
		}
	}
	return covered > 2*s.faulty() || len(answers) == len(s.members)
}

func (s *site) hasSeenBeyond(restore *wire.Restore) bool {
	return restore.Height == 0 || restore.Height < s.memory.height
}

// retireAfterRestore retires each challenge on which a restore may have forgotten something, unless the folder has seen beyond it. Those
// are the restore's own, and any listed one that the hospital has not joined since, which may have been forgotten, or admitted again.
// One with exact counts has no budget, but its cohorts are forgotten too.
func (s *site) retireAfterRestore(restore *wire.Restore, record *wire.Hospital, listed []listing) (err error) {
	if s.hasSeenBeyond(restore) {
		return nil
	}
	doubted := restore.Challenges
	for _, l := range listed {
		if !slices.ContainsFunc(record.Duties, func(duty *wire.Duty) bool { return ledger.ChallengeOf(duty.Panel) == l.challenge }) {
			doubted = append(doubted, l.challenge)
		}
	}
	for _, name := range doubted {
		err = errors.Join(err, s.note(nil, forkedFolder, name), s.note(nil, retiredFolder, name))
	}
	return err
}

// keepOriginal renews the folder's stamp, once the hospital has a seat and so has checked its memory.
func (h *hospital) keepOriginal(ctx context.Context) {
	if h.awaitEnrolment(ctx) {
		original.Keep(ctx, h.data)
	}
}

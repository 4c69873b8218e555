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
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital notices a fork by what its data folder has seen. One whose folder is empty, or a copy, may have reported on scores that
// it knows nothing of. So it asks the members whether they have been restored since the folder last saw the ledger, and if so,
// retires the challenges that the ledger then had. While the members have not, it just starts again.

// memory is how far the data folder can be relied on to show a fork. All but checked is set before any goroutine starts.
type memory struct {
	height     uint64 // that the folder had seen at this start
	ownsFolder bool   // this is the node, and not a command beside it
	checked    atomic.Bool
}

// recall is for a client that has read the folder, and nothing else yet.
func (s *site) recall() {
	s.memory.height = s.client.Height()
	s.memory.checked.Store(original.Is(s.data) && exists(s.keptSeen) && !s.reportedSinceKept())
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
func (s *site) checkMemory(ctx context.Context, listed []listing) error {
	if s.memory.checked.Load() {
		return nil
	}
	restores, err := s.lastRestore(ctx)
	if err != nil {
		return fmt.Errorf("asking whether the members have been restored from copies: %w", err)
	}
	if err := s.retireAfterRestore(ctx, restores, listed); err != nil {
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

// lastRestore returns the answers of f+1 members who agree on whether there has been one.
func (s *site) lastRestore(ctx context.Context) ([]*wire.Restore, error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	happened := func(restore *wire.Restore) string { return fmt.Sprint(restore.Height > 0) }
	return link.Gather(ctx, s.members, s.faulty()+1, happened, func(ctx context.Context, m *member) (*wire.Restore, error) {
		return m.hospital.GetRestore(ctx, new(wire.Empty))
	})
}

// retireAfterRestore retires the challenges of a restore that the folder has not seen beyond, and any listed one that the ledger
// lacks, which it may have forgotten. It leaves those with exact counts and no training set, whose records need no protection by the operator's own word.
func (s *site) retireAfterRestore(ctx context.Context, restores []*wire.Restore, listed []listing) error {
	restores = slices.DeleteFunc(restores, func(r *wire.Restore) bool { return r.Height == 0 || r.Height < s.memory.height })
	if len(restores) == 0 {
		return nil
	}
	view, err := s.read(ctx, &wire.Query{About: &wire.Query_Consortium{Consortium: new(wire.Empty)}})
	if err != nil {
		return err
	}
	directory, err := view.Directory()
	if err != nil {
		return err
	}
	suspect := map[string]bool{}
	for _, name := range directory.GetChallenges() {
		if !slices.ContainsFunc(restores, func(r *wire.Restore) bool { return slices.Contains(r.Challenges, name) }) {
			continue
		}
		view, err := s.read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: name}})
		if err != nil {
			return err
		}
		challenge, err := view.Challenge(name)
		if err != nil {
			return err
		}
		suspect[name] = challenge.Spec.Noise != nil
	}
	for _, l := range listed {
		_, isOld := suspect[l.challenge]
		isUnknown := !slices.Contains(directory.GetChallenges(), l.challenge)
		if (!l.isScored() && (isOld || isUnknown)) || (isUnknown && !l.limits.AllowExactCounts) {
			suspect[l.challenge] = true
		}
	}
	for name, retire := range suspect {
		if retire {
			err = errors.Join(err, s.note(nil, forkedFolder, name), s.note(nil, retiredFolder, name))
		}
	}
	return err
}

// keepOriginal renews the folder's stamp, once the hospital has a seat and so has checked its memory.
func (h *hospital) keepOriginal(ctx context.Context) {
	if h.awaitEnrolment(ctx) {
		original.Keep(ctx, h.data)
	}
}

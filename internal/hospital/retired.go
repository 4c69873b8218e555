package hospital

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// A ledger that has forked has forgotten some of what was spent on the records of its challenges. The operator says so with
// report = false. That must not lapse if the line is forgotten or lost, so the data folder remembers it too, in empty files.

const (
	servedFolder  = "served"  // names each challenge that the node has been ready to report on
	retiredFolder = "retired" // names each that it reports on no more, unless the settings say report = true
	forkedFile    = "forked"  // f+1 members have refused the history that the hospital had seen
)

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// note makes an empty file in the data folder, and returns once it is synced.
func (s *site) note(names ...string) error {
	path := filepath.Join(s.data, filepath.Join(names...))
	if exists(path) {
		return nil
	}
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, nil, 0o600)
}

// retireAfterFork retires every challenge that was served, if the operator has since chosen the new history by
// deleting what the hospital had seen. Call it before that is written again. After a crash, the next call finishes.
func (s *site) retireAfterFork() error {
	if !exists(filepath.Join(s.data, forkedFile)) || exists(s.keptSeen) {
		return nil
	}
	served, err := os.ReadDir(filepath.Join(s.data, servedFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, challenge := range served {
		if err := s.note(retiredFolder, challenge.Name()); err != nil {
			return err
		}
	}
	return os.Remove(filepath.Join(s.data, forkedFile))
}

func (s *site) isRetired(l listing) bool {
	return l.retired || (!l.revived && exists(filepath.Join(s.data, retiredFolder, l.challenge)))
}

// noteStanding keeps what a later start must know of a set, whatever its settings then say.
func (s *site) noteStanding(st *standing) error {
	switch {
	case st.retired:
		return s.note(retiredFolder, st.challenge)
	case st.problem == nil:
		return s.note(servedFolder, st.challenge)
	}
	return nil
}

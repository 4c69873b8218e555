package hospital

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A ledger that has forked has forgotten some of what was spent on the records of its challenges, and perhaps whole challenges.
// The operator says so with report = false. That must not lapse if the line is forgotten or lost, so the data folder remembers too.

const (
	servedFolder  = "served"  // has a file for each panel that the node has been ready to report on: its commitment, and then its terms
	retiredFolder = "retired" // names each challenge that it reports on no more, unless the settings say report = true
	forkedFolder  = "forked"  // names each that a fork retired, until the settings are seen without report = true, which may be from before
)

// leftBehind is in the note of a retired challenge if the operator chose a new history after it was served. Other notes are empty.
const leftBehind = "left behind after a fork\n"

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// note makes a file in the data folder, unless it is there, and returns once it is synced.
func (s *site) note(content []byte, names ...string) error {
	if exists(filepath.Join(s.data, filepath.Join(names...))) {
		return nil
	}
	return s.write(content, names...)
}

// write replaces a file in the data folder. A crash leaves the old one or the new one.
func (s *site) write(content []byte, names ...string) error {
	path := filepath.Join(s.data, filepath.Join(names...))
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, content, 0o600)
}

func (s *site) servedChallenges() ([]os.DirEntry, error) {
	served, err := os.ReadDir(filepath.Join(s.data, servedFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return served, err
}

// servedOn returns the commitment and the terms of the records that were served on a panel, or nils.
func (s *site) servedOn(panel string) (commitment []byte, _ *wire.ChallengeSpec, _ error) {
	path := filepath.Join(s.data, servedFolder, panel)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	spec, err := wire.Decode[wire.ChallengeSpec](content[min(wire.HashSize, len(content)):])
	if err != nil || ledger.CheckSpec(spec) != nil {
		return nil, nil, fmt.Errorf("%s is damaged; restore it from a backup", path)
	}
	return content[:wire.HashSize], spec, nil
}

// retireAfterFork retires every challenge that was served, if the operator has since chosen a new history by deleting what the
// hospital had seen. It need not have met the fork itself. After a crash, the next call finishes.
func (s *site) retireAfterFork() error {
	if exists(s.keptSeen) {
		return nil
	}
	served, err := s.servedChallenges()
	for _, challenge := range served {
		err = errors.Join(err, s.note(nil, forkedFolder, challenge.Name()), s.write([]byte(leftBehind), retiredFolder, challenge.Name()))
	}
	if err != nil || len(served) == 0 {
		return err
	}
	return durable.WriteFile(s.keptSeen, fmt.Appendln(nil, link.Seen{History: []byte{0}}), 0o600) // nothing yet, so that this is done once
}

func (s *site) wasLeftBehind(challenge string) bool {
	note, _ := os.ReadFile(filepath.Join(s.data, retiredFolder, challenge)) // without it, the operator is only told once more
	return string(note) == leftBehind
}

// isRetired also notes that the settings have been without report = true, so that the line counts if it is written now.
func (s *site) isRetired(l listing, all []listing) bool {
	forked := filepath.Join(s.data, forkedFolder, l.challenge)
	if !slices.ContainsFunc(all, func(other listing) bool { return other.challenge == l.challenge && other.revived }) {
		_ = os.Remove(forked) // if it stays, so does the challenge's retirement
	}
	return l.retired || exists(forked) || (!l.revived && exists(filepath.Join(s.data, retiredFolder, l.challenge)))
}

// noteStanding keeps what a later start must know of a set, whatever its settings or the ledger then say.
func (s *site) noteStanding(st *standing) error {
	switch {
	case st.retired:
		return s.note(nil, retiredFolder, st.challenge)
	case st.problem != nil || !st.open || exists(filepath.Join(s.data, servedFolder, st.panel)):
		return nil
	}
	// What it has seen goes first, or a restart would take the lack of it for the operator's choice.
	if err := s.client.SyncSeen(s.keptSeen); err != nil {
		return err
	}
	return s.note(slices.Concat(st.set.commitment, wire.Encode(st.set.spec)), servedFolder, st.panel)
}

// checkServed refuses a new set unless all those that were ever served are listed, to be checked against it.
func (s *site) checkServed(st *standing, all []*standing) error {
	served, err := s.servedChallenges()
	if err != nil {
		return err
	}
	for _, challenge := range served {
		for _, panel := range []string{ledger.TestPanel(challenge.Name()), ledger.FinalPanel(challenge.Name()), ledger.TrainingPanel(challenge.Name())} {
			commitment, _, err := s.servedOn(panel)
			if err != nil {
				return err
			}
			isListed := func(other *standing) bool {
				return other.panel == panel && other.set != nil && bytes.Equal(other.set.commitment, commitment)
			}
			if commitment != nil && !slices.ContainsFunc(all, isListed) {
				return fmt.Errorf("cannot check that %s shares no record with those that served %s before the ledger forked; list exactly those, with report = false, "+
					"or if they are gone for good and none is used again, delete %s", st.path, panel, filepath.Join(s.data, servedFolder, panel))
			}
		}
	}
	return nil
}

package history

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A ledger that has forked has forgotten some of what was spent on the records of its challenges, and perhaps whole challenges.
// The operator says so with report = false. That must not lapse if the line is forgotten or lost, so the data folder remembers too.

const (
	servedFolder  = "served"  // has a file for each panel that the node has been ready to report on: its commitment, and then its terms
	earlierFolder = "earlier" // names each challenge on which the ledger showed reports when this folder was first used
	retiredFolder = "retired" // names each challenge that it reports on no more, unless the settings say report = true
	forkedFolder  = "forked"  // names each that a fork retired, until the settings are seen without report = true, which may be from before
	undoneFolder  = "undone"  // has, for each retired challenge, the height up to which report = true undoes what the ledger says
	leftFolder    = "left"    // has, for each retired challenge, the time of the newest settings without report = true, in seconds
	heededFolder  = "heeded"  // has, for each challenge, the height of each recovery that has retired it
)

// leftBehind is in the note of a retired challenge if the operator chose a new history after it was served.
const leftBehind = "left behind after a fork\n"

// ownDoubt is there if this folder knew too little to rule a fork out. Other notes are empty.
const ownDoubt = "this folder cannot rule a fork out\n"

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// note makes a file in the data folder, unless it is there, and returns once it is synced.
func (m *Memory) note(content []byte, names ...string) error {
	if exists(filepath.Join(m.site.Data, filepath.Join(names...))) {
		return nil
	}
	return m.write(content, names...)
}

// write replaces a file in the data folder. A crash leaves the old one or the new one.
func (m *Memory) write(content []byte, names ...string) error {
	path := filepath.Join(m.site.Data, filepath.Join(names...))
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, content, 0o600)
}

func (m *Memory) servedChallenges() ([]os.DirEntry, error) {
	served, err := os.ReadDir(filepath.Join(m.site.Data, servedFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return served, err
}

// ServedOn returns the commitment and the terms of the records that were served on a panel, or nils.
func (m *Memory) ServedOn(panel string) (commitment []byte, _ *wire.ChallengeSpec, _ error) {
	path := m.ServedPath(panel)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	spec, err := wire.Decode[wire.ChallengeSpec](content[min(wire.HashSize, len(content)):])
	if err != nil || form.CheckAdmittedSpec(spec) != nil {
		return nil, nil, fmt.Errorf("%s is damaged; restore it from a backup", path)
	}
	return content[:wire.HashSize], spec, nil
}

// retireAfterFork retires every challenge that was served, if the operator has since chosen a new history by deleting what the
// hospital had seen. It need not have met the fork itself. After a crash, the next call finishes.
func (m *Memory) retireAfterFork() error {
	if exists(m.keptSeen) {
		return nil
	}
	earlier, noEarlier := os.ReadDir(filepath.Join(m.site.Data, earlierFolder))
	if noEarlier != nil && !errors.Is(noEarlier, fs.ErrNotExist) {
		return noEarlier
	}
	served, err := m.servedChallenges()
	for _, challenge := range slices.Concat(served, earlier) {
		err = errors.Join(err, m.note(nil, forkedFolder, challenge.Name()), m.write([]byte(leftBehind), retiredFolder, challenge.Name()))
	}
	if err != nil || (len(served) == 0 && noEarlier != nil) {
		return err
	}
	// Its last report is of the history that it has left.
	if err := errors.Join(m.noteCovered(m.lengthOfLog()), m.forgetWitness()); err != nil {
		return err
	}
	return durable.WriteFile(m.keptSeen, fmt.Appendln(nil, link.Seen{History: []byte{0}}), 0o600) // nothing yet, so that this is done once
}

// noteEarlier completes the memory of an empty folder, or a copy, with what the ledger knows of the hospital's reports.
// After a fork the folder then knows what to retire, even if that is nothing. It is stamped only afterwards.
func (m *Memory) noteEarlier(record *wire.Hospital) error {
	err := durable.MkdirAll(filepath.Join(m.site.Data, earlierFolder), 0o700)
	for _, panel := range reportedOn(record) {
		err = errors.Join(err, m.note(nil, earlierFolder, form.ChallengeOf(panel)))
	}
	return err
}

// completeVersion1 does that for a reliable folder which version 1 stamped. What was served goes first and names the same challenges, so a crash loses none.
func (m *Memory) completeVersion1(self *ledger.View, record *wire.Hospital) error {
	if !m.ownsFolder || exists(filepath.Join(m.site.Data, earlierFolder)) {
		return nil
	}
	if err := m.noteServedEarlier(self, record); err != nil {
		return err
	}
	return m.noteEarlier(record)
}

// noteServedEarlier keeps which records those reports were on. A fork may forget their seat, and new sets must still be checked against them.
func (m *Memory) noteServedEarlier(self *ledger.View, record *wire.Hospital) error {
	for _, panel := range reportedOn(record) {
		enrolment, noEnrolment := self.Enrolment(panel, m.site.Name)
		challenge, noChallenge := self.Challenge(form.ChallengeOf(panel))
		if err := errors.Join(noEnrolment, noChallenge); err != nil {
			return err
		}
		if err := m.NoteServed(panel, enrolment.Commitment, challenge.Spec); err != nil {
			return err
		}
	}
	return nil
}

// reportedOn returns the panels on which the ledger shows a report of the hospital's, counted or owed.
func reportedOn(record *wire.Hospital) (panels []string) {
	for _, duty := range record.GetDuties() {
		if duty.Delivered != 0 || len(duty.Owed) > 0 {
			panels = append(panels, duty.Panel)
		}
	}
	return panels
}

// RetireDoubted retires each challenge on whose records a recovery may have given up a sum, and returns their names. It does so
// once for each recovery, so that the operator can overrule it. After a crash, the next call finishes.
func (m *Memory) RetireDoubted(record *wire.Hospital) (retired []string, _ error) {
	for _, duty := range record.GetDuties() {
		challenge, height := form.ChallengeOf(duty.Panel), fmt.Sprint(duty.DoubtedHeight)
		if duty.DoubtedHeight == 0 || exists(filepath.Join(m.site.Data, heededFolder, challenge, height)) {
			continue
		}
		if err := errors.Join(m.note(nil, forkedFolder, challenge), m.Retire(challenge)); err != nil {
			return nil, err
		}
		if err := m.note(nil, heededFolder, challenge, height); err != nil {
			return nil, err
		}
		retired = append(retired, challenge)
	}
	return retired, nil
}

func (m *Memory) WasLeftBehind(challenge string) bool {
	note, _ := os.ReadFile(filepath.Join(m.site.Data, retiredFolder, challenge)) // without it, the operator is only told once more
	return string(note) == leftBehind
}

// IsOwnDoubt reports whether a challenge is retired only for what this folder lacks, which the hospital's original one may have.
func (m *Memory) IsOwnDoubt(challenge string) bool {
	note, _ := os.ReadFile(filepath.Join(m.site.Data, retiredFolder, challenge))
	return string(note) == ownDoubt
}

// IsRetired is [Memory.StaysOut] for a listing among all that the settings have.
func (m *Memory) IsRetired(l settings.Listing, all []settings.Listing) bool {
	isRevived := slices.ContainsFunc(all, func(other settings.Listing) bool { return other.Challenge == l.Challenge && other.Revived })
	return m.StaysOut(l.Challenge, isRevived) || l.Retired || (!l.Revived && exists(filepath.Join(m.site.Data, retiredFolder, l.Challenge)))
}

// StaysOut reports whether the folder keeps a challenge retired, given whether the settings say report = true.
// It also notes that they have been without that line, so that it counts if it is written now.
func (m *Memory) StaysOut(challenge string, isRevived bool) bool {
	forked, isNoted := filepath.Join(m.site.Data, forkedFolder, challenge), exists(filepath.Join(m.site.Data, retiredFolder, challenge))
	// If either write fails, the challenge stays retired.
	if !isRevived && isNoted && m.undoesUpTo(challenge) != anyHeight {
		_ = m.noteUndoesUpTo(challenge, anyHeight)
	}
	if !isRevived {
		_ = os.Remove(forked)
	}
	return exists(forked) || (isNoted && (!isRevived || m.readHeight(leftFolder, challenge) == wasRestored))
}

// wasRestored takes the place of that time once older settings have come back. No later edit then counts, until one takes the line out.
const wasRestored = math.MaxUint64

// HeedSettings keeps each report = false, so that it outlasts the line. It also voids a report = true in a file that is older than
// one which lacked it, as a backup is. The caller has just read the file, so its time is never that of an earlier text.
func (m *Memory) HeedSettings(path string, listed []settings.Listing) (err error) {
	for _, l := range listed {
		if l.Retired {
			err = errors.Join(err, m.Retire(l.Challenge))
		}
		if path != "" && exists(filepath.Join(m.site.Data, retiredFolder, l.Challenge)) {
			err = errors.Join(err, m.heedTime(path, l))
		}
	}
	return err
}

func (m *Memory) heedTime(path string, l settings.Listing) error {
	file, err := os.Stat(path)
	if err != nil {
		return err
	}
	saved, left := uint64(max(file.ModTime().Unix(), 0)), m.readHeight(leftFolder, l.Challenge)
	next := saved
	switch {
	case l.Revived && saved < left:
		next = wasRestored
	case l.Revived:
		next = 0
	case left != wasRestored:
		next = max(saved, left)
	}
	if next == left {
		return nil
	}
	return m.write(fmt.Append(nil, next), leftFolder, l.Challenge)
}

// anyHeight stands for a report = true that has yet to be written, or to reach the ledger.
const anyHeight = math.MaxUint64

// undoesUpTo returns the last height at which a retirement on the ledger is known to be older than the settings' report = true, or 0.
func (m *Memory) undoesUpTo(challenge string) uint64 { return m.readHeight(undoneFolder, challenge) }

func (m *Memory) readHeight(names ...string) uint64 {
	text, _ := os.ReadFile(filepath.Join(m.site.Data, filepath.Join(names...)))
	height, _ := strconv.ParseUint(string(text), 10, 64)
	return height
}

func (m *Memory) noteUndoesUpTo(challenge string, height uint64) error {
	return m.write(fmt.Append(nil, height), undoneFolder, challenge)
}

// HeedLeaving retires a challenge that the ledger showed as left at a height. It voids a report = true that may be from before, as in a backup.
func (m *Memory) HeedLeaving(challenge string, height uint64) error {
	if height > m.undoesUpTo(challenge) {
		if err := m.note(nil, forkedFolder, challenge); err != nil {
			return err
		}
	}
	return m.Retire(challenge)
}

// NoteRejoined spends a report = true, once the ledger shows the challenge as not left at a height.
func (m *Memory) NoteRejoined(challenge string, height uint64) error {
	if m.undoesUpTo(challenge) != anyHeight {
		return nil
	}
	return m.noteUndoesUpTo(challenge, height)
}

// offeredFile has the height as of which a memo that changes what is retired was last offered, by the node or by a command.
const offeredFile = "memo-offered"

// NoteOffered must return before such a memo leaves.
func (m *Memory) NoteOffered(height uint64) error {
	return m.write(fmt.Append(nil, height), offeredFile)
}

// LastOffered returns that height, or 0.
func (m *Memory) LastOffered() uint64 { return m.readHeight(offeredFile) }

// Retire keeps a challenge retired at later starts, whatever the settings or the ledger then say.
func (m *Memory) Retire(challenge string) error { return m.note(nil, retiredFolder, challenge) }

// NoteServed must return before the first report on a panel.
func (m *Memory) NoteServed(panel string, commitment []byte, spec *wire.ChallengeSpec) error {
	if exists(m.ServedPath(panel)) {
		return nil
	}
	// What it has seen goes first, or a restart would take the lack of it for the operator's choice.
	if err := m.syncSeen(); err != nil {
		return err
	}
	return m.note(slices.Concat(commitment, wire.Encode(spec)), servedFolder, panel)
}

// ServedPath returns the file that says that a panel was served.
func (m *Memory) ServedPath(panel string) string {
	return filepath.Join(m.site.Data, servedFolder, panel)
}

// Served returns the commitment of every set that was ever served, by panel.
func (m *Memory) Served() (map[string][]byte, error) {
	challenges, err := m.servedChallenges()
	if err != nil {
		return nil, err
	}
	commitments := map[string][]byte{}
	for _, challenge := range challenges {
		for _, panel := range []string{form.TestPanel(challenge.Name()), form.FinalPanel(challenge.Name()), form.TrainingPanel(challenge.Name())} {
			commitment, _, err := m.ServedOn(panel)
			if err != nil {
				return nil, err
			}
			if commitment != nil {
				commitments[panel] = commitment
			}
		}
	}
	return commitments, nil
}

package history

import (
	"bytes"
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

// A hospital retires a challenge if its operator writes report = false, or if the ledger may have forgotten what was spent on its records.
// The data folder remembers that whatever the settings say later, since nothing tells an edit of them from an old copy. Only [Memory.Rejoin] undoes it.

const (
	servedFolder   = "served"  // has a file for each panel that the node has been ready to report on: its commitment, and then its terms
	earlierFolder  = "earlier" // names each challenge on which the ledger showed reports when this folder was first used
	retiredFolder  = "retired" // names each challenge that was ever retired
	rejoinedFolder = "undone"  // has, for each of those that was rejoined since, the ledger's height at that time
	heededFolder   = "heeded"  // has, for each challenge, the height of each recovery that has retired it
	answeredFolder = "answers" // has, for each panel, the question of each step of a centred round that it has begun to answer

	// Programs before version 4 wrote these. A mark in the first, or a time in the second, says that the settings had not rejoined.
	forkedFolder, leftFolder = "forked", "left"
)

// leftBehind is in the note of a retired challenge if the operator chose a new history after it was served.
const leftBehind = "left behind after a fork\n"

// ownDoubt is there if this folder knew too little to rule a fork out. Other notes are empty.
const ownDoubt = "this folder cannot rule a fork out\n"

// note makes a file in the data folder, unless it is there, and returns once it is synced.
func (m *Memory) note(content []byte, names ...string) error {
	if durable.MayExist(filepath.Join(m.site.Data, filepath.Join(names...))) {
		return nil
	}
	return m.write(content, names...)
}

// Answer returns once a question is on disk as the only one of its name on a panel. It refuses any other, which would get new noise.
// A folder that has lost the note relies on the ledger, which asks only one, and on [Memory.Check], which retires the challenge if that may have forgotten it.
func (m *Memory) Answer(panel, name string, question []byte) error {
	m.keeping.Lock()
	defer m.keeping.Unlock()
	if err := m.note(question, answeredFolder, panel, name); err != nil {
		return err
	}
	noted, err := os.ReadFile(filepath.Join(m.site.Data, answeredFolder, panel, name))
	if err == nil && !bytes.Equal(noted, question) {
		err = errors.New("it has been asked another question in this one's place")
	}
	return err
}

// write replaces a file in the data folder. A crash leaves the old one or the new one.
func (m *Memory) write(content []byte, names ...string) error {
	return durable.WritePrivate(filepath.Join(m.site.Data, filepath.Join(names...)), content)
}

// remove returns once a loss of power would not bring the file back.
func remove(path string) error {
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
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
	if err != nil || form.CheckSpec(spec) != nil {
		return nil, nil, fmt.Errorf("%s is damaged; restore it from a backup", path)
	}
	return content[:wire.HashSize], spec, nil
}

// retireAfterFork retires every challenge that was served, if the operator has since chosen a new history by deleting what the
// hospital had seen. It need not have met the fork itself. After a crash, the next call finishes.
func (m *Memory) retireAfterFork() error {
	if durable.MayExist(m.keptSeen) {
		return nil
	}
	earlier, noEarlier := os.ReadDir(filepath.Join(m.site.Data, earlierFolder))
	if noEarlier != nil && !errors.Is(noEarlier, fs.ErrNotExist) {
		return noEarlier
	}
	served, err := m.servedChallenges()
	for _, challenge := range slices.Concat(served, earlier) {
		err = errors.Join(err, m.retire(challenge.Name(), leftBehind))
	}
	if err != nil || (len(served) == 0 && noEarlier != nil) {
		return err
	}
	// Its last report is of the history that it has left.
	if err := errors.Join(m.note(nil, coveredFile), m.forgetWitness()); err != nil {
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
	if !m.ownsFolder || durable.MayExist(filepath.Join(m.site.Data, earlierFolder)) {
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
		if duty.DoubtedHeight == 0 || durable.MayExist(filepath.Join(m.site.Data, heededFolder, challenge, height)) {
			continue
		}
		if err := m.Retire(challenge); err != nil {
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

// IsRetired reports whether the folder keeps a challenge retired.
func (m *Memory) IsRetired(challenge string) bool {
	wasRetired := durable.MayExist(filepath.Join(m.site.Data, retiredFolder, challenge)) || durable.MayExist(filepath.Join(m.site.Data, forkedFolder, challenge))
	return wasRetired && m.rejoinedAt(challenge) == 0
}

// rejoinedAt returns the height at which a challenge was rejoined, or 0 unless that was after its last retirement.
func (m *Memory) rejoinedAt(challenge string) uint64 {
	const notYet = math.MaxUint64 // as version 3 wrote it
	height := m.readNumber(rejoinedFolder, challenge)
	if height == notYet || durable.MayExist(filepath.Join(m.site.Data, forkedFolder, challenge)) || m.readNumber(leftFolder, challenge) != 0 {
		return 0
	}
	return height
}

// readNumber returns 0 for a file that is missing or damaged.
func (m *Memory) readNumber(folder, challenge string) uint64 {
	text, _ := os.ReadFile(filepath.Join(m.site.Data, folder, challenge))
	number, _ := strconv.ParseUint(string(text), 10, 64)
	return number
}

// Retire keeps a challenge retired until it is rejoined, whatever the settings or the ledger say meanwhile.
func (m *Memory) Retire(challenge string) error {
	if m.IsRetired(challenge) && !m.IsOwnDoubt(challenge) {
		return nil
	}
	return m.retire(challenge, "")
}

// retire takes effect with its last step.
func (m *Memory) retire(challenge, note string) error {
	if err := m.write([]byte(note), retiredFolder, challenge); err != nil {
		return err
	}
	return remove(filepath.Join(m.site.Data, rejoinedFolder, challenge))
}

// HeedSettings keeps each report = false, so that it outlasts the line.
func (m *Memory) HeedSettings(listed []settings.Listing) (err error) {
	for _, l := range listed {
		if l.Retired {
			err = errors.Join(err, m.Retire(l.Challenge))
		}
	}
	return err
}

// HeedLeaving retires a challenge that the ledger's memo has as retired, unless it was rejoined after the ledger last heard from the hospital.
func (m *Memory) HeedLeaving(challenge string, heardHeight uint64) error {
	defer durable.TakeTurn(m.site.Data)() // so that no command rejoins between the question and the write
	if rejoined := m.rejoinedAt(challenge); rejoined != 0 && heardHeight <= rejoined {
		return nil
	}
	return m.Retire(challenge)
}

// Rejoin ends a challenge's retirement, and overrules the memo that the ledger had at a height. A copy of the folder overrules no later one.
func (m *Memory) Rejoin(challenge string, height uint64) error {
	defer durable.TakeTurn(m.site.Data)()
	if err := m.write(fmt.Append(nil, height), rejoinedFolder, challenge); err != nil {
		return err
	}
	return errors.Join(remove(filepath.Join(m.site.Data, forkedFolder, challenge)), remove(filepath.Join(m.site.Data, leftFolder, challenge)))
}

// NoteServed must return before the first report on a panel.
func (m *Memory) NoteServed(panel string, commitment []byte, spec *wire.ChallengeSpec) error {
	if durable.MayExist(m.ServedPath(panel)) {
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

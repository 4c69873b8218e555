package hospital

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// A registrar keeps the ledger's enrolments in step with the operator's files.
// It is for one goroutine.
type registrar struct {
	*site
	files map[string]recordsFile // by challenge
}

// A recordsFile is the outcome of reading a file, kept until the file changes.
type recordsFile struct {
	stamp string
	set   *testSet
}

func newRegistrar(s *site) *registrar { return &registrar{site: s, files: map[string]recordsFile{}} }

// settle enrols what can be enrolled, and returns where the hospital then stands.
// Each reading of the ledger also goes to seen, so that work need not wait for an enrolment.
func (r *registrar) settle(ctx context.Context, listed []Challenge, seen func([]*standing)) ([]*standing, error) {
	// Enrolments go in one at a time, each judged against a ledger that has the one before.
	tried := map[string]error{}
	for current := false; ; current = true {
		standings, err := r.survey(ctx, listed)
		if err != nil {
			return nil, err
		}
		seen(standings)
		var next *standing
		for _, st := range slices.Backward(standings) {
			if outcome, done := tried[st.challenge]; st.problem == errUnenrolled && !done {
				next = st
			} else if st.problem == errUnenrolled && outcome != nil {
				st.problem = fmt.Errorf("enrolling: %w", outcome)
			}
		}
		if next == nil {
			return standings, nil
		}
		if current {
			tried[next.challenge] = r.enrol(ctx, next)
		}
		if err := r.catchUp(ctx); err != nil {
			return nil, err
		}
	}
}

func (r *registrar) enrol(ctx context.Context, st *standing) error {
	var revision uint32
	if st.enrolment != nil {
		revision = st.enrolment.Revision + 1
	}
	enrol, err := st.set.enrolment(st.key, revision)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return r.client.Post(ctx, &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}})
}

// survey reads the ledger and the files, and judges them. It changes nothing on the ledger.
func (r *registrar) survey(ctx context.Context, listed []Challenge) ([]*standing, error) {
	self, record, err := r.readSelf(ctx)
	if err != nil {
		return nil, err
	}
	var standings []*standing
	for _, duty := range record.Duties {
		panel, err := self.Panel(duty.Panel)
		if err != nil {
			return nil, err
		}
		st := &standing{challenge: panel.Challenge, problem: errNotListed}
		if st.enrolment, err = self.Enrolment(duty.Panel, r.name); err != nil {
			return nil, err
		}
		standings = append(standings, st)
	}

	files := map[string]recordsFile{}
	for _, c := range listed {
		view := self
		i := slices.IndexFunc(standings, func(st *standing) bool { return st.challenge == c.Name })
		if i < 0 {
			if view, err = r.read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: c.Name}}); err != nil {
				return nil, err
			}
			i, standings = len(standings), append(standings, &standing{challenge: c.Name})
		}
		standings[i].path = c.Records
		files[c.Name], standings[i].problem = r.fill(standings[i], view)
	}
	r.files = files
	judge(standings)
	return standings, nil
}

// fill completes a standing from the ledger and the records file.
func (r *registrar) fill(st *standing, view *ledger.View) (file recordsFile, err error) {
	challenge, err := view.Challenge(st.challenge)
	if err != nil {
		return file, err
	}
	st.open = challenge.Open
	if st.key, err = view.Key(challenge.KeyEpoch); err != nil {
		return file, err
	}
	file = r.files[st.challenge]
	if stamp := stampOf(st.path); file.set == nil || file.stamp != stamp {
		// Reading leaves several times the set's size in garbage, which an idle process would keep.
		defer debug.FreeOSMemory()
		file.stamp = stamp
		file.set, err = loadTestSet(st.path, challenge.Spec, r.key, r.trust.ID)
	}
	st.set = file.set
	return file, err
}

// stampOf returns text that changes when a file does.
func stampOf(path string) string {
	info, err := os.Stat(path)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(path, info.Size(), info.ModTime().UnixNano())
}

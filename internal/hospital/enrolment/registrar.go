package enrolment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/history"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A registrar keeps the ledger's enrolments in step with the operator's files.
// It is for one goroutine, apart from [registrar.postList].
type registrar struct {
	site           *site.Site
	memory         *history.Memory
	heavyBytes     int          // of the settings at the start
	tablesInMemory atomic.Int64 // for the loader
	samples        sync.Map     // the files of the listed challenges' public samples, by hash

	files map[string]recordsFile // by panel
	cores int
	// tell is given the exposure of each test set, before it is enrolled.
	tell func(*Exposure)
	// atStart is what a node's settings said of approval, or of training, when it started, by panel, until they say something else.
	// It is empty for a command, which the operator has just typed.
	atStart map[string]string
	// stillFor is how long a set's files must have been unchanged before it is enrolled. It is 0 for a command.
	stillFor time.Duration
	// isOutdated reports whether the settings have changed since settling began. It is nil for a command.
	isOutdated func() bool

	joined joinings
	// approvalHolds has the challenges which no unlisted team had joined when the ledger had the hospital's list.
	approvalHolds map[string]bool

	posting sync.Mutex // is held while policies are posted, and guards overtaken
	// overtaken has the panels whose list of teams may be newer on the ledger than in the settings that are being settled.
	overtaken []string
}

// A recordsFile is the outcome of reading a file, kept until the file changes.
type recordsFile struct {
	stamp string
	set   *recordset.Set
	fault error // a bad record among large ones, which take too long to read again in vain
}

func newRegistrar(s *site.Site, m *history.Memory, cfg *settings.Config, tell func(*Exposure)) *registrar {
	return &registrar{site: s, memory: m, files: map[string]recordsFile{}, cores: cfg.UsableCores(), heavyBytes: cfg.HeavyBytes(), tell: tell,
		joined: joinings{teams: map[string][]string{}}, approvalHolds: map[string]bool{}}
}

// openRegistrar is for a command, which must close its site.
func openRegistrar(cfg *settings.Config, tell func(*Exposure)) (*registrar, error) {
	s, err := site.Open(cfg)
	if err != nil {
		return nil, err
	}
	m, err := history.Open(s, false)
	if err != nil {
		s.Close()
		return nil, err
	}
	return newRegistrar(s, m, cfg, tell), nil
}

// settle enrols what can be enrolled, and returns where the hospital then stands.
// Each reading of the ledger also goes to seen, so that work need not wait for an enrolment.
func (r *registrar) settle(ctx context.Context, challenges []settings.Challenge, seen func([]*standing)) ([]*standing, error) {
	listed, err := settings.Listings(challenges)
	if err != nil {
		return nil, err
	}
	// Enrolments go in one at a time, each judged against a ledger that has the one before.
	tried := map[string]error{}
	for first := true; ; first = false {
		standings, err := r.survey(ctx, listed, first)
		// Large images take a while to read, and the hospital reports on its other challenges meanwhile.
		if err == nil && slices.ContainsFunc(standings, func(st *standing) bool { return st.problem == errStillReading }) {
			seen(standings)
			standings, err = r.survey(ctx, listed, false)
		}
		if err != nil {
			return nil, err
		}
		seen(standings)
		next := nextToEnrol(standings, tried)
		// A list of approved teams goes before any further enrolment, since any team can join until the ledger has it.
		awaitsApproval := slices.ContainsFunc(standings, func(st *standing) bool { return st.awaitsApproval })
		if next == nil || awaitsApproval {
			posted, err := r.postPolicies(ctx, standings)
			if err == nil && posted && awaitsApproval {
				continue
			}
			if err != nil || next == nil {
				return standings, err
			}
		}
		tried[next.Panel] = r.enrol(ctx, next, standings)
	}
}

// nextToEnrol returns the first set that can be enrolled and has not been tried, and tells the others why they wait.
func nextToEnrol(standings []*standing, tried map[string]error) (next *standing) {
	for _, st := range slices.Backward(standings) {
		switch outcome, done := tried[st.Panel]; {
		case st.problem != errUnenrolled:
		case st.waitsForFinal(standings):
			st.problem = errFinalFirst
		case !done:
			next = st
		case outcome != nil:
			st.problem = fmt.Errorf("enrolling: %w", outcome)
		}
	}
	return next
}

func (r *registrar) enrol(ctx context.Context, st *standing, all []*standing) error {
	if err := r.awaitStill(ctx, st, r.stillFor); err != nil {
		return err
	}
	var revision uint32
	if st.enrolment != nil {
		revision = st.enrolment.Revision + 1
	}
	if st.IsScored() && !st.set.Matches(st.enrolment) {
		exposure, err := r.exposure(ctx, st, all)
		if err != nil {
			return err
		}
		r.tell(exposure)
		if exposure.refusal != nil {
			return exposure.refusal
		}
	}
	enrol, err := st.set.Enrolment(st.key, revision)
	if err != nil {
		return err
	}
	if err := r.recheckApproval(ctx, st, all); err != nil {
		return err
	}
	if err := r.awaitStill(ctx, st, 0); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, site.AskTimeout)
	defer cancel()
	if err := r.site.Client.Enrol(ctx, r.site.Name, enrol); err != nil {
		return err
	}
	// A first list of teams must not wait for the next survey, which other files can make long.
	r.posting.Lock()
	defer r.posting.Unlock()
	if st.enrolment == nil && st.Policy.GetRequiresApproval() && !slices.Contains(r.overtaken, st.Panel) {
		_ = r.site.Client.SetPolicy(ctx, r.site.Name, st.Panel, st.Policy) // postPolicies tries again, and reports any trouble
	}
	return nil
}

// awaitStill waits until a set's files are so old, and refuses the set if they or the settings have changed since it was read.
// A part of a file can be a good set, and an open challenge would freeze that for good. A time in the future adds nothing to the wait.
func (r *registrar) awaitStill(ctx context.Context, st *standing, age time.Duration) error {
	var rest time.Duration
	for _, file := range records.Files(st.Path) {
		if info, err := os.Stat(file); err == nil {
			rest = max(rest, age-max(time.Since(info.ModTime()), 0))
		}
	}
	if !wait.For(ctx, rest) {
		return ctx.Err()
	}
	if stampOf(st.Path) != r.files[st.Panel].stamp {
		return fmt.Errorf("%s has changed since it was read, so it may still be being written; it can be enrolled once it is whole", st.Path)
	}
	if r.isOutdated != nil && r.isOutdated() {
		return errors.New("the settings have changed meanwhile, so the node begins again with the new ones")
	}
	return nil
}

// postPolicies makes the ledger's policies those of the operator. One for a training set that is
// no longer listed is withdrawn, so that no job waits for it.
func (r *registrar) postPolicies(ctx context.Context, standings []*standing) (posted bool, _ error) {
	r.posting.Lock()
	defer r.posting.Unlock()
	ctx, cancel := context.WithTimeout(ctx, site.AskTimeout)
	defer cancel()
	for _, st := range standings {
		said, mayBeOld := r.atStart[st.Panel]
		// A training set that is paused while the node runs loses its policy, which must be able to come back.
		paused := !st.IsScored() && (st.Path == "" || st.Retired)
		if mayBeOld && (paused || (st.Path != "" && said != st.ApprovalText())) {
			mayBeOld = false
			delete(r.atStart, st.Panel)
		}
		if mayBeOld && !st.IsScored() {
			if err := r.readJobTeams(ctx, st); err != nil {
				return posted, fmt.Errorf("reading the jobs that the policy for %s names: %w", st.Panel, err)
			}
		}
		var policy *wire.Policy
		policy, st.keepsApproval = st.policyToPost(mayBeOld)
		if st.enrolment == nil || slices.Contains(r.overtaken, st.Panel) || bytes.Equal(wire.Encode(policy), wire.Encode(st.consent.GetPolicy())) {
			continue
		}
		if err := r.site.Client.SetPolicy(ctx, r.site.Name, st.Panel, policy); err != nil {
			return posted, fmt.Errorf("posting the policy for %s: %w", st.Panel, err)
		}
		posted = true
	}
	return posted, nil
}

// postList gives the ledger a test set's list of teams. It fails until the set is enrolled, which may be under an older list. The caller holds r.posting.
func (r *registrar) postList(ctx context.Context, l settings.Listing) error {
	ctx, cancel := context.WithTimeout(ctx, site.AskTimeout)
	defer cancel()
	_, record, err := r.site.ReadSelf(ctx)
	if err != nil {
		return err
	}
	if ledger.DutyOn(record, l.Panel) == nil {
		return errUnenrolled
	}
	r.overtaken = append(r.overtaken, l.Panel)
	return r.site.Client.SetPolicy(ctx, r.site.Name, l.Panel, l.Policy)
}

// readJobTeams finds the team of each job that only one of the settings and the ledger's policy names, if the other lists teams.
func (r *registrar) readJobTeams(ctx context.Context, st *standing) error {
	st.jobTeams = map[string]string{}
	posted := st.consent.GetPolicy()
	for _, pair := range [][2]*wire.Policy{{st.Policy, posted}, {posted, st.Policy}} {
		for _, id := range pair[0].GetJobs() {
			if len(pair[1].GetTeams()) == 0 || namesJob(pair[1], id) {
				continue
			}
			view, err := r.site.Read(ctx, &wire.Query{About: &wire.Query_Job{Job: id}})
			if err != nil {
				return err
			}
			job, err := view.Job(id)
			if err != nil && wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND {
				return err
			}
			st.jobTeams[string(id)] = job.GetTeam()
		}
	}
	return nil
}

// survey reads the ledger and the files, and judges them. It changes nothing on the ledger.
// In a hurry, it leaves large images unread, and the ledger's tallies.
func (r *registrar) survey(ctx context.Context, listed []settings.Listing, hurry bool) ([]*standing, error) {
	self, record, err := r.site.ReadSelf(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.memory.Check(ctx, record, listed); err != nil {
		return nil, err
	}
	var standings []*standing
	for _, duty := range record.Duties {
		st := &standing{Listing: settings.Listing{Challenge: ledger.ChallengeOf(duty.Panel), Panel: duty.Panel}, duty: duty, problem: errNotListed}
		st.enrolment, err = self.Enrolment(duty.Panel, r.site.Name)
		if err != nil {
			return nil, err
		}
		st.consent, err = self.Consent(duty.Panel, r.site.Name)
		if err != nil {
			return nil, err
		}
		challenge, err := self.Challenge(st.Challenge)
		if err != nil {
			return nil, err
		}
		st.neverOpens, st.terms = ledger.NeverOpens(challenge), challenge.Spec
		standings = append(standings, st)
	}

	files := map[string]recordsFile{}
	for _, l := range listed {
		view := self
		i := slices.IndexFunc(standings, func(st *standing) bool { return st.Panel == l.Panel })
		if i < 0 {
			view, err = r.site.Read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: l.Challenge}})
			if err != nil {
				return nil, err
			}
			i, standings = len(standings), append(standings, new(standing))
		}
		standings[i].toldToRetire, l.Retired = l.Retired, r.memory.IsRetired(l, listed)
		standings[i].Listing = l
		files[l.Panel], standings[i].problem = r.fill(ctx, standings[i], view, hurry)
	}
	r.files = files
	judge(standings)
	for _, st := range standings {
		if st.problem == errUnenrolled && !st.set.Matches(st.enrolment) {
			st.problem = cmp.Or(r.checkServed(st, standings), errUnenrolled)
		}
		if st.IsScored() && (st.problem == nil || (st.problem == errUnenrolled && st.enrolment == nil)) {
			if err := r.checkApproval(ctx, st, standings, hurry); err != nil {
				st.problem, st.awaitsApproval = err, true
			}
		}
	}
	return standings, nil
}

// fill completes a standing from the ledger and the records file.
func (r *registrar) fill(ctx context.Context, st *standing, view *ledger.View, hurry bool) (file recordsFile, err error) {
	spec, err := r.termsOf(st, view)
	if err != nil {
		return file, err
	}
	file = r.files[st.Panel]
	if stamp := stampOf(st.Path); (file.set == nil && file.fault == nil) || file.stamp != stamp {
		if hurry && ledger.HasLargeRecords(spec) {
			return recordsFile{}, errStillReading
		}
		// Reading leaves several times the set's size in garbage, which an idle process would keep.
		defer debug.FreeOSMemory()
		file = recordsFile{stamp: stamp}
		file.set, err = recordset.NewLoader(r.site.Key, r.site.Trust.ID, r.cores, r.site.Data, &r.tablesInMemory).Load(ctx, st.Path, st.Panel, spec)
		if _, inRow := errors.AsType[*records.RowError](err); inRow && ledger.HasLargeRecords(spec) {
			file.fault = err
		}
	}
	err = cmp.Or(err, file.fault)
	st.set = file.set
	if err == nil && st.Retired {
		return file, errRetired
	}
	if err == nil && st.IsScored() {
		err = cmp.Or(st.Limits.Allow(spec), st.set.CheckSize(r.heavyBytes))
	}
	return file, err
}

// termsOf returns the terms by which a set is read, and completes its standing from the ledger.
// Those of a retired set come from the data folder, since the ledger may have forgotten its challenge.
func (r *registrar) termsOf(st *standing, view *ledger.View) (*wire.ChallengeSpec, error) {
	if st.Retired {
		if _, spec, err := r.memory.ServedOn(st.Panel); spec != nil || err != nil {
			st.open = true
			return spec, err
		}
	}
	challenge, err := view.Challenge(st.Challenge)
	if err != nil {
		return nil, err
	}
	if st.Panel == ledger.FinalPanel(st.Challenge) && !ledger.HasFinal(challenge.Spec) {
		return nil, fmt.Errorf("%s has no final; remove final_records from the settings", st.Challenge)
	}
	st.open, st.keyEpoch = challenge.Open, challenge.KeyEpoch
	st.key, err = view.Key(challenge.KeyEpoch)
	return challenge.Spec, err
}

// stampOf returns text that changes when any file of a set does. A corrected file can have the old one's size, and
// copying can keep its time of modification, so this also takes the time at which its inode changed.
func stampOf(path string) string {
	stamp := sha256.New()
	for _, file := range records.Files(path) {
		if info, err := os.Stat(file); err != nil {
			fmt.Fprintln(stamp, err)
		} else {
			fmt.Fprintln(stamp, file, info.Size(), info.ModTime().UnixNano(), info.Sys().(*syscall.Stat_t).Ctim)
		}
	}
	return string(stamp.Sum(nil))
}

// noteStanding keeps what a later start must know of a set, whatever its settings or the ledger then say.
func (r *registrar) noteStanding(st *standing) error {
	switch {
	case st.Retired:
		return r.memory.Retire(st.Challenge)
	case st.problem != nil || !st.open:
		return nil
	}
	return r.memory.NoteServed(st.Panel, st.set.Commitment, st.set.Spec)
}

// checkServed refuses a new set unless all those that were ever served are listed, to be checked against it.
func (r *registrar) checkServed(st *standing, all []*standing) error {
	served, err := r.memory.Served()
	for _, panel := range slices.Sorted(maps.Keys(served)) {
		isListed := func(other *standing) bool {
			return other.Panel == panel && other.set != nil && bytes.Equal(other.set.Commitment, served[panel])
		}
		if !slices.ContainsFunc(all, isListed) {
			return fmt.Errorf("cannot check that %s shares no record with those that served %s before the ledger forked; list exactly those, with report = false, "+
				"or if they are gone for good and none is used again, delete %s", st.Path, panel, r.memory.ServedPath(panel))
		}
	}
	return err
}

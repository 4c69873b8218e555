package enrolment

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyboard/tallyboard/internal/hospital/history"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A registrar holds the operator's files against the ledger's enrolments. It is for one goroutine.
type registrar struct {
	site       *site.Site
	memory     *history.Memory
	loader     recordset.Loader
	opened     atomic.Pointer[openedMemo] // the last
	cores      int
	heavyBytes int // of the settings at the start
	// onCommand means that the operator has just asked for this. Without that, no new records and no policy are posted.
	onCommand bool
	// A command has its settings and the sets that they list, the fingerprints that its operator accepts, and the pages that it has written, by challenge.
	command  *settings.Config
	listed   []settings.Listing
	accepted []string
	pages    map[string]*Page
	// tell is given the exposure of each set, before it is enrolled.
	tell   func(*Exposure)
	draft         // of the settings, if it is on command
	memo   memo   // as the last survey found it
	roster uint32 // the latest that was known as that began

	files    map[string]recordsFile  // by panel
	samples  sync.Map                // the files of the listed challenges' public samples, by hash
	unjoined map[string]*ledger.View // by challenge
	compared map[string]comparison   // with the public sample, by challenge and commitment
	// slowSamples has the refusal, by challenge, of each sample that has spent its time, so that no later try spends it again.
	slowSamples sync.Map
	joined      joinings
	// approvalHolds has, by challenge, a revision of the hospital's list at which no unlisted team had joined.
	approvalHolds map[string]uint32
}

func newRegistrar(s *site.Site, m *history.Memory, cfg *settings.Config) *registrar {
	return &registrar{
		site: s, memory: m, loader: recordset.NewLoader(s.Key, s.Trust.ID, cfg.UsableCores(), s.Data, new(atomic.Int64)), cores: cfg.UsableCores(), heavyBytes: cfg.HeavyBytes(),
		compared: map[string]comparison{}, files: map[string]recordsFile{}, unjoined: map[string]*ledger.View{}, joined: joinings{teams: map[string][]string{}}, approvalHolds: map[string]uint32{},
	}
}

// openRegistrar is for a command, which must close its site.
func openRegistrar(cfg *settings.Config, tell func(*Exposure)) (*registrar, error) {
	withdrawn, err := cfg.ReadWithdrawn()
	if err != nil {
		return nil, err
	}
	s, err := site.Open(cfg)
	if err != nil {
		return nil, err
	}
	m, err := history.Open(s, false)
	if err != nil {
		s.Close()
		return nil, err
	}
	r := newRegistrar(s, m, cfg)
	r.onCommand, r.tell, r.loader = true, tell, r.loader.ForEnrolling()
	r.command, r.pages = cfg, map[string]*Page{}
	r.listed, _ = settings.Listings(cfg.Joined()) // the site has checked them
	r.draft = draft{withdrawn: withdrawn, replaces: cfg.WithdrawnReplaces}
	if err := m.HeedSettings(r.listed); err != nil {
		s.Close()
		return nil, err
	}
	return r, nil
}

// settle enrols what can be enrolled, and returns where the hospital then stands. For a node, that is only records that follow
// their challenge to a new key. Each reading of the ledger also goes to seen, so that work need not wait for an enrolment.
func (r *registrar) settle(ctx context.Context, listed []settings.Listing, seen func([]*standing)) ([]*standing, error) {
	clear(r.unjoined)
	defer r.samples.Clear()
	// Enrolments go in one at a time, each judged against a ledger that has the one before.
	tried := map[string]error{}
	var enrolling *progress.Task
	defer func() { enrolling.End() }()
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
		if next == nil {
			return standings, nil
		}
		if enrolling == nil {
			due := slices.DeleteFunc(slices.Clone(standings), func(st *standing) bool { return st.problem != errUnenrolled && st.problem != errFinalFirst })
			enrolling = progress.Begin(ctx, "enrolling sets", len(due))
		}
		tried[next.Panel] = r.enrol(ctx, next, standings)
		enrolling.Add(1)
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
	var revision uint32
	if st.enrolment != nil {
		revision = st.enrolment.Revision + 1
	}
	if !st.set.Matches(st.enrolment) {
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
	// A part of a file can be a good set, and an open challenge would freeze that for good.
	if !st.set.Matches(st.enrolment) && stampOf(st.Path) != r.files[st.Panel].stamp {
		return fmt.Errorf("%s has changed since it was read, so it may still be being written; it can be enrolled once it is whole", st.Path)
	}
	if r.onCommand && st.hasNewPolicy() {
		enrol.Consent = &wire.Consent{Panel: st.Panel, Revision: st.consent.GetRevision() + 1, Policy: st.policyToPost()}
	}
	ctx, cancel := r.site.Limit(ctx, 1)
	defer cancel()
	return r.site.Client.Enrol(ctx, r.site.Name, enrol)
}

// noteStanding keeps what a later start must know of a set, whatever its settings or the ledger then say.
func (r *registrar) noteStanding(st *standing) error {
	if st.Retired || st.problem != nil || !st.open {
		return nil
	}
	return r.memory.NoteServed(st.Panel, st.set.Commitment, st.set.Spec)
}

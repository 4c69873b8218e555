package hospital

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/auditlog"
	"github.com/tallyboard/tallyboard/internal/hospital/delivery"
	"github.com/tallyboard/tallyboard/internal/hospital/history"
	"github.com/tallyboard/tallyboard/internal/hospital/prover"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ErrNotTrue means that an audit ran to its end, and the report is not what the model gives.
var ErrNotTrue = errors.New("the report does not hold what the model gives on the enrolled records")

// Finding describes a report that an audit found true. It holds none of the report's counts.
type Finding struct {
	Challenge string `json:"challenge"`
	Team      string `json:"team"`
	Tally     uint64 `json:"tally"`
	Model     string `json:"model"`  // its hash, in hex
	Report    string `json:"report"` // the hash that the ledger sealed, in hex
	Records   uint64 `json:"records"`
	// Withdrawn is how many of those it left out, whose patients are all listed as having withdrawn.
	Withdrawn int `json:"withdrawn,omitempty"`
	// Ciphertexts is how many were made again and found the same, of which Lanes are lanes.
	Ciphertexts int `json:"ciphertexts"`
	Lanes       int `json:"lanes"`
	// Steps are the reports of a centred round that was sealed with this finalist in it. They name no team and no model.
	Steps []*Finding `json:"steps,omitempty"`
}

// Audit shows that this hospital's part of a score was true. It fetches the sealed report and the
// model, runs the model on the enrolled records, draws any noise and encrypts the counts again, and compares every
// ciphertext. It can run beside [Run].
func Audit(ctx context.Context, cfg *settings.Config, submissionID []byte) (*Finding, error) {
	r, err := openRecounter(cfg)
	if err != nil {
		return nil, err
	}
	defer r.close()
	defer progress.Begin(ctx, "running the model again", 0).End()
	finding, err := r.audit(ctx, submissionID)
	for _, set := range r.sets {
		r.otherPixels = r.site.MayHaveFirstPixels(set.Spec)
	}
	if !errors.Is(err, ErrNotTrue) || !r.otherPixels {
		return finding, err
	}
	clear(r.sets)
	if finding, again := r.audit(ctx, submissionID); again == nil {
		return finding, nil
	}
	return nil, err
}

func (r *recounter) audit(ctx context.Context, submissionID []byte) (*Finding, error) {
	f, err := r.readForm(ctx, submissionID)
	if err != nil {
		return nil, err
	}
	finding, err := r.auditReport(ctx, f)
	if err != nil || !f.Tally.Carries {
		return finding, err
	}
	steps, err := r.stepsWith(ctx, f)
	for _, step := range steps {
		own, err := r.auditReport(ctx, step)
		if err != nil {
			return nil, fmt.Errorf("in the centred round: %w", err)
		}
		finding.Steps = append(finding.Steps, own)
	}
	return finding, err
}

// stepsWith returns the forms of the steps that have a finalist in them, and whose sealed reports were summed.
func (r *recounter) stepsWith(ctx context.Context, finalist *form.Form) (steps []*form.Form, _ error) {
	view, err := r.site.Read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: finalist.Spec.Name}})
	if err != nil {
		return nil, err
	}
	final, err := view.Final(finalist.Spec.Name)
	for _, number := range final.GetCentred().GetSteps() {
		t, finalists, err := r.site.ReadStep(ctx, number)
		if err != nil {
			return nil, err
		}
		if len(t.Seal.GetReports()) > 0 && slices.Contains(t.Step.Finalists, finalist.Tally.Number) {
			step := finalist.OfFinalist(t)
			step.Finalists = slices.DeleteFunc(finalists, func(own *wire.Tally) bool { return !slices.Contains(t.Step.Finalists, own.Number) })
			steps = append(steps, step)
		}
	}
	return steps, err
}

func (r *recounter) auditReport(ctx context.Context, f *form.Form) (*Finding, error) {
	t := f.Tally
	place := slices.Index(t.GetSeal().GetCohort(), f.Enrolment.Seat)
	if place < 0 {
		return nil, fmt.Errorf("no sealed cohort of this submission has %s in it, so there is no report to audit", r.site.Name)
	}
	hash := t.Seal.Reports[place]
	asking, cancel := context.WithTimeout(ctx, site.AskTimeout)
	defer cancel()
	blob, err := r.site.Client.Evidence(asking, t.Id, hash)
	if err != nil {
		return nil, fmt.Errorf("fetching the report: %w", err)
	}
	set, withdrawn, err := r.enrolledSet(ctx, f)
	if err != nil {
		return nil, err
	}
	report, kept, err := r.open(set, f, blob)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(kept.Withdrawn, func(place int) bool { return !slices.Contains(withdrawn, place) }) {
		return nil, fmt.Errorf("%w: it left out a patient who is not listed as withdrawn", ErrNotTrue)
	}
	results, err := r.run(ctx, set, f)
	if err != nil {
		return nil, err
	}
	counts, err := set.Without(f, results, kept.Withdrawn, false)
	if err != nil {
		return nil, err
	}
	layout, lanes := form.ShapeOf(f.Spec, t), 0
	if t.Step == nil {
		lanes = len(counts) - layout.BeforeLanes() - layout.Adjustments()
	}
	submission, _ := form.SubmissionOf(t) // its model has been fetched
	counts = f.Plaintext(counts, f.Noise(set.NoiseKey(t), counts))
	if err := checkReport(f, report, kept, counts); err != nil {
		return nil, err
	}
	return &Finding{
		Challenge: f.Spec.Name, Team: t.Team, Tally: t.Number,
		Model: fmt.Sprintf("%x", submission.GetModel()), Report: fmt.Sprintf("%x", hash),
		Records: f.Enrolment.Records, Withdrawn: len(kept.Withdrawn), Ciphertexts: len(counts), Lanes: lanes,
	}, nil
}

func (r *recounter) readForm(ctx context.Context, submissionID []byte) (*form.Form, error) {
	view, err := r.site.Read(ctx, &wire.Query{About: &wire.Query_Submission{Submission: submissionID}})
	if err != nil {
		return nil, err
	}
	t, err := view.Submission(submissionID)
	if err != nil {
		return nil, err
	}
	self, record, err := r.site.ReadSelf(ctx)
	if err != nil {
		return nil, err
	}
	if ledger.DutyOn(record, t.Panel) == nil {
		return nil, fmt.Errorf("%s has not enrolled in %s, so there is no report to audit", r.site.Name, t.Panel)
	}
	return self.Form(t, r.site.Name)
}

// A recounter runs models afresh on the records that the ledger says were enrolled. It reads each file once.
type recounter struct {
	site     *site.Site
	loader   recordset.Loader
	supplier *delivery.Supplier
	cfg      *settings.Config
	pool     *sandbox.Pool
	prover   *prover.Shared
	sets     map[string]*recordset.Set // by panel
	// otherPixels reads large JPEG files with the decoder that the node does not use today. Version 2 changed it for sets that version 1 had scored.
	otherPixels bool
}

func openRecounter(cfg *settings.Config) (*recounter, error) {
	s, err := site.Open(cfg)
	if err != nil {
		return nil, err
	}
	if _, err := history.Open(s, false); err != nil {
		s.Close()
		return nil, err
	}
	pool, err := worker.NewPool(cfg)
	if err != nil {
		s.Close()
		return nil, err
	}
	return &recounter{site: s, cfg: cfg, pool: pool, prover: worker.NewProver(cfg), sets: map[string]*recordset.Set{},
		loader: recordset.NewLoader(s.Key, s.Trust.ID, cfg.UsableCores(), s.Data, new(atomic.Int64)), supplier: delivery.NewSupplier(s, delivery.NewBroadcaster(s, new(true), nil))}, nil
}

func (r *recounter) close() {
	r.pool.Close()
	r.prover.Close()
	r.site.Close()
}

// run fetches and runs a tally's model, or each of a step's finalists.
func (r *recounter) run(ctx context.Context, set *recordset.Set, form *form.Form) (*recordset.Results, error) {
	if form.Tally.Step != nil {
		bins := make(recordset.Bins, len(form.Finalists)*set.Records.Len())
		for i, finalist := range form.Finalists {
			results, err := r.run(ctx, set, form.OfFinalist(finalist))
			if err != nil {
				return nil, err
			}
			bins.Set(i, results)
		}
		return set.CountStep(form, bins)
	}
	file, err := r.supplier.FetchModel(ctx, form.Tally)
	if err != nil {
		return nil, err
	}
	return r.recount(ctx, set, form, file)
}

func (r *recounter) recount(ctx context.Context, set *recordset.Set, form *form.Form, file []byte) (*recordset.Results, error) {
	if form.Tally.Proof != nil {
		return r.prover.Count(ctx, set, form, file)
	}
	m, err := recordset.Admit(ctx, r.pool, form.Spec, form.Tally, file)
	if err != nil {
		return nil, err
	}
	return set.Count(ctx, r.pool, m, r.cfg.UsableCores())
}

// enrolledSet returns the records, and the places of the patients who have withdrawn by now.
func (r *recounter) enrolledSet(ctx context.Context, form *form.Form) (*recordset.Set, []int, error) {
	set, err := r.load(ctx, form)
	if err != nil {
		return nil, nil, err
	}
	withdrawn, err := r.cfg.ReadWithdrawn()
	return set, set.PlacesOf(withdrawn), err
}

func (r *recounter) load(ctx context.Context, form *form.Form) (*recordset.Set, error) {
	panel := form.Tally.Panel
	listed, err := settings.Listings(r.cfg.Joined())
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(listed, func(l settings.Listing) bool { return l.Panel == panel })
	if i < 0 {
		return nil, fmt.Errorf("the settings do not list %s; add it with the records that were enrolled", panel)
	}
	if err := listed[i].Limits.AllowUnproved(form.Spec); err != nil && form.Tally.Proof == nil {
		return nil, err
	}
	if set := r.sets[panel]; set != nil {
		return set, nil
	}
	firstPixels, err := r.site.KeepsFirstPixels(ctx, panel, form.Spec, listed[i].Path)
	if err != nil {
		return nil, err
	}
	path := listed[i].Path
	set, err := r.loader.WithIDColumn(listed[i].Limits.IDColumn).WithFirstPixels(firstPixels != r.otherPixels).LoadEnrolled(ctx, path, panel, form.Spec, form.Enrolment.Commitment)
	if err != nil {
		return nil, err
	}
	// This also ties the feature commitments to the records behind the salted hash, which no proof on the ledger does.
	if !set.Matches(form.Enrolment) {
		return nil, fmt.Errorf("%s is not the set that was enrolled; restore the enrolled records", path)
	}
	r.sets[panel] = set
	return set, nil
}

// open returns a report's ciphertexts, and how they were made. One with no note is from before version 4, and has that in the data folder's audit log.
func (r *recounter) open(set *recordset.Set, f *form.Form, blob []byte) (sent tally.SentReport, _ *auditlog.Record, _ error) {
	report, author, err := form.ParseReport(f.Consortium, blob)
	if err == nil {
		sent, err = f.Sent(report, author)
	}
	if err != nil {
		return sent, nil, err
	}
	if len(report.Note) == 0 {
		kept, err := auditlog.Find(r.cfg.Data, wire.Hash(blob))
		return sent, kept, err
	}
	note, err := set.OpenNote(f, report.Note)
	if err != nil {
		return sent, nil, fmt.Errorf("%w: %w", ErrNotTrue, err)
	}
	return sent, &auditlog.Record{Seed: note.Seed[:], Withdrawn: note.Withdrawn, Apart: true, SplitsSeed: true}, nil
}

// checkReport returns nil only if a report encrypts exactly counts. A ciphertext has one plaintext,
// so no note or audit record can make a false report pass.
func checkReport(form *form.Form, sent tally.SentReport, kept *auditlog.Record, counts []uint64) error {
	if !kept.Apart {
		sent.Statement.Apart = 0
	}
	sent.Statement.SplitsSeed = kept.SplitsSeed
	if !tallyprover.Encrypts(form.Key, sent.Statement, sent.Bytes, counts, [auditlog.SeedSize]byte(kept.Seed)) {
		return fmt.Errorf("%w (another kind of processor can round a close call the other way, and an old report's audit record can be damaged)", ErrNotTrue)
	}
	return nil
}

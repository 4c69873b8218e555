package hospital

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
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
	// Ciphertexts is how many were made again and found the same, of which Lanes are lanes.
	Ciphertexts int `json:"ciphertexts"`
	Lanes       int `json:"lanes"`
}

// Audit shows that this hospital's part of a score was true. It fetches the sealed report and the
// model, runs the model on the enrolled records, draws any noise and encrypts the counts again, and compares every
// ciphertext. It can run beside [Run].
func Audit(ctx context.Context, cfg *Config, submissionID []byte) (*Finding, error) {
	s, err := openRecounter(cfg)
	if err != nil {
		return nil, err
	}
	defer s.close()
	form, err := s.readForm(ctx, submissionID)
	if err != nil {
		return nil, err
	}
	t := form.Tally
	place := slices.Index(t.GetSeal().GetCohort(), form.Enrolment.Seat)
	if place < 0 {
		return nil, fmt.Errorf("no sealed cohort of this submission has %s in it, so there is no report to audit", s.name)
	}
	hash := t.Seal.Reports[place]
	kept, err := findAuditRecord(cfg.Data, hash)
	if err != nil {
		return nil, err
	}
	asking, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	blob, err := s.client.Evidence(asking, t.Id, hash)
	if err != nil {
		return nil, fmt.Errorf("fetching the report: %w", err)
	}
	model, err := s.fetchModel(ctx, t)
	if err != nil {
		return nil, err
	}
	counts, err := s.recount(ctx, form, model)
	if err != nil {
		return nil, err
	}
	lanes := len(counts) - ledger.Layout(form.Spec).Decrypted()
	counts = append(counts, form.Noise(s.key, counts)...)
	if err := checkReport(form, blob, kept, counts); err != nil {
		return nil, err
	}
	return &Finding{
		Challenge: form.Spec.Name, Team: t.Team, Tally: t.Number,
		Model: fmt.Sprintf("%x", wire.Hash(model)), Report: fmt.Sprintf("%x", hash),
		Records: form.Enrolment.Records, Ciphertexts: len(counts), Lanes: lanes,
	}, nil
}

func (s *site) readForm(ctx context.Context, submissionID []byte) (*ledger.Form, error) {
	view, err := s.read(ctx, &wire.Query{About: &wire.Query_Submission{Submission: submissionID}})
	if err != nil {
		return nil, err
	}
	t, err := view.Submission(submissionID)
	if err != nil {
		return nil, err
	}
	self, record, err := s.readSelf(ctx)
	if err != nil {
		return nil, err
	}
	if ledger.DutyOn(record, t.Panel) == nil {
		return nil, fmt.Errorf("%s has not enrolled in %s, so there is no report to audit", s.name, t.Panel)
	}
	return self.Form(t, s.name)
}

// A recounter runs models afresh on the records that the ledger says were enrolled. It reads each file once.
type recounter struct {
	*site
	cfg  *Config
	pool *sandbox.Pool
	sets map[string]*recordSet // by panel
}

func openRecounter(cfg *Config) (*recounter, error) {
	s, err := openSite(cfg)
	if err != nil {
		return nil, err
	}
	pool, err := newPool(cfg)
	if err != nil {
		s.close()
		return nil, err
	}
	return &recounter{site: s, cfg: cfg, pool: pool, sets: map[string]*recordSet{}}, nil
}

func (r *recounter) close() {
	r.pool.Close()
	r.site.close()
}

func (r *recounter) recount(ctx context.Context, form *ledger.Form, file []byte) ([]uint64, error) {
	set, err := r.enrolledSet(ctx, form)
	if err != nil {
		return nil, err
	}
	m, err := admit(form.Spec, form.Tally, file)
	if err != nil {
		return nil, err
	}
	return set.count(ctx, r.pool, m, r.cfg.cores())
}

func (r *recounter) enrolledSet(ctx context.Context, form *ledger.Form) (*recordSet, error) {
	panel := form.Tally.Panel
	if set := r.sets[panel]; set != nil {
		return set, nil
	}
	listed, err := listings(r.cfg.Challenges)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(listed, func(l listing) bool { return l.panel == panel })
	if i < 0 {
		return nil, fmt.Errorf("the settings do not list %s; add it with the records that were enrolled", panel)
	}
	path := listed[i].path
	set, err := r.loader(r.cfg.cores()).load(ctx, path, panel, form.Spec)
	if err != nil {
		return nil, err
	}
	// This also ties the feature commitments to the records behind the salted hash, which no proof on the ledger does.
	if !set.matches(form.Enrolment) {
		return nil, fmt.Errorf("%s is not the set that was enrolled; restore the enrolled records", path)
	}
	r.sets[panel] = set
	return set, nil
}

// checkReport returns nil only if blob encrypts exactly counts. A ciphertext has one plaintext,
// so no audit record can make a false report pass. The audit record's own counts only explain a failure.
func checkReport(form *ledger.Form, blob []byte, kept *auditRecord, counts []uint64) error {
	report, author, err := identity.Parse[wire.Report](form.Consortium, blob)
	if err != nil {
		return err
	}
	sent, err := form.Sent(report, author)
	if err != nil {
		return err
	}
	encrypts := func(counts []uint64) bool {
		return form.Key.Encrypts(sent.Statement, sent.Bytes, counts, [seedSize]byte(kept.Seed))
	}
	if encrypts(counts) {
		return nil
	}
	if len(kept.Counts) != len(counts) || !encrypts(kept.Counts) {
		return fmt.Errorf("%w, or its audit record is damaged: the audit record does not open it either", ErrNotTrue)
	}
	differing := 0
	for i := range counts {
		if counts[i] != kept.Counts[i] {
			differing++
		}
	}
	return fmt.Errorf("%w: %d of its %d counts differ (another kind of processor can round a close call the other way)", ErrNotTrue, differing, len(counts))
}

package enrolment

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file holds a set's features against the challenge's public sample. A column that is empty or in another unit would
// spoil every score, and is refused. Whether a model could recognise the set is only advice, since no check can rule that out.

const (
	// fewestInSample is the smallest public sample whose likeness to a set counts. With fewer, luck alone
	// hides a classifier with an AUROC of 0.7, even at a hospital with 150 records.
	fewestInSample = 50
	// mostNamed bounds the columns that one message describes.
	mostNamed = 8
)

// A comparison is what the public sample shows of one set.
type comparison struct {
	difference *records.Difference // nil if there is too little to compare
	mismatches []records.Mismatch
	trouble    error // why the sample could not be read
}

// compare takes a sample that may be nil.
func compare(set *recordset.Set, sample *records.Set) comparison {
	defer set.Read()()
	c := comparison{mismatches: records.Mismatches(set.Records, sample)}
	if sample == nil {
		return c
	}
	if d := records.Distinguish(set.Records, sample); d != nil && (d.Telling || sample.Len() >= fewestInSample) {
		c.difference = d
	}
	return c
}

func (r *registrar) withSample(ctx context.Context, set *recordset.Set) comparison {
	key := set.Spec.Name + string(set.Commitment)
	if known, found := r.compared[key]; found {
		return known
	}
	sample, err := r.publicSample(ctx, set.Spec)
	if err != nil {
		return comparison{trouble: err}
	}
	r.compared[key] = compare(set, sample)
	return r.compared[key]
}

// checkColumns refuses a new set until each column that does not match has been put right, or named in the settings.
func (c comparison) checkColumns(l settings.Limits) error {
	if slices.Contains(l.UnusualColumns, settings.AnyColumn) {
		return nil
	}
	if c.trouble != nil {
		return fmt.Errorf("the columns must first be compared with the public sample: %w; try again, or if you have checked their units yourself, set unusual_columns = [%q]", c.trouble, settings.AnyColumn)
	}
	var reasons, names []string
	for _, m := range c.mismatches {
		names = append(names, strconv.Quote(m.Column))
		if !slices.Contains(l.UnusualColumns, m.Column) {
			reasons = append(reasons, fmt.Sprintf("%q %s", m.Column, m.Reason))
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	if len(reasons) > mostNamed {
		reasons, names = append(reasons[:mostNamed], fmt.Sprintf("%d more are like those", len(reasons)-mostNamed)), []string{strconv.Quote(settings.AnyColumn)}
	}
	return fmt.Errorf("the column %s; correct the file, or if those are the true values in the challenge's units, set unusual_columns = [%s]", strings.Join(reasons, "; "), strings.Join(names, ", "))
}

// checkAlike is for a hospital that has written allow_recognisable_records = false, which may be how it left a challenge.
func (c comparison) checkAlike() error {
	if d := c.difference; d == nil || d.Telling {
		return errors.Join(c.trouble, errors.New("the settings say allow_recognisable_records = false, and these records stand out from the public sample, or cannot be compared with one; "+
			`to take part, read what "tallyboard hospital check" says, and delete that line`))
	}
	return nil
}

// advice says whether the set stands out, and in words.
func (c comparison) advice() (standsOut bool, _ string) {
	switch d := c.difference; {
	case c.trouble != nil:
		return true, fmt.Sprintf("the features could not be compared with the public sample (%v)", c.trouble)
	case d == nil:
		return false, "there is no public sample, or too few records, to compare the features with, so check their units yourself"
	case !d.Telling:
		return false, fmt.Sprintf("a simple classifier does not tell the features from the public sample's (AUROC %.2f), which does not show that no model can", d.AUROC)
	}
	columns := "many columns together"
	if d := c.difference; len(d.Columns) > 0 {
		columns = strings.Join(d.Columns[:min(len(d.Columns), mostNamed)], ", ")
	}
	return true, fmt.Sprintf("the features can be told from the public sample's (AUROC %.2f), by %s, so a model could easily recognise this hospital. "+
		"The patients may just differ, but check those columns' units, rounding and stand-ins for missing values", c.difference.AUROC, columns)
}

// publicSample returns the challenge's sample, or nil if it has none.
func (r *registrar) publicSample(ctx context.Context, spec *wire.ChallengeSpec) (*records.Set, error) {
	if spec.Sample == nil {
		return nil, nil
	}
	if refusal, found := r.slowSamples.Load(spec.Name); found {
		return nil, refusal.(error)
	}
	file, err := r.sampleFile(ctx, spec)
	if err != nil {
		return nil, err
	}
	folder, err := os.MkdirTemp("", "tallyboard-sample-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(folder)
	path := filepath.Join(folder, filepath.Base(spec.Sample.Name))
	if err := os.WriteFile(path, file, 0o600); err != nil {
		return nil, err
	}
	sample, err := challenge.LoadPublicSample(ctx, path, spec, false)
	if errors.Is(err, records.ErrTooSlow) {
		r.slowSamples.Store(spec.Name, err)
	}
	return sample, err
}

// sampleFile fetches a sample once for a challenge's test set and its final's.
// Each part is a question of its own to the ledger, and gets that time, or a hospital on a slow link could never enrol.
func (r *registrar) sampleFile(ctx context.Context, spec *wire.ChallengeSpec) ([]byte, error) {
	if file, found := r.samples.Load(string(spec.Sample.Hash)); found {
		return file.([]byte), nil
	}
	ctx, cancel := r.site.Limit(ctx, len(spec.Sample.Parts))
	defer cancel()
	file, err := r.site.Client.Sample(ctx, spec)
	if err == nil {
		r.samples.Store(string(spec.Sample.Hash), file)
	}
	return file, err
}

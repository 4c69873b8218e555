// Package score is a published result in the form that people and scripts read.
package score

import (
	"encoding/hex"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/metrics"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Score is one row of a board, with names and metrics filled in.
type Score struct {
	Submission string    `json:"submission"`
	Tally      uint64    `json:"tally"`
	Challenge  string    `json:"challenge"`
	Team       string    `json:"team"`
	Title      string    `json:"title,omitempty"`
	Model      string    `json:"model_sha256"`
	Saved      time.Time `json:"saved"`
	Published  time.Time `json:"published"`

	Hospitals []string `json:"hospitals"`
	Records   uint64   `json:"records"`
	// Coverage is the share of all the records enrolled so far that the score covers.
	Coverage float64 `json:"coverage"`

	// InferenceProved means that each hospital proved inference, exactly or on a sample. Proof says which.
	InferenceProved bool  `json:"inference_proved"`
	Proof           Proof `json:"proof"`

	// Privacy says whether the counts are exact or have noise.
	Privacy Privacy `json:"privacy"`

	// Entered is set for a score in a final: the tally of the submission that its team sent there.
	Entered uint64 `json:"entered,omitempty"`
	Final   bool   `json:"final"`
	// Rescores is set for a submission's second score: the tally of its first, which left hospitals out.
	Rescores uint64 `json:"rescores,omitempty"`

	Classes []string `json:"classes"`
	// Bins are those of the histograms, which the submission brought.
	Bins *binning.Bins `json:"bins,omitempty"`
	Result
	Subgroups []Subgroup `json:"subgroups,omitempty"`
}

// Result is the counts over some records, each indexed first by true class, and the figures that follow.
type Result struct {
	Matrix    [][]uint64      `json:"matrix"`
	Histogram [][]uint64      `json:"histogram,omitempty"`
	Metrics   metrics.Metrics `json:"metrics"`
	// CouldMove says how far misreported records could move each figure, if inference is proved on a sample.
	CouldMove map[string]float64 `json:"could_move,omitempty"`
	// Signed has the counts of a score with noise as they were decrypted, from which its metrics follow.
	// Some may be negative, and the matrix and histogram above show those as 0.
	Signed *metrics.Noisy `json:"signed,omitempty"`
}

// Subgroup is the result over the records that have one value in a column.
type Subgroup struct {
	Column  string `json:"column"`
	Value   string `json:"value"`
	Records uint64 `json:"records"`
	Result
}

// Of returns the score in a row of a board, given the panel that it was scored on.
func Of(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row) (*Score, error) {
	return read(spec, panel, row, spec.Groupings)
}

// Overall is [Of] without the subgroups, each of which costs as much time as the rest.
func Overall(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row) (*Score, error) {
	return read(spec, panel, row, nil)
}

func read(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row, groupings []*wire.Grouping) (*Score, error) {
	s, err := describe(spec, panel, row)
	if err != nil {
		return nil, err
	}
	for _, grouping := range groupings {
		for _, value := range grouping.Values {
			s.Subgroups = append(s.Subgroups, Subgroup{Column: grouping.Column, Value: value})
		}
	}
	resultsOf := s.exactResults
	if s.Privacy.HasNoise() {
		resultsOf = s.noisyResults
	}
	results, err := resultsOf(spec, row, 1+len(s.Subgroups))
	if err != nil {
		return nil, err
	}
	s.Result = results[0]
	for i, result := range results[1:] {
		s.Subgroups[i].Result, s.Subgroups[i].Records = result, result.records()
	}
	s.addProof(spec, panel, row)
	return s, nil
}

// describe fills in all but the results.
func describe(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row) (*Score, error) {
	bins, err := binning.New(spec, row.Bins)
	if err != nil {
		return nil, fmt.Errorf("tally %d: %w", row.Tally, err)
	}
	s := &Score{
		Submission: hex.EncodeToString(row.Id),
		Tally:      row.Tally,
		Challenge:  spec.Name,
		Team:       row.Team,
		Title:      row.Title,
		Model:      hex.EncodeToString(row.Model),
		Saved:      time.UnixMilli(row.SavedMs).UTC(),
		Published:  time.UnixMilli(row.PublishedMs).UTC(),
		Entered:    row.Entered,
		Final:      row.Entered != 0,
		Rescores:   row.Rescores,
		Classes:    spec.Classes,
		Bins:       bins,
		Privacy:    PrivacyOf(spec, row),
	}
	for _, seat := range row.Cohort {
		if uint64(seat) >= uint64(len(panel.Seats)) {
			return nil, fmt.Errorf("tally %d names a hospital that has not enrolled", row.Tally)
		}
		s.Hospitals = append(s.Hospitals, panel.Seats[seat].Hospital)
		s.Records += panel.Seats[seat].Records
	}
	var enrolled uint64
	for _, seat := range panel.Seats {
		enrolled += seat.Records
	}
	s.Coverage = float64(s.Records) / float64(max(enrolled, 1))
	return s, nil
}

// exactResults returns the first so many results of a score without noise: that for all the records, and then each subgroup's.
func (s *Score) exactResults(spec *wire.ChallengeSpec, row *wire.Row, n int) ([]Result, error) {
	parts, err := ledger.Layout(spec).Split(row.Counts)
	if err != nil {
		return nil, err
	}
	results := make([]Result, n)
	for i, part := range parts[:n] {
		results[i].Matrix, results[i].Histogram = part.Matrix, part.Histogram
		results[i].Metrics, err = metrics.Compute(part.Matrix, part.Histogram, s.Bins)
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

// Metric returns the figure with this name, or nil if it is undefined or there is none.
func (s *Score) Metric(name string) *float64 { return s.Metrics.Named(name) }

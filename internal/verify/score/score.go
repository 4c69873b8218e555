// Package score is a published result in the form that people and scripts read.
package score

import (
	"encoding/hex"
	"fmt"
	"slices"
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

	// Entered is set for a score in a final: the tally of the submission that its team sent there.
	Entered uint64 `json:"entered,omitempty"`
	Final   bool   `json:"final"`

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
	s, err := describe(spec, panel, row)
	if err != nil {
		return nil, err
	}
	s.Result, s.Subgroups, err = Read(spec, s.Bins, row.Counts)
	if err != nil {
		return nil, err
	}
	s.addProof(spec, panel, row.Sampling)
	return s, nil
}

// Overall is [Of] without the subgroups, each of which costs as much time as the rest.
func Overall(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row) (*Score, error) {
	s, err := describe(spec, panel, row)
	if err != nil {
		return nil, err
	}
	parts, err := ledger.Layout(spec).Split(row.Counts)
	if err != nil {
		return nil, err
	}
	s.Matrix, s.Histogram = parts[0].Matrix, parts[0].Histogram
	s.Metrics, err = metrics.Compute(s.Matrix, s.Histogram, s.Bins)
	if err != nil {
		return nil, err
	}
	s.addProof(spec, panel, row.Sampling)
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
		Classes:    spec.Classes,
		Bins:       bins,
	}
	for _, seat := range row.Cohort {
		if uint64(seat) >= uint64(len(panel.Seats)) {
			return nil, fmt.Errorf("tally %d names a hospital that is not on its panel", row.Tally)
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

// Read returns the results in the decrypted counts of a submission with these bins.
func Read(spec *wire.ChallengeSpec, bins *binning.Bins, decrypted []uint64) (all Result, subgroups []Subgroup, _ error) {
	parts, err := ledger.Layout(spec).Split(decrypted)
	if err != nil {
		return all, nil, err
	}
	results := make([]Result, len(parts))
	for i, part := range parts {
		results[i].Matrix, results[i].Histogram = part.Matrix, part.Histogram
		if results[i].Metrics, err = metrics.Compute(part.Matrix, part.Histogram, bins); err != nil {
			return all, nil, err
		}
	}
	for _, grouping := range spec.Groupings {
		for _, value := range grouping.Values {
			g := Subgroup{Column: grouping.Column, Value: value, Result: results[1+len(subgroups)]}
			for _, count := range slices.Concat(g.Matrix...) {
				g.Records += count
			}
			subgroups = append(subgroups, g)
		}
	}
	return results[0], subgroups, nil
}

// Metric returns the figure with this name, or nil if it is undefined or there is none.
func (s *Score) Metric(name string) *float64 { return s.Metrics.Named(name) }

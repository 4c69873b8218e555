// Package score is a published result in the form that people and scripts read.
package score

import (
	"encoding/hex"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/metrics"
	"github.com/tallyboard/tallyboard/internal/wire"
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

	// InferenceProved means that each hospital proved its counts to be this model's results on its enrolled records.
	InferenceProved bool `json:"inference_proved"`

	// Matrix and Histogram are indexed first by true class.
	Classes   []string        `json:"classes"`
	Matrix    [][]uint64      `json:"matrix"`
	Histogram [][]uint64      `json:"histogram,omitempty"`
	Metrics   metrics.Metrics `json:"metrics"`
}

// Of returns the score in a row of a challenge's board.
func Of(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row) (_ *Score, err error) {
	s := &Score{
		Submission: hex.EncodeToString(row.Id),
		Tally:      row.Tally,
		Challenge:  spec.Name,
		Team:       row.Team,
		Title:      row.Title,
		Model:      hex.EncodeToString(row.Model),
		Saved:      time.UnixMilli(row.SavedMs).UTC(),
		Published:  time.UnixMilli(row.PublishedMs).UTC(),
		Classes:    spec.Classes,

		InferenceProved: row.InferenceProved,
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
	if s.Matrix, s.Histogram, err = ledger.Layout(spec).Split(row.Counts); err != nil {
		return nil, err
	}
	s.Metrics, err = metrics.Compute(s.Matrix, s.Histogram)
	return s, err
}

// Metric returns the figure with this name, or nil if it is undefined or there is none.
func (s *Score) Metric(name string) *float64 { return s.Metrics.Named(name) }

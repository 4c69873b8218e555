// Package score is a published result in the form that people and scripts read.
package score

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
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
	// Coverage is the share of all the records enrolled by its seal that the score covers.
	Coverage float64 `json:"coverage"`

	// InferenceProved means that each hospital proved inference, exactly or on a sample. Proof says which.
	InferenceProved bool  `json:"inference_proved"`
	Proof           Proof `json:"proof"`
	// Withdrawals is set if the terms let patients withdraw.
	Withdrawals *Withdrawals `json:"withdrawals,omitempty"`

	// Privacy says whether the counts are exact or have noise.
	Privacy Privacy `json:"privacy"`
	// Warning is [Score.NoiseWarning], for those who read the JSON.
	Warning string `json:"warning,omitempty"`
	// AllErrata lists those of the whole, of each table and of each subgroup. Erratum has them in words.
	AllErrata []Erratum `json:"errata,omitempty"`
	Erratum   string    `json:"erratum,omitempty"`

	// Entered is set for a score in a final: the tally of the submission that its team sent there.
	Entered uint64 `json:"entered,omitempty"`
	Final   bool   `json:"final"`
	// MayBeCentred means that its terms have a centred round. If the final gets that, this is only the first round, and the board says what ranks it.
	MayBeCentred bool `json:"may_be_centred,omitempty"`
	// Rescores is set for a submission's second score: the tally of its first, which left hospitals out.
	Rescores uint64 `json:"rescores,omitempty"`

	// Classes are set if the only target is a class.
	Classes []string `json:"classes,omitempty"`
	// Bins are those of the histograms, as the submission brought them. Those of several tables follow one another.
	Bins *binning.Bins `json:"bins,omitempty"`
	// SecondBins are those of a pair's second model.
	SecondBins *binning.Bins `json:"second_bins,omitempty"`
	Result
	Subgroups []Subgroup `json:"subgroups,omitempty"`

	// FiguresVersion is that of the formulas behind every figure: see docs/reference/metrics.md.
	FiguresVersion uint32 `json:"figures_version"`
	// RankBound is what ranks a score with noise: the challenge's figure, made worse by the most that luck is likely to have added.
	// Version 1 has none, and is ranked by the figure itself.
	RankBound *float64 `json:"rank_bound,omitempty"`

	rankBy   string
	merit    metrics.Merit // by that figure, which a board would otherwise work out again for each new score
	margin   float64
	unranked string
	isPair   bool // which a score that is kept only for ranking must still know
}

// Of returns the score in a row of a board, given the panel that it was scored on.
func Of(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row) (*Score, error) {
	return withErrata(spec, panel, row, spec.Groupings)
}

// Overall is [Of] without the subgroups, each of which costs as much time as the rest.
func Overall(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row) (*Score, error) {
	return withErrata(spec, panel, row, nil)
}

func withErrata(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row, groupings []*wire.Grouping) (*Score, error) {
	s, err := read(spec, panel, row, groupings)
	if err != nil {
		return nil, err
	}
	return s, s.addErrata(spec, panel, row, groupings)
}

func read(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row, groupings []*wire.Grouping) (*Score, error) {
	if err := version.Figures.Check(row.Figures); err != nil {
		return nil, err
	}
	layout, err := form.LayoutOfRow(spec, row)
	if err != nil {
		return nil, fmt.Errorf("tally %d: %w", row.Tally, err)
	}
	s, err := describe(spec, panel, row)
	if err != nil {
		return nil, err
	}
	s.Bins, s.SecondBins = binning.Joined(layout.Binning), binning.Joined(layout.Second)
	add := s.addResults
	if layout.IsPair() {
		add = s.addComparisons
	}
	if err := add(spec, layout, row, groupings); err != nil {
		return nil, err
	}
	s.addMerit(spec)
	s.Warning = s.NoiseWarning()
	s.addProof(spec, panel, row)
	s.addWithdrawals(spec)
	return s, nil
}

// describe fills in all but the bins and the results.
func describe(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row) (*Score, error) {
	if !form.IsDate(row.SavedMs) || !form.IsDate(row.PublishedMs) {
		return nil, fmt.Errorf("tally %d is not dated between the years 1970 and 9999", row.Tally)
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
		Classes:    target.OnlyClasses(spec.Targets),
		Privacy:    PrivacyOf(spec, row),

		MayBeCentred:   row.Entered != 0 && spec.CentredRound,
		FiguresVersion: max(row.Figures, 1),
	}
	for _, seat := range row.Cohort {
		if uint64(seat) >= uint64(len(panel.Seats)) {
			return nil, fmt.Errorf("tally %d names a hospital that has not enrolled", row.Tally)
		}
		s.Hospitals = append(s.Hospitals, panel.Seats[seat].Hospital)
		s.Records += panel.Seats[seat].Records
	}
	enrolled := lists.SumOf(panel.Seats[:seatsAtSeal(panel, row)], (*wire.Seat).GetRecords)
	s.Coverage = float64(s.Records) / float64(max(enrolled, 1))
	return s, nil
}

// Metric returns the figure with this name, or nil if it is undefined or there is none.
func (s *Score) Metric(name string) *float64 { return s.Metrics.Named(name) }

// Baseline is [Result.Baseline], but nil in a sealed final whose tables are too noisy to give it. The summed figure can be sharp all the same.
func (s *Score) Baseline(metric string) *float64 {
	if s.merit.FairShare != 0 && s.largeNoise() != "" {
		return nil
	}
	return s.Result.Baseline(metric)
}

// addMerit completes a score whose results are filled in.
func (s *Score) addMerit(spec *wire.ChallengeSpec) {
	tries := spec.Noise.GetScoresPerTeam()
	if s.Final {
		tries = 1
	}
	if s.Comparison != nil {
		s.isPair = true
		return
	}
	s.unranked = s.WhyUnranked(spec.RankBy)
	s.rankBy, s.merit, s.margin = spec.RankBy, s.formulas.Merit(spec.RankBy), metrics.Margin(tries)
	if s.Final && spec.SealedFinal {
		// A summed figure has the same noise for every finalist, so there is no luck to choose. Nor can a team choose to be hit by a hospital's.
		s.merit, s.unranked = s.scored.FinalistMerit(spec.RankBy), ""
		s.margin *= s.merit.FairShare
		if s.merit.Summed {
			s.margin = 0
		}
	}
	if s.Privacy.HasNoise() && s.FiguresVersion > 1 && s.merit.Figure != nil && s.unranked == "" {
		s.RankBound = new(s.merit.Bound(metrics.Find(s.rankBy), s.margin))
	}
}

// IsPair reports whether the score compares two models.
func (s *Score) IsPair() bool { return s.isPair || s.Comparison != nil }

// Merit returns what a board needs to know of the named figure, and how many standard deviations of noise it takes off.
func (s *Score) Merit(name string) (_ metrics.Merit, margin float64) {
	switch {
	case s.IsPair():
		return metrics.Merit{Standing: metrics.Unclear}, 0
	case name == s.rankBy:
		return s.merit, s.margin
	case s.formulas != nil:
		return s.formulas.Merit(name), s.margin
	case s.Metric(name) == nil:
		return metrics.Merit{Standing: metrics.Unclear}, 0
	}
	return metrics.Merit{Figure: s.Metric(name)}, 0
}

// WhyUnranked says why the named figure can give the score no rank, or returns "" if it can give one.
func (s *Score) WhyUnranked(name string) string {
	switch {
	case s.IsPair():
		return "it compares two models"
	case name == s.rankBy:
		return s.unranked
	case s.Metric(name) == nil:
		return cmp.Or(s.Metrics.LeftOut[name], "the figure has nothing to divide by")
	}
	return s.Metrics.Unranked[name]
}

// ForRanking is [Of] for one who needs only the score's place on its board. It keeps no counts and no figures.
func ForRanking(spec *wire.ChallengeSpec, panel *wire.Panel, row *wire.Row) (*Score, error) {
	s, err := read(spec, panel, row, nil)
	if err == nil {
		s.Submission, s.Model, s.Title, s.Warning, s.Proof, s.Withdrawals, s.Bins, s.Result = "", "", "", "", Proof{}, nil, nil, Result{}
		s.SecondBins = nil
	}
	return s, err
}

// seatsAtSeal returns how many hospitals had enrolled when a row was sealed. Later ones change nothing that it says.
func seatsAtSeal(panel *wire.Panel, row *wire.Row) int {
	if row.Seats == 0 { // the row is from no ledger, like a hospital's own result
		return len(panel.Seats)
	}
	return min(int(row.Seats), len(panel.Seats))
}

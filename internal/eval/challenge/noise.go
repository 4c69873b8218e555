package challenge

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// DefaultDelta is the δ of a challenge's budget unless its file gives one, and the δ at which a hospital's limit on ε holds.
	DefaultDelta = 1e-6
	// DefaultScoresPerTeam is for a challenge that does not say how long it is open.
	DefaultScoresPerTeam = 600

	noiseOff = "off"
	// budgetStep rounds a budget down. Processors can differ in the last bit of a logarithm,
	// and members must all read one file as the same spec.
	budgetStep = 1000
)

var errNoChoice = errors.New(`say whether scores have noise, since that is a trade-off which nobody can make for you:
  noise = { epsilon = 8, teams = 300, scores_per_team = 600 }
    protects each patient, however many teams collude. Scores are less sharp: the more of them and the fewer
    records, the more so. "tallyboard challenge check" shows how well they will rank, and terms that suit your records.
  noise = "off"
    publishes exact counts. A team can then read patients' outcomes, and whole records, with crafted models.
    Use it for public or synthetic records. A hospital joins only if it sets allow_exact_counts`)

// Noise is a challenge file's choice between noise and exact counts: a table, or the word "off".
type Noise struct {
	// Off publishes exact counts. That saves the error from noise, which was 0.0016 to 0.0019 in AUROC on 2 million records with 20% positives and a
	// public sample, and is greater on fewer. But a team can then read patients' outcomes and whole records. Neither choice suits all, so a file must
	// make one. Turn noise off only for records that are public or made up. See journal/2027-01-04-noise.md.
	Off bool `json:"-"`

	Epsilon       float64 `json:"epsilon"`
	Delta         float64 `json:"delta,omitempty"`
	Teams         uint32  `json:"teams"`
	ScoresPerTeam uint32  `json:"scores_per_team,omitempty"`
	// FundPerTeam pays for so many second scores for each team, where that is over 5% of its scores. Without it, a board of few scores cannot rank
	// every team again after a hospital leaves. A file that leaves it out has none, as earlier files had. The template sets it where it matters.
	FundPerTeam uint32 `json:"fund_per_team,omitempty"`
	// Withdrawals is how many patients each hospital may leave out of later scores. Without it, a patient's withdrawal takes the whole hospital out. The template
	// sets it. A file that leaves it out allows none, since a hospital could spend them on a rival's best results. See journal/2027-01-08-a-patient-withdraws.md.
	Withdrawals uint32 `json:"withdrawals,omitempty"`
	// Uniform gives a challenge of under 16 scores the noise of a larger one, where by default it is a study. A hospital that cheats can then push a count
	// by 3.5 of its own deviations, and not 14. It is off, since a score then spends a sixteenth of the budget at most, and has up to 15 times the noise on 30 hospitals.
	// Set it only to repeat the terms of a challenge from version 1. See journal/2027-01-08-studies.md.
	Uniform bool `json:"uniform,omitempty"`
	// Where challenges have the same records, epsilon is for them all. The first says what share
	// of that budget it Leaves, and each later one what share it Takes.
	// By default it leaves nothing, since a smaller share means more noise. Set Leaves if a later challenge may need these patients, as it cannot be set
	// afterwards. The gain was not measured. See journal/2027-01-04-same-records.md.
	Leaves float64 `json:"leaves,omitempty"`
	Takes  float64 `json:"takes,omitempty"`
}

// NoNoise returns the choice of exact counts.
func NoNoise() *Noise { return &Noise{Off: true} }

// noiseTable is a Noise without its methods.
type noiseTable Noise

// UnmarshalTOML takes "off" or a table.
func (n *Noise) UnmarshalTOML(value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return errors.New("the settings of noise must be finite numbers")
	}
	return n.UnmarshalJSON(data)
}

// UnmarshalJSON takes "off" or an object.
func (n *Noise) UnmarshalJSON(data []byte) error {
	if string(data) == strconv.Quote(noiseOff) {
		*n = Noise{Off: true}
		return nil
	}
	if !bytes.HasPrefix(data, []byte("{")) {
		return errNoChoice
	}
	strict := json.NewDecoder(bytes.NewReader(data))
	strict.DisallowUnknownFields()
	if err := strict.Decode((*noiseTable)(n)); err != nil {
		return fmt.Errorf("noise takes the numbers epsilon, delta, and leaves or takes, and the whole numbers teams, scores_per_team, fund_per_team and withdrawals: %w", err)
	}
	var given map[string]any
	_ = json.Unmarshal(data, &given) // it has just been decoded
	for name, value := range given {
		name = strings.ToLower(name)
		if value == 0.0 && name == "delta" {
			return errors.New("noise cannot have delta = 0; give more, or leave it out for the default")
		}
		if value == 0.0 && name == "scores_per_team" {
			return errors.New("noise cannot have scores_per_team = 0; for no scores before the final, leave it out and set leaderboard = false")
		}
	}
	return nil
}

// MarshalTOML writes the choice on one line.
func (n Noise) MarshalTOML() ([]byte, error) {
	if n.Off {
		return []byte(strconv.Quote(noiseOff)), nil
	}
	text := fmt.Appendf(nil, "{ epsilon = %v", n.Epsilon)
	text = appendGiven(text, "delta", n.Delta)
	text = fmt.Appendf(text, ", teams = %d", n.Teams)
	text = appendGiven(text, "scores_per_team", n.ScoresPerTeam)
	text = appendGiven(text, "fund_per_team", n.FundPerTeam)
	text = appendGiven(text, "withdrawals", n.Withdrawals)
	text = appendGiven(text, "uniform", n.Uniform)
	text = appendGiven(text, "leaves", n.Leaves)
	text = appendGiven(text, "takes", n.Takes)
	return append(text, " }"...), nil
}

// appendGiven adds a setting to an inline table, unless it is zero.
func appendGiven[T comparable](text []byte, name string, value T) []byte {
	if value == *new(T) {
		return text
	}
	return fmt.Appendf(text, ", %s = %v", name, value)
}

// MarshalJSON writes "off" or an object.
func (n Noise) MarshalJSON() ([]byte, error) {
	if n.Off {
		return json.Marshal(noiseOff)
	}
	return json.Marshal(noiseTable(n))
}

// setNoise needs the challenge's times.
func (f *File) setNoise(spec *wire.ChallengeSpec) error {
	n := f.Noise
	switch {
	case n == nil:
		return errNoChoice
	case n.Off:
		return nil
	case n.Teams == 0:
		return errors.New("noise needs teams, the most that will be invited, since they all share one privacy budget")
	case spec.NoBoard && (n.ScoresPerTeam != 0 || n.FundPerTeam != 0 || n.Uniform):
		return errors.New("with leaderboard = false nothing is scored before the final, so leave scores_per_team, fund_per_team and uniform out of the noise")
	case n.Epsilon < 0.01 || n.Epsilon != privacy.RoundEpsilon(n.Epsilon):
		return errors.New("noise needs an epsilon of at least 0.01, with at most two decimals; 8 is usual, and less protects more")
	}
	delta := cmp.Or(n.Delta, DefaultDelta)
	budget, err := privacy.Budget(n.Epsilon, delta)
	if err != nil {
		return fmt.Errorf("noise: %w", err)
	}
	if budget > 1000*budgetStep {
		budget -= budget % budgetStep
	}
	spec.Noise = &wire.Noise{Budget: budget, Delta: delta, Teams: n.Teams, FundPerTeam: n.FundPerTeam, Withdrawals: n.Withdrawals}
	if !spec.NoBoard {
		spec.Noise.ScoresPerTeam = cmp.Or(n.ScoresPerTeam, usualScores(spec))
		spec.Noise.Study = form.MayBeStudy(spec.Noise) && !n.Uniform
	}
	spec.Noise.LeftPerMille, err = n.leftPerMille(f.SameRecordsAs)
	return err
}

// leftPerMille returns the thousandths of the budget that are for other challenges on the same records.
func (n *Noise) leftPerMille(first string) (uint32, error) {
	share := cmp.Or(n.Leaves, n.Takes)
	perMille := math.Round(1000 * share)
	switch {
	case first == "" && n.Takes != 0:
		return 0, errors.New("noise: takes is for a challenge with same_records_as; the first on its records says what it leaves")
	case first != "" && (n.Takes == 0 || n.Leaves != 0):
		return 0, fmt.Errorf("noise needs takes, and not leaves: the share of the privacy budget that this challenge may spend, out of what %.64s left, such as takes = 0.5", first)
	case share < 0 || share >= 1 || perMille/1000 != share:
		return 0, errors.New("noise: leaves and takes are shares below 1, with at most three decimals, such as 0.5")
	case first != "":
		return 1000 - uint32(perMille), nil
	}
	return uint32(perMille), nil
}

// usualScores is a team's whole quota for every day on which the challenge is open, so that it never binds.
func usualScores(spec *wire.ChallengeSpec) uint32 {
	if spec.OpensMs <= 0 || spec.ClosesMs <= spec.OpensMs {
		return DefaultScoresPerTeam
	}
	days := uint64(ledger.Day(spec.ClosesMs-1)-ledger.Day(spec.OpensMs)) + 1
	return uint32(min(days*ledger.DailyQuota, math.MaxUint32))
}

func noiseOf(spec *wire.ChallengeSpec) *Noise {
	n := spec.Noise
	if n == nil {
		return NoNoise()
	}
	noise := &Noise{Epsilon: privacy.RoundEpsilon(privacy.Epsilon(n.Budget, n.Delta)), Delta: n.Delta, Teams: n.Teams, ScoresPerTeam: n.ScoresPerTeam, FundPerTeam: n.FundPerTeam, Withdrawals: n.Withdrawals}
	noise.Uniform = form.MayBeStudy(n) && !n.Study && !spec.NoBoard
	if spec.SameRecordsAs == "" {
		noise.Leaves = float64(n.LeftPerMille) / 1000
	} else {
		noise.Takes = float64(1000-n.LeftPerMille) / 1000
	}
	return noise
}

// UsualEpsilon, at [DefaultDelta], is the most that a hospital accepts unless its operator says otherwise.
const UsualEpsilon = 8

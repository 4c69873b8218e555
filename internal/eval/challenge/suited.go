package challenge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
)

const (
	// With under fewestScores for each team, a leaderboard teaches them too little to be worth the final's patients.
	fewestScores = 5
	// usualFund lets a board rank every team again three times, as hospitals leave or join. From fundedScores on, the usual 5% does that.
	usualFund, fundedScores = 3, 60
	// A final gets a centred round while its records times the outcome's variance are under so many times the root of its finalists.
	// Beyond that, noise moves the order less than a new draw of patients would.
	centredBelow = 500
)

// Proposal is some lines for a challenge's file, in place of any with the same keys, and the forecast with them.
type Proposal struct {
	Lines    []string  `json:"lines"`
	RankBy   string    `json:"rank_by"`
	Forecast *Forecast `json:"forecast"`
}

// Propose returns the terms that suit so many records: a leaderboard with the most scores that rank well, or else a sealed final alone.
// Its forecast is too noisy if even that is. The file must be one with noise that gives a spec, and its epsilon and its teams stay as they are.
// It returns nil if no terms can be changed so.
func (f File) Propose(p Population) *Proposal {
	spec, err := f.Spec()
	if err != nil {
		return nil
	}
	// A spread that is given is in the unit of one figure, and says nothing of another.
	rankings := slices.Compact([]string{cmp.Or(f.RankBy, spec.RankBy), "brier"})
	if p.Spread != 0 || spec.Targets[0].Loss != nil || len(spec.Targets[0].Classes) == 0 {
		rankings = rankings[:1]
	}
	if board := f.proposeBoard(p, rankings, spec.Noise.ScoresPerTeam); board != nil {
		return board
	}
	if f.SameRecordsAs != "" && !spec.NoBoard { // it must be of the same kind as the first on those records
		return nil
	}
	if f.RankBy == "" && p.Spread == 0 {
		return f.proposal(p, "", 0)
	}
	var best *Proposal
	for _, rankBy := range rankings {
		if other := f.proposal(p, rankBy, 0); best == nil || (other != nil && best.Forecast.TooNoisy && other.Forecast.Final.Tau > best.Forecast.Final.Tau) {
			best = other
		}
	}
	return best
}

// proposeBoard returns the leaderboard with the most scores, up to so many, that ranks well by one of these figures, or nil if there is none.
func (f File) proposeBoard(p Population, rankings []string, most uint32) (best *Proposal) {
	// Each try reads the sample again, so it tries only round numbers, by halving.
	tries := slices.DeleteFunc([]uint32{most, 400, 300, 200, 150, 100, 70, 50, 30, 20, 15, 10, 7, 5, 2, 1}, func(scores uint32) bool {
		return scores > most || (scores < fewestScores && f.Noise.Teams > 1) // one team validates a model, and ranks nobody
	})
	for _, rankBy := range rankings {
		tries = tries[:sort.Search(len(tries), func(i int) bool {
			tried := f.proposal(p, rankBy, tries[i])
			if tried == nil || tried.Forecast.TooNoisy || (tried.Forecast.Board.Tau < goodTau && f.Noise.Teams > 1) {
				return false
			}
			best = tried
			return true
		})]
	}
	return best
}

// proposal gives each team so many scores, or with 0 no leaderboard. It is nil if such terms are refused.
func (f File) proposal(p Population, rankBy string, scores uint32) *Proposal {
	noise := *f.Noise
	noise.ScoresPerTeam, noise.FundPerTeam, noise.Uniform = scores, 0, false
	if scores < fundedScores && scores*noise.Teams >= privacy.FewestScores {
		noise.FundPerTeam = min(usualFund, scores)
	}
	if scores*noise.Teams == 1 { // no later score could leave a patient out, and the bound for withdrawals would only blur this one
		noise.Withdrawals = 0
	}
	f.Noise, f.RankBy, f.ExpectedRecords = &noise, rankBy, p.Records
	var lines []string
	if scores == 0 {
		lines = f.dropBoard()
	} else if f.HasFinal() {
		f.SealedFinal, lines = new(true), []string{"sealed_final = true"}
	}
	wasCentred := f.CentredRound
	f.CentredRound = false
	spec, err := f.Spec()
	if err != nil {
		return nil
	}
	if spec.Noise.Study && spec.ProofSample != 0 && len(spec.Shape) == 0 && p.Records <= UsualRecords { // so few scores on a table can afford that
		lines = append(lines, `proof_sample = "all"`)
	}
	centred, finalists := proto.CloneOf(spec), ledger.MostFinalists(spec)
	centred.CentredRound, centred.Noise.Withdrawals = true, min(noise.Withdrawals, form.MaxCentredWithdrawals)
	if form.MayCentre(centred, finalists) && form.CheckSpec(centred) == nil && float64(p.Records)*p.Prevalence*(1-p.Prevalence) < centredBelow*math.Sqrt(float64(finalists)) {
		spec, noise.Withdrawals = centred, centred.Noise.Withdrawals
	}
	if spec.CentredRound || wasCentred {
		lines = append(lines, fmt.Sprint("centred_round = ", spec.CentredRound))
	}
	forecast, err := NewForecast(spec, p)
	if err != nil {
		return nil
	}
	written, _ := noise.MarshalTOML()
	lines = append([]string{fmt.Sprint("expected_records = ", p.Records), fmt.Sprintf("noise = %s", written)}, lines...)
	return &Proposal{append(lines, fmt.Sprintf("rank_by = %q", spec.RankBy)), spec.RankBy, forecast}
}

// dropBoard leaves a file only a sealed final, and returns the lines that do so.
func (f *File) dropBoard() []string {
	lines := []string{"leaderboard = false"}
	if f.Closes == nil {
		lines = append(lines, "# closes = YYYY-MM-DDTHH:MM:SSZ    # say when the final starts")
		f.Closes = timeOf(f.Opens.ms() + 1) // any time gives the same forecast
	}
	if f.Final != nil || f.SealedFinal != nil || f.FinalShortlist != 0 || f.FinalBins != 0 {
		lines = append(lines, "# and leave out final, sealed_final, final_shortlist and final_bins")
	}
	f.Leaderboard, f.Final, f.SealedFinal, f.FinalShortlist, f.FinalBins = new(false), nil, nil, 0, 0
	return lines
}

package bench

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/player"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A verdict has a sentence for each thing that went wrong.
type verdict struct {
	wrong, lost, broken []string
	// The clear took this much CPU time for so many scores.
	clearCPU, floorCPU time.Duration
	clearScores        int
}

// A counter returns, for each machine, its answer to each question.
type counter func([]player.Question) ([][]clear.Result, error)

func judge(h *history, count counter) (*verdict, error) {
	v := new(verdict)
	if err := v.compare(h, count); err != nil {
		return nil, err
	}
	for _, a := range h.attempts {
		if err := h.checkKept(a); err != nil {
			v.lost = append(v.lost, fmt.Sprintf("%v: %v", a, err))
		}
	}
	v.broken = h.brokenPromises()
	return v, nil
}

func (a *attempt) String() string {
	return fmt.Sprintf("submission %.12s (%s, from %s, due at %.1f s)", a.submission, a.Model.Kind, a.team, a.Due.Seconds())
}

// checkKept returns an error if a was confirmed as saved, and it or its score is no longer as it was shown.
func (h *history) checkKept(a *attempt) error {
	shown := h.shown.versions[a.submission]
	switch {
	case a.confirmation == nil:
		return nil
	case a.final == nil:
		return fmt.Errorf("it was saved, and cannot be read back: %w", a.finalErr)
	case a.final.Tally != a.confirmation.Tally || a.final.SavedHeight != a.confirmation.SavedHeight:
		return errors.New("it has moved to another place on the ledger")
	case len(shown) == 0:
		return nil
	case len(shown) == 1 && h.wasPublishedAfterReadBack(a):
		return nil
	case a.final.Score == nil || h.board[a.submission] == nil:
		return errors.New("its score was shown, and is gone")
	case len(shown) > 1 || !sameScore(a.final.Score, shown[0]):
		return errors.New("its score has changed")
	}
	return nil
}

// wasPublishedAfterReadBack reports whether a's score had been shown only by a receipt when it was read back, still sealed, and is on
// the ledger that the checker read later. The checker holds its counts and hospitals against that, and it is pending in the report.
func (h *history) wasPublishedAfterReadBack(a *attempt) bool {
	if h.shown.published[a.submission] || a.final.Stage != ledger.Decrypting || h.record.Ledger == nil {
		return false
	}
	return slices.ContainsFunc(h.record.Ledger.Tallies, func(t *wire.Tally) bool { return t.Number == a.final.Tally && t.Result != nil })
}

// compare checks every score that was ever shown against the clear, whether or not its team got a receipt.
func (v *verdict) compare(h *history, count counter) error {
	var questions []player.Question
	var owners []*attempt
	var scores []*score.Score
	var ends []int // of each score's questions
	for i, a := range h.attempts {
		for _, s := range h.shownOf(a) {
			cohort, err := h.cohortOf(s)
			err = errors.Join(err, checkSubject(a, s), checkKind(a, s))
			if err != nil {
				v.wrong = append(v.wrong, fmt.Sprintf("%v: %v", a, err))
				continue
			}
			for _, without := range h.mayLeaveOut(a, s) {
				questions = append(questions, player.Question{Arrival: i, Hospitals: cohort, Bins: a.bins, Noise: noiseQuestion(s), Without: without})
			}
			owners, scores, ends = append(owners, a), append(scores, s), append(ends, len(questions))
		}
	}
	answers, err := count(questions)
	if err != nil {
		return err
	}
	next := 0
	for i, end := range ends {
		var result clear.Result
		for fits := false; next < end && !fits; next++ {
			result = clear.Result{}
			for _, machine := range answers {
				result.Add(machine[next])
			}
			fits = checkCounts(scores[i], result) == nil
		}
		next = end
		v.clearCPU += result.CPU
		v.floorCPU += result.Floor
		v.clearScores++
		if err := errors.Join(checkCounts(scores[i], result), checkFigures(scores[i]), checkInference(scores[i], result)); err != nil {
			v.wrong = append(v.wrong, fmt.Sprintf("%v: %v", owners[i], err))
		}
	}
	return nil
}

// cohortOf returns the indexes of the hospitals that a score names, in rising order.
func (h *history) cohortOf(s *score.Score) (cohort []int, err error) {
	for i, name := range h.hospitals {
		if slices.Contains(s.Hospitals, name) {
			cohort = append(cohort, i)
		}
	}
	if len(cohort) == 0 || len(cohort) != len(s.Hospitals) {
		return cohort, fmt.Errorf("its score names %q, which is no set of this run's hospitals", s.Hospitals)
	}
	return cohort, nil
}

func checkSubject(a *attempt, s *score.Score) error {
	if a.Expect == workload.RefusedMalformed {
		return errors.New("it has a score, and is no model")
	}
	if s.Team != a.team || s.Challenge != a.challenge || s.Model != a.modelHash {
		return fmt.Errorf("its score is for model %.12s of %s in %s", s.Model, s.Team, s.Challenge)
	}
	if a.bins != nil && (s.Bins == nil || !proto.Equal(a.bins, &wire.Bins{Edges: s.Bins.Edges, Risks: s.Bins.Risks, Cuts: s.Bins.Cuts})) {
		return errors.New("its score has other bins than its team sent")
	}
	return nil
}

func checkKind(a *attempt, s *score.Score) error {
	if s.Privacy.HasNoise() != a.noisy || a.noisy != (s.Signed != nil) {
		return fmt.Errorf("its score is of the kind %q; noise was due: %t", s.Privacy.Kind, a.noisy)
	}
	if sums := sumsOf(s); (a.loss == "") != (len(sums) == 0) || (len(sums) > 0 && sums[0].Figure != string(a.loss)) {
		return fmt.Errorf("its score has the sums %v, and its challenge the loss %q", sums, a.loss)
	}
	return nil
}

// decrypted returns the counts that the ledger published for a score. With noise, they are signed, and there is no matrix beside a histogram.
func decrypted(s *score.Score) (counts []int64) {
	if s.Tables == nil {
		return decryptedTable(&s.Counted)
	}
	for _, table := range s.Tables {
		counts = append(counts, decryptedTable(&table.Counted)...)
	}
	return counts
}

func decryptedTable(s *score.Counted) (counts []int64) {
	switch {
	case s.Signed == nil:
		for _, count := range slices.Concat(slices.Concat(s.Matrix, s.Histogram)...) {
			counts = append(counts, int64(count))
		}
		return counts
	case s.Signed.Histogram != nil:
		return slices.Concat(s.Signed.Histogram...)
	}
	return slices.Concat(s.Signed.Matrix...)
}

func sumsOf(s *score.Score) []metrics.Sum {
	if s.Signed == nil {
		return nil
	}
	if s.Signed.Remaining != nil {
		return append(slices.Clip(s.Signed.Sums), *s.Signed.Remaining)
	}
	return s.Signed.Sums
}

func noiseQuestion(s *score.Score) *player.NoiseQuestion {
	if !s.Privacy.HasNoise() {
		return nil
	}
	id, _ := hex.DecodeString(s.Submission)     // a wrong one gives wrong noise
	coin, _ := hex.DecodeString(s.Privacy.Coin) // expected refuses a bad one
	q := &player.NoiseQuestion{TallyID: id, Width: privacy.Width(s.Privacy.Width), Counts: len(decrypted(s))}
	copy(q.Coin[:], coin)
	for range sumsOf(s) {
		q.Counts, q.OfSums = q.Counts+1, append(q.OfSums, privacy.Width(clear.SumWidth(uint64(s.Privacy.Width))))
	}
	return q
}

// expected returns what decrypted must give: the counts in the clear, plus or minus any noise, as the score's coin says.
func expected(s *score.Score, result clear.Result) ([]int64, error) {
	var counts []int64
	for _, count := range result.Counts {
		counts = append(counts, int64(count))
	}
	if !s.Privacy.HasNoise() {
		return counts, nil
	}
	coin, err := hex.DecodeString(s.Privacy.Coin)
	if err != nil || len(coin) != tally.CoinSize {
		return nil, errors.New("its score has noise and no coin")
	}
	if matrix := len(s.Classes) * len(s.Classes); len(counts) > matrix && s.Tables == nil {
		counts = counts[matrix:]
	}
	if len(counts) != len(result.Noise) {
		return nil, fmt.Errorf("its score has noise on %d counts, and should on %d", len(decrypted(s)), len(counts))
	}
	for i, width := range noiseQuestion(s).Widths() {
		counts[i] += int64(result.Noise[i]) - 4*int64(width)*int64(len(s.Hospitals))
	}
	return counts, nil
}

func checkCounts(s *score.Score, result clear.Result) error {
	got := decrypted(s)
	for _, sum := range sumsOf(s) {
		got = append(got, sum.Total)
	}
	want, err := expected(s, result)
	if err != nil {
		return err
	}
	if len(got) != len(want) {
		return fmt.Errorf("its score has %d counts, and the clear has %d", len(got), len(want))
	}
	for i := range want {
		if got[i] != want[i] {
			return fmt.Errorf("count %d of its score is %d, and %d in the clear", i, got[i], want[i])
		}
	}
	return nil
}

// checkInference requires a proof exactly where the model has an integer one, and that to be close to the original.
func checkInference(s *score.Score, result clear.Result) error {
	if due := result.Original != nil; s.InferenceProved != due {
		return fmt.Errorf("its score says that inference was proved: %t; a proof was due: %t", s.InferenceProved, due)
	}
	var moved, records uint64
	for i, count := range result.Original {
		moved, records = moved+count-min(count, result.Counts[i]), records+count
	}
	if moved > 2+records/200 {
		return fmt.Errorf("its integer model and the original differ on at least %d of %d records", moved, records)
	}
	return nil
}

package audit

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The promises' numbers, written again so that a change to the rules cannot move them.
const (
	dailyQuota   = 20
	minHospitals = 5
)

// Check returns the verdicts on all that has been observed.
func (r *Record) Check() []Check {
	tallies := r.inOrder()
	sealed := slices.DeleteFunc(slices.Clone(tallies), func(t *wire.Tally) bool { return t.Seal == nil || isSpare(t) }) // which sums no report of its own
	seals, testSets := r.seals, r.testSets
	seals.Name, seals.Claim = "seals", fmt.Sprintf(
		"%d of %d tallies have been sealed, each once and before its score; no submission, seal or score ever changed or disappeared", len(sealed), len(tallies))
	testSets.Name, testSets.Claim = "test sets", fmt.Sprintf("none of the %d enrolled test sets changed after its challenge opened", len(r.enrolments))
	charged := slices.DeleteFunc(tallies, func(t *wire.Tally) bool { return t.Job != nil })
	scores := slices.DeleteFunc(slices.Clone(charged), func(t *wire.Tally) bool { return t.Step != nil })
	firstScores := slices.DeleteFunc(slices.Clone(scores), isRescore)
	submissions := slices.DeleteFunc(slices.Clone(firstScores), isFinalist)
	return []Check{
		quotas(submissions), r.times(firstScores), r.checkFinals(firstScores), r.centredRounds(charged), r.checkEpochs(scores), r.checkRescoring(scores), r.checkSetAside(scores), r.proofsDue(scores),
		seals, testSets, r.cohorts(sealed), r.subtraction(sealed), r.shares(sealed), r.checkBoards(scores), r.budgets(sealed), r.noise(charged), r.sharedRecords(), r.checkInvitations(),
	}
}

func (r *Record) inOrder() []*wire.Tally {
	return slices.SortedFunc(maps.Values(r.tallies), func(a, b *wire.Tally) int { return cmp.Compare(a.Number, b.Number) })
}

func submissionOf(t *wire.Tally) *wire.Submission {
	submission := new(wire.Submission)
	_ = proto.Unmarshal(t.Submission.GetPayload(), submission) // what is left of a bad one fails the checks
	return submission
}

// quotas goes by each submission's team, whichever of its keys signed, and by the time of the block that saved it.
func quotas(tallies []*wire.Tally) Check {
	c := Check{Name: "quotas"}
	owners := map[string]string{} // by key
	used, most, seen := map[[2]string]int{}, 0, map[[4]string]uint64{}
	for _, t := range tallies {
		key, submission := string(t.Submission.GetAuthor()), submissionOf(t)
		owners[key] = cmp.Or(owners[key], t.Team)
		team := owners[key]
		day := time.UnixMilli(t.Saved.GetTimeMs()).UTC().Format(time.DateOnly)
		if asked := time.Unix(0, 0).UTC().AddDate(0, 0, int(submission.Day)).Format(time.DateOnly); asked != day {
			c.find("tally %d was saved on %s, and its team asked for %s", t.Number, day, asked)
		}
		used[[2]string{team, day}]++
		n := used[[2]string{team, day}]
		most = max(most, n)
		if n > dailyQuota {
			c.find("tally %d is submission number %d of %s on %s", t.Number, n, t.Team, day)
		}
		same := [4]string{key, submission.Challenge, string(submission.Model), string(wire.Encode(submission.Bins))}
		if first, twice := seen[same]; twice {
			c.find("tallies %d and %d are the same submission", first, t.Number)
		}
		seen[same] = t.Number
	}
	c.Claim = fmt.Sprintf("each of %d submissions was saved once, and the most that a team had in a UTC day is %d, of %d allowed", len(tallies), most, dailyQuota)
	return c
}

func (r *Record) least(panel string) int {
	return max(minHospitals, int(r.challenges[r.panels[panel].GetChallenge()].GetSpec().GetMinHospitals()))
}

func (r *Record) cohorts(sealed []*wire.Tally) Check {
	c := Check{Name: "cohorts", Claim: fmt.Sprintf("each of %d cohorts has at least its challenge's minimum of different hospitals, all enrolled, with one report each", len(sealed))}
	for _, t := range sealed {
		seats, keys := r.panels[t.Panel].GetSeats(), map[string]bool{}
		for _, seat := range t.Seal.Cohort {
			if uint64(seat) < uint64(len(seats)) {
				keys[string(r.enrolments[t.Panel+"/"+seats[seat].Hospital].GetKey())] = true
			}
		}
		delete(keys, "")
		if len(keys) != len(t.Seal.Cohort) || len(keys) != len(t.Seal.Reports) || len(keys) < r.least(t.Panel) {
			c.find("tally %d has %d enrolled hospitals in %d places with %d reports, and K is %d",
				t.Number, len(keys), len(t.Seal.Cohort), len(t.Seal.Reports), r.least(t.Panel))
		}
	}
	return c
}

// subtraction checks the rule against subtraction by linear algebra, and knows nothing of cells.
// A sealed sum counts as decrypted, since its shares may have gone out. It takes together all challenges on the same records.
func (r *Record) subtraction(sealed []*wire.Tally) Check {
	c := Check{Name: "subtraction"}
	cohorts, seen := map[string][][]int{}, map[string]bool{}
	hospitals, least := map[string][]string{}, map[string]int{}
	for _, t := range sealed {
		records, seats := r.recordsOf(t.Panel), r.panels[t.Panel].GetSeats()
		least[records] = max(least[records], r.least(t.Panel))
		var covered []int
		for _, seat := range t.Seal.Cohort {
			name := fmt.Sprint("seat ", seat)
			if uint64(seat) < uint64(len(seats)) {
				name = seats[seat].Hospital
			}
			if !slices.Contains(hospitals[records], name) {
				hospitals[records] = append(hospitals[records], name)
			}
			covered = append(covered, slices.Index(hospitals[records], name))
		}
		if name := fmt.Sprint(records, covered); !seen[name] {
			seen[name], cohorts[records] = true, append(cohorts[records], covered)
		}
	}
	for _, records := range slices.Sorted(maps.Keys(cohorts)) {
		switch leak, err := cohort.Exposed(cohorts[records], least[records]); {
		case err != nil:
			c.find("%s: %v", records, err)
		case leak != nil:
			names := lists.Pick(hospitals[records], leak.Hospitals)
			c.find("on %s, a combination of %d sums covers only %v", records, len(leak.Weights), names)
		}
	}
	c.Claim = fmt.Sprintf("no linear combination of the sums over %d different cohorts covers fewer hospitals than that minimum", len(seen))
	return c
}

// checkBoards builds each board again from the tallies.
func (r *Record) checkBoards(tallies []*wire.Tally) Check {
	c := Check{Name: "boards"}
	unlisted, published := map[uint64]*wire.Tally{}, 0
	for _, t := range tallies {
		if t.Result != nil {
			unlisted[t.Number] = t
			published++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.boards)) {
		var chain []byte
		for n := range r.boards[name].Rows {
			row := r.rows[fmt.Sprint(name, "/", n)]
			t := unlisted[row.GetTally()]
			if t == nil || boardOf(t) != name || !proto.Equal(row, rowOf(t)) {
				c.find("row %d of %s is not a published score, or is there twice", n, name)
				break
			}
			delete(unlisted, t.Number)
			chain = wire.Digest("board", chain, wire.Encode(row))
		}
		if !bytes.Equal(chain, r.boards[name].Chain) {
			c.find("the hash chain of the board of %s is not that of its scores", name)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(unlisted)) {
		c.find("the score of tally %d is on no board", number)
	}
	c.Claim = fmt.Sprintf("the boards hold each of the %d published scores once, as it was published, and nothing else", published)
	return c
}

func rowOf(t *wire.Tally) *wire.Row {
	submission, dated := submissionOf(t), t.Result.At
	if t.Figures > 1 {
		dated = t.Seal.GetAt()
	}
	return &wire.Row{
		Tally: t.Number, Entered: t.Entered, Rescores: t.Rescores, Id: t.Id, Team: t.Team, Title: submission.Title, Model: submission.Model,
		SavedMs: t.Saved.GetTimeMs(), PublishedMs: dated.GetTimeMs(), Cohort: t.Seal.GetCohort(), Counts: t.Result.Counts,
		Bins: submission.Bins, Sampling: cmp.Or(t.Seal.GetSampling(), t.Sampling), Seats: t.Seal.GetSeats(), WithoutCoin: t.Seal.GetWithoutCoin(),
		NoiseWidth: t.NoiseWidth, Spent: t.Seal.GetSpent(), Coin: t.Result.Coin, Figures: t.Figures, Dropouts: t.Seal.GetDropouts(),
		AfterResult: t.Seal.GetAfterResult(),
	}
}

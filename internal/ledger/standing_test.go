package ledger_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A contest has 24 teams and 20 hospitals of unequal sizes. Each model has an accuracy of its own, on any patients.
type contest struct {
	*stage
	random *rand.Rand
	spec   *wire.ChallengeSpec
	away   []uint32
	scores []*score.Score
	watch  func() // called after each score
}

const contestants = 24

func newContest() *contest {
	c := &contest{stage: &stage{Consortium: lt.New(4)}, random: rand.New(rand.NewPCG(1, 2)), watch: func() {}}
	var (
		records []uint64
		teams   []string
	)
	for seat := range uint64(20) {
		records = append(records, 1000*(20/(seat+1)))
	}
	for i := range contestants {
		teams = append(teams, fmt.Sprint("team", i))
	}
	c.spec = c.Spec("sepsis")
	c.spec.RankBy = "accuracy"
	c.Launch(c.spec, records, teams...)
	return c
}

func accuracyPerMille(submission uint64) uint64 { return 500 + submission*37%499 }

// submit has some models scored, from teams in a range.
func (c *contest) submit(models, fromTeam, toTeam int) {
	for range models {
		number := c.save(fmt.Sprint("team", fromTeam+c.random.IntN(toTeam-fromTeam)))
		c.report(number, firstSeats(20, c.away...)...)
		c.wait(time.Minute, c.sealed(number))
		c.settle()
	}
}

// settle does all that is asked, until the ledger is at rest.
func (c *contest) settle() {
	for busy := true; busy; {
		before := string(c.At.Root)
		c.Block()
		countReports(c.Consortium, firstSeats(20, c.away...), ledger.DutyOn(lt.Must(c.View().Hospital("h19")), "sepsis/test").Owed...)
		for _, number := range lt.Must(c.View().Agenda()).Decrypting {
			c.publish(c.Tally(number))
		}
		busy = before != string(c.At.Root)
	}
}

// publish has the first member lie about the merit.
func (c *contest) publish(t *wire.Tally) {
	panel, row := lt.Must(c.View().Panel(t.Panel)), lt.Must(state.RowOf(t))
	var half uint64
	for _, seat := range t.Seal.Cohort {
		half += panel.Seats[seat].Records / 2
	}
	right := half * accuracyPerMille(cmp.Or(t.Rescores, t.Number)) / 1000
	row.Counts = []uint64{right, half - right, half - right, right}
	merit := board.Merit(lt.Must(score.Of(c.spec, panel, row)), c.spec.RankBy)
	c.Accept(lt.Each(c.Quorum(), func(member uint32) []byte {
		d := &wire.Decryption{Tally: t.Number, Counts: row.Counts, ShareSet: wire.Hash(nil), Sharing: form.Sharing(lt.Must(c.View().Terms(t)).Key), Merit: merit}
		if member == 0 {
			d.Merit = -merit
		}
		return c.Vouch(member, &wire.Vouch{Decryptions: []*wire.Decryption{d}})
	})...)
	c.scores = append(c.scores, lt.Must(score.Of(c.spec, panel, lt.Must(state.RowOf(c.Tally(t.Number))))))
	c.watch()
}

// idle lets an absence last.
func (c *contest) idle() {
	c.Rest(form.PatienceMs(c.spec))
	c.settle()
}

// ranked returns the percentage of the teams with a score that the board's first group has, and of those that it has by their best model.
func (c *contest) ranked() (atAll, byBest int, lead board.Group) {
	best, shown := map[string]uint64{}, map[string]uint64{}
	for _, s := range c.scores {
		best[s.Team] = max(best[s.Team], accuracyPerMille(cmp.Or(s.Rescores, s.Tally)))
	}
	lead = board.New(c.spec, c.scores, false).On(lt.Must(board.BaseOf(c.View().View, c.spec.Name))).Groups[0]
	for _, s := range lead.Scores {
		shown[s.Team] = max(shown[s.Team], accuracyPerMille(cmp.Or(s.Rescores, s.Tally)))
	}
	for team := range shown {
		if shown[team] == best[team] {
			byBest++
		}
	}
	return 100 * len(shown) / len(best), 100 * byBest / len(best), lead
}

func TestABoardRanksEveryTeamWhileAHospitalStaysAwayAndAfterItReturns(t *testing.T) {
	c := newContest()
	wantWhole := func(when string) {
		t.Helper()
		_, byBest, lead := c.ranked()
		if hasAll := len(lead.Hospitals) == 20; byBest != 100 || hasAll != (c.away == nil) {
			t.Fatalf("%s, the board has the best of %d%% of the teams, over %v", when, byBest, lead.Hospitals)
		}
	}
	c.submit(16, 0, 12)
	for round, seat := range []uint32{2, 0} {
		c.watch, c.away = func() {}, []uint32{seat}
		c.submit(10, 8, 18+3*round)
		c.idle()
		wantWhole("once the absence has lasted")
		c.watch = func() {
			if atAll, _, lead := c.ranked(); atAll < 95 {
				t.Fatalf("after score %d, the board has %d%% of the teams, over %v", len(c.scores), atAll, lead.Hospitals)
			}
		}
		c.submit(6, 8, 21+3*round)
		wantWhole("later in the absence")

		c.away = nil
		c.Accept(c.Working(lt.HospitalName(seat)))
		c.settle()
		wantWhole("after the return")
	}
}

func TestABriefAbsenceMovesNoBoard(t *testing.T) {
	c := newContest()
	c.submit(8, 0, 2)
	c.away = []uint32{2}
	c.submit(8, 0, 2)
	if _, _, lead := c.ranked(); len(lead.Hospitals) != 20 || len(c.scores) != 16 {
		t.Errorf("there are %d scores, and the board is over %v", len(c.scores), lead.Hospitals)
	}
}

// The budget has four scores to spare, and ada's narrow ones come first.
func TestATightBudgetScoresEveryTeamsBestAgainFirst(t *testing.T) {
	s := newStage(50, func(spec *wire.ChallengeSpec) {
		spec.Noise = &wire.Noise{Budget: 1e7, Delta: 1e-6, Teams: 2, ScoresPerTeam: 40}
	})
	var numbers []uint64
	for _, team := range append(slices.Repeat([]string{"ada"}, 10), "bob") {
		numbers = append(numbers, s.save(team))
	}
	s.serve(nil, firstSeats(49)...)
	s.wait(time.Minute, s.sealed(numbers[10]))
	s.serve(nil, firstSeats(49)...)
	s.Accept(s.Working("h49"))
	s.serve(nil, firstSeats(50)...)
	if s.status(numbers[0]).RescoredAs == 0 || s.status(numbers[10]).RescoredAs == 0 || s.status(numbers[9]).Standing != ledger.AgainIfPaid {
		t.Errorf("the queues are %v", s.queuedTeams())
	}
}

// It can return only by delivering, and no team submits again.
func TestAHospitalThatWasStalledForLongReturnsToAQuietBoard(t *testing.T) {
	s := newStage(10, nil)
	number := s.save("ada")
	s.report(number, firstSeats(9)...)
	s.wait(2*time.Minute, s.sealed(number), 9)
	s.serve(nil, firstSeats(9)...)
	s.BlockAt(s.At.TimeMs+time.Hour.Milliseconds(), s.NextProposer())
	s.serve(nil, firstSeats(10)...)
	if again := s.status(number).RescoredAs; again == 0 || len(s.Tally(again).GetSeal().GetCohort()) != 10 {
		t.Error("the submission has no score over everyone")
	}
}

func TestEachScoreOfASubmissionHasAReceipt(t *testing.T) {
	s := newStage(10, nil)
	scoreWithout := func(number uint64, away ...uint32) {
		vouch := new(wire.Vouch)
		for _, seat := range firstSeats(10, away...) {
			vouch.Reports = append(vouch.Reports, s.Keep(number, seat, s.Report(number, seat)))
		}
		s.Accept(s.Vouches(s.Quorum(), vouch)...)
		s.wait(time.Minute, s.sealed(number))
		s.Publish(number)
		if _, err := receipt.NewVerifier(s.Trust).Verify(wire.Encode(s.Receipt(number))); err != nil {
			t.Errorf("tally %d: %v", number, err)
		}
	}
	first := s.save("ada")
	scoreWithout(first, 9)
	s.Accept(s.Working("h9"))
	scoreWithout(s.status(first).RescoredAs)
	s.revoke(0)
	scoreWithout(s.save("bob"), 0)
	third := s.Tally(s.status(first).RescoredAs)
	if third.EarlierRescores != 1 {
		t.Fatalf("the latest is tally %d", third.Number)
	}
	scoreWithout(third.Number, 0)
}

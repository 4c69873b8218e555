package ledger_test

import (
	"cmp"
	"fmt"
	"maps"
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
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A race is a stage on whose hospitals every model does better or worse, by far more than the models differ.
type race struct {
	*stage
	ease   []uint64          // by seat, what it adds to a model's accuracy, in thousandths
	skill  map[uint64]uint64 // likewise, by submission
	away   []uint32
	scores []*score.Score
}

const racePatients = 2000

func newRace(ease []uint64) *race {
	r := &race{stage: &stage{Consortium: lt.New(4)}, ease: ease, skill: map[uint64]uint64{}}
	spec := r.Spec("sepsis")
	spec.ClosesMs = lt.Founded.Add(6 * time.Hour).UnixMilli()
	r.Launch(spec, equalSets(len(ease), racePatients), "ada", "bob", "eve")
	return r
}

func (r *race) submit(team string, skill uint64) uint64 {
	number := r.save(team)
	r.skill[number] = skill
	r.settle()
	return number
}

func (r *race) present() []uint32 { return firstSeats(uint32(len(r.ease)), r.away...) }

// settle has the hospitals that are present do all that they are asked, until the ledger is at rest.
func (r *race) settle() {
	for before := ""; before != string(r.At.Root); {
		before = string(r.At.Root)
		r.BlockAt(r.At.TimeMs+500, r.NextProposer())
		for _, number := range lt.Must(r.View().Agenda()).Collecting {
			if progress := lt.Must(r.View().Progress(number)); slices.ContainsFunc(r.present(), func(seat uint32) bool { return ledger.Counted(progress, seat) == nil }) {
				r.report(number, slices.DeleteFunc(r.present(), func(seat uint32) bool { return ledger.Counted(progress, seat) != nil })...)
			}
		}
		for _, number := range lt.Must(r.View().Agenda()).Decrypting {
			r.publish(r.Tally(number))
		}
	}
}

func (r *race) publish(t *wire.Tally) {
	status, row := r.status(t.Number), lt.Must(state.RowOf(t))
	var right, half uint64
	for _, seat := range t.Seal.Cohort {
		right, half = right+500+r.ease[seat]+r.skill[cmp.Or(t.Rescores, t.Number)], half+racePatients/2
	}
	row.Counts = []uint64{right, half - right, half - right, right}
	d := &wire.Decryption{Tally: t.Number, Counts: row.Counts, ShareSet: wire.Hash(nil), Sharing: form.Sharing(lt.Must(r.View().Terms(t)).Key)}
	d.Merit = board.Merit(lt.Must(score.Of(status.Spec, status.Panel, row)), "accuracy")
	r.Accept(r.Vouches(r.Quorum(), &wire.Vouch{Decryptions: []*wire.Decryption{d}})...)
	r.scores = append(r.scores, lt.Must(score.Of(status.Spec, status.Panel, lt.Must(state.RowOf(r.Tally(t.Number))))))
}

// comeBack brings back the hospitals that are away.
func (r *race) comeBack() {
	r.Block(lt.Each(r.away, func(seat uint32) []byte { return r.Working(lt.HospitalName(seat)) })...)
	r.away = nil
	r.settle()
}

func (r *race) rest(d time.Duration) {
	r.Rest(d.Milliseconds())
	r.settle()
}

// first returns the board's first group, and the submission that ranks each team there.
func (r *race) first() (board.Group, map[string]uint64) {
	base := lt.Must(board.BaseOf(r.View().View, "sepsis"))
	group, by := board.New(lt.Must(r.View().Challenge("sepsis")).Spec, r.scores, false).On(base).Groups[0], map[string]uint64{}
	for _, s := range slices.Backward(group.Scores) {
		by[s.Team] = cmp.Or(s.Rescores, s.Tally)
	}
	return group, by
}

// G3. The oracle knows only each model's skill.
func TestFaultsDoNotChangeTheModelThatRanksATeam(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, ease := rand.New(rand.NewPCG(seed, 3)), make([]uint64, 11+seed%2*5)
			for seat := range ease {
				ease[seat] = random.Uint64N(2) * 400
			}
			r, want := newRace(ease), map[string]uint64{}
			submit := func(team string, skill int) {
				if number := r.submit(team, uint64(skill)); want[team] == 0 || uint64(skill) > r.skill[want[team]] {
					want[team] = number
				}
			}
			for _, skill := range random.Perm(15) {
				submit([]string{"ada", "bob", "eve"}[random.IntN(3)], skill+1)
				switch event := random.IntN(4); {
				case event == 0:
					r.rest(6 * time.Minute)
				case event == 1:
					r.comeBack()
				case r.away == nil:
					r.away = []uint32{random.Uint32N(uint32(len(ease)))}
				}
			}
			r.comeBack()
			r.revoke(random.Uint32N(uint32(len(ease))))
			submit("ada", 0)
			if _, got := r.first(); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Errorf("the teams are ranked by %v, and their best are %v", got, want)
			}
		})
	}
}

// G2
func TestATeamThatWillNotBeScoredAgainHoldsUpNoRank(t *testing.T) {
	for name, dropOut := range map[string]func(*race, uint64){
		"it renounces its key": func(r *race, _ uint64) { r.Accept(renouncing(r.Consortium, "ada")) },
		"it is revoked":        func(r *race, _ uint64) { revokeParty(r.Consortium, "ada") },
		"its second score is set aside": func(r *race, first uint64) {
			r.Accept(r.Working("h9"))
			r.Pass(lt.SetAsideMotion(r.Tally(r.status(first).RescoredAs).Id, wire.Grounds_GROUNDS_REQUESTED))
		},
	} {
		r := newRace(make([]uint64, 10))
		r.away = []uint32{9}
		first := r.submit("ada", 30)
		r.submit("bob", 20)
		r.submit("eve", 10)
		r.rest(6 * time.Minute)
		dropOut(r, first)
		r.comeBack()
		if group, by := r.first(); len(group.Hospitals) != 10 || len(by) != 2 {
			t.Errorf("%s: the first group has %v, over %v", name, by, group.Hospitals)
		}
	}
}

func TestTheBoardOfAChallengeThatIsOverFollowsNoHospitalThatLeavesOrJoins(t *testing.T) {
	for name, change := range map[string]func(*race){
		"one is switched off for good": func(r *race) {
			r.away = []uint32{9}
			r.rest(6 * time.Minute)
		},
		"five join": func(r *race) {
			r.addFiveLatecomers()
			r.comeBack()
		},
	} {
		r := newRace(make([]uint64, 10))
		r.submit("ada", 30)
		r.submit("bob", 20)
		r.rest(6 * time.Hour)
		change(r)
		if group, by := r.first(); len(group.Hospitals) != 10 || len(by) != 2 {
			t.Errorf("%s: the first group has %v, over %v", name, by, group.Hospitals)
		}
	}
}

// F100
func TestAResultNeverMoves(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	changes := map[string]func(*race){
		"one is revoked": func(r *race) { r.revoke(0); r.away = append(r.away, 0) },
		"five join":      (*race).addFiveLatecomers,
	}
	for name, change := range changes {
		for _, oneIsGone := range []bool{false, true} {
			r := newRace(make([]uint64, 10))
			if oneIsGone {
				r.away = []uint32{9}
			}
			want := map[string]uint64{"ada": r.submit("ada", 30), "bob": r.submit("bob", 20)}
			r.submit("ada", 10)
			r.rest(6 * time.Hour)
			result, _ := r.first()
			change(r)
			r.rest(6 * time.Minute)
			if group, by := r.first(); !slices.Equal(group.Hospitals, result.Hospitals) || !maps.Equal(by, want) {
				t.Errorf("%s after a close: the result over %v gave way to %v, over %v", name, result.Hospitals, by, group.Hospitals)
			}
			if !oneIsGone {
				continue
			}
			r.Accept(r.Working("h9"))
			r.away = r.away[1:]
			r.rest(time.Second)
			if group, by := r.first(); !maps.Equal(by, want) || !slices.Equal(group.Hospitals, result.Hospitals) {
				t.Errorf("%s after a close, and one returns: the result over %v is now %v, over %v", name, result.Hospitals, by, group.Hospitals)
			}
		}
	}
}

func TestASubmissionThatIsScoredLongAfterTheCloseStillCounts(t *testing.T) {
	r := newRace(make([]uint64, 10))
	r.submit("ada", 10)
	middling := r.submit("bob", 20)
	strong := r.save("ada")
	r.skill[strong] = 30
	r.BlockAt(r.At.TimeMs+(6*time.Hour).Milliseconds(), r.NextProposer())
	r.revoke(9)
	r.away = []uint32{9}
	r.rest(time.Minute)
	if group, by := r.first(); by["ada"] != strong || by["bob"] != middling {
		t.Errorf("the first group has %v, over %v", by, group.Hospitals)
	}
}

func (r *race) addFiveLatecomers() {
	for seat := uint32(10); seat < 15; seat++ {
		r.Pass(r.HospitalMotion(lt.HospitalName(seat)))
		r.Accept(r.Enrol(lt.HospitalName(seat), "sepsis", racePatients, 0))
		r.ease = append(r.ease, 0)
	}
}

// F80. The hospital is back while the close still waits for a score.
func TestAReturnAtTheCloseRanksEachTeamByItsBest(t *testing.T) {
	r := newRace(make([]uint64, 10))
	strong := r.submit("ada", 30)
	r.away = []uint32{9}
	r.submit("ada", 10)
	middling := r.submit("bob", 20)
	r.rest(6 * time.Minute)
	r.addFiveLatecomers()
	r.submit("bob", 5)
	r.save("eve")
	r.BlockAt(r.At.TimeMs+(6*time.Hour).Milliseconds(), r.NextProposer())
	r.comeBack()
	if group, by := r.first(); len(group.Hospitals) != 15 || by["ada"] != strong || by["bob"] != middling {
		t.Errorf("the first group has %v, over %v", by, group.Hospitals)
	}
}

// G5
func TestASetAsideReachesWhatCameOfItsSubmission(t *testing.T) {
	for _, test := range []struct {
		named   string
		grounds wire.Grounds
		reaches bool
	}{
		{"submission", wire.Grounds_GROUNDS_HOSTILE, true}, {"submission", wire.Grounds_GROUNDS_OVERRUN, true},
		{"finalist", wire.Grounds_GROUNDS_HOSTILE, true}, {"finalist", wire.Grounds_GROUNDS_REQUESTED, false},
		{"second score", wire.Grounds_GROUNDS_HOSTILE, true}, {"second score", wire.Grounds_GROUNDS_OVERRUN, false},
	} {
		for _, early := range []bool{false, test.named != "finalist"} {
			s := newStage(10, func(spec *wire.ChallengeSpec) { closesInAnHour(spec); spec.FinalPatienceMs = spec.StallMs })
			first := s.Tally(s.saveWithout(10, 9))
			named, other := first.Id, state.FinalistID(first.Id)
			switch test.named {
			case "finalist":
				named, other = other, named
			case "second score":
				s.wait(time.Minute, s.sealed(first.Number))
				s.PretendToPublish(first.Number)
				s.Accept(s.Working("h9"))
				named = state.RescoreID(first.Id)
			}
			if !early {
				s.close()
			}
			s.Pass(lt.SetAsideMotion(named, test.grounds))
			s.close()
			if reached := lt.Must(s.View().Submission(other)).Grounds == test.grounds; reached != test.reaches {
				t.Errorf("%+v, before the close: %t; it reached the other tally: %t", test, early, reached)
			}
			wantCleanAudit(t, s.Consortium)
		}
	}
}

// G4. The first hospital gives signs of life, as one that works for another challenge does, and never reports.
func TestAHospitalThatIsGoneHoldsUpNoSecondScore(t *testing.T) {
	s := newStage(16, nil)
	scoreWithout := func(seats ...uint32) uint64 {
		number := s.save("ada")
		s.report(number, firstSeats(16, seats...)...)
		s.wait(2*time.Minute, s.sealed(number), 0)
		s.serve(nil, firstSeats(16, seats...)...)
		return number
	}
	standing := s.Tally(scoreWithout(0)).Seal.Cohort
	s.Rest((6 * time.Minute).Milliseconds())
	s.Accept(s.Working("h0"))
	for range 6 {
		scoreWithout(0)
	}
	narrow := scoreWithout(0, standing[0])
	s.Accept(s.Working(lt.HospitalName(standing[0])))
	s.wait(5*time.Second, nil, firstSeats(16)...)
	s.serve(nil, firstSeats(16, 0)...)
	if again := s.status(narrow).RescoredAs; again == 0 || len(s.Tally(again).Seal.GetCohort()) <= len(s.Tally(narrow).Seal.Cohort) {
		t.Errorf("a score over %v has no wider one", s.Tally(narrow).Seal.Cohort)
	}
}

// F495. Ada's only score lacks the last hospital, which stays away after the close.
func TestAResultWaitsForNoTeamWhoseFinalistWasCalledHostile(t *testing.T) {
	s := newStage(10, func(spec *wire.ChallengeSpec) { closesInAnHour(spec); spec.FinalPatienceMs = spec.StallMs })
	bobs := s.save("bob")
	s.serve(nil, firstSeats(10)...)
	adas := s.save("ada")
	s.report(adas, firstSeats(9)...)
	s.wait(time.Minute, s.sealed(adas))
	s.PretendToPublish(adas)
	s.close()
	s.Pass(lt.SetAsideMotion(state.FinalistID(s.Tally(adas).Id), wire.Grounds_GROUNDS_HOSTILE))
	s.Rest((6 * time.Minute).Milliseconds())
	s.serve(nil, firstSeats(9)...)
	if !lt.Must(s.View().RanksEveryBest("sepsis")) || len(s.settled()) != 10 {
		t.Errorf("the challenge has no result, or that is over %v", s.settled())
	}
	if named := s.status(bobs).RescoredAs; named != 0 {
		t.Errorf("the result ranks bob's first score, and its status names %d", named)
	}
}

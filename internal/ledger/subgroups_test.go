package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A ward is a hospital's numbers of children and of adults.
type ward [2]int

func wards(n int, each ward) []ward { return slices.Repeat([]ward{each}, n) }

func byAge(spec *wire.ChallengeSpec) *wire.ChallengeSpec {
	spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: "age", Values: []string{"child", "adult"}}}, 5
	return spec
}

// enrolWard returns what a hospital's own program would sign to enrol a ward.
func enrolWard(c *lt.Consortium, hospital, panel string, w ward) *wire.Enrol {
	challenge := lt.Must(c.View().Challenge(form.ChallengeOf(panel)))
	layout, kinds := form.Layout(challenge.Spec), make([]int, w[0]+w[1])
	for i := w[0]; i < len(kinds) && layout.Subgroups() > 0; i++ {
		kinds[i] = 2
	}
	layout.Stated = lt.Must(layout.RoundSubgroups(kinds, func(subgroup int) uint64 { return uint64(wire.Hash([]byte(hospital))[subgroup]) }))
	e := &wire.Enrolment{Key: c.Key(hospital).Public(), Commitment: wire.Hash([]byte(hospital)), Records: uint64(len(kinds)), Subgroups: layout.Stated}
	statement := lt.Must(form.EnrolmentStatement(c.Trust.ID, panel, challenge.Spec, e))
	proved := lt.Must(tallyprover.Enrol(lt.Must(c.View().Key(challenge.KeyEpoch)), statement, lt.Must(layout.EnrolmentCounts(kinds)), c.Key(hospital).Derive("test enrolment")))
	return &wire.Enrol{Panel: panel, Commitment: e.Commitment, Records: e.Records, ClassCounts: proved, Subgroups: e.Subgroups}
}

func signEnrol(c *lt.Consortium, hospital string, enrol *wire.Enrol) []byte {
	return c.Entry(hospital, &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}})
}

// seatWard enrols hospital i's ward for a challenge's final, if it has one, and as its test set.
func seatWard(c *lt.Consortium, spec *wire.ChallengeSpec, i int, w ward) {
	hospital := lt.HospitalName(uint32(i))
	if _, err := c.View().Hospital(hospital); err != nil {
		c.Pass(c.HospitalMotion(hospital))
	}
	if form.HasFinal(spec) {
		c.Accept(signEnrol(c, hospital, enrolWard(c, hospital, form.FinalPanel(spec.Name), w)))
	}
	c.Accept(signEnrol(c, hospital, enrolWard(c, hospital, form.TestPanel(spec.Name), w)))
}

func launchWards(c *lt.Consortium, spec *wire.ChallengeSpec, all []ward) {
	c.Pass(lt.ChallengeMotion(spec))
	for i, w := range all {
		seatWard(c, spec, i, w)
	}
	c.Accept(c.Invite(spec.Name, "ada"), c.Open(spec.Name))
}

// scoreWith returns a new submission's tally, once these seats have reported and the others have been found absent.
func scoreWith(c *lt.Consortium, challenge string, seats []uint32) *wire.Tally {
	number := c.Save("ada", challenge, fmt.Sprint(c.At.Height))
	countReports(c, seats, number)
	if c.Tally(number).Seal == nil {
		runFor(c, 70_000)
	}
	return c.Tally(number)
}

// A children's hospital joins nine general ones. Anyone could then read its result, from any honest model's score.
func TestNoHospitalHoldsNearlyAllOfASubgroup(t *testing.T) {
	c := lt.New(4)
	spec := byAge(c.Spec("sepsis"))
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+600_000, spec.StallMs
	launchWards(c, spec, append([]ward{{5000, 5}}, wards(9, ward{5, 5000})...))
	if cohort := scoreWith(c, "sepsis", seatsUpTo(0, 10)).GetSeal().GetCohort(); !slices.Equal(cohort, seatsUpTo(1, 10)) {
		t.Errorf("a score is sealed over %v, and the first hospital has 5,000 of the 5,045 children", cohort)
	}
	if why := ledger.DescribeTooLarge(spec, lt.Must(c.View().Panel("sepsis/test"))); !strings.Contains(why, `h0, whose share of the records in which age is "child"`) {
		t.Errorf("the organiser is told %q", why)
	}
	c.BlockAt(spec.ClosesMs, 0)
	finalist := lt.Must(c.View().Final("sepsis")).Tallies[0]
	countReports(c, seatsUpTo(0, 10), finalist)
	if cohort := c.Tally(finalist).GetSeal().GetCohort(); !slices.Equal(cohort, seatsUpTo(1, 10)) {
		t.Errorf("the final is sealed over %v", cohort)
	}
}

func TestAScoreWaitsUntilASubgroupCanBeHidden(t *testing.T) {
	c := lt.New(4)
	spec := byAge(c.Spec("sepsis"))
	launchWards(c, spec, append([]ward{{500, 5}}, wards(4, ward{5, 500})...))
	waiting := scoreWith(c, "sepsis", seatsUpTo(0, 5))
	if why := whyItWaits(c, waiting.Number); waiting.Seal != nil || !strings.Contains(why, `h0 may hold over 75% of the records in which age is "child"`) {
		t.Fatalf("the seal is %v, and the status %q", waiting.Seal, why)
	}
	seatWard(c, spec, 5, ward{400, 100})
	countReports(c, seatsUpTo(0, 6), waiting.Number)
	if c.Tally(waiting.Number).Seal != nil {
		t.Fatal("a second children's hospital can read the first one's result")
	}
	seatWard(c, spec, 6, ward{300, 200})
	countReports(c, seatsUpTo(0, 7), waiting.Number)
	if cohort := c.Tally(waiting.Number).GetSeal().GetCohort(); len(cohort) != 7 {
		t.Errorf("with a third children's hospital, it is sealed over %v", cohort)
	}
}

// Six hospitals have many children. The smallest hospitals would do to hide one of those, but for their lack of children.
func TestNoDifferenceOfScoresIsOneHospitalsSubgroup(t *testing.T) {
	c := lt.New(4)
	launchWards(c, byAge(c.Spec("sepsis")), append(wards(6, ward{300, 300}), wards(6, ward{5, 200})...))
	all, without := scoreWith(c, "sepsis", seatsUpTo(0, 12)).Seal.Cohort, scoreWith(c, "sepsis", seatsUpTo(1, 12)).GetSeal().GetCohort()
	if len(all) != 12 || len(without) != 7 || without[3] < 6 || without[2] >= 6 {
		t.Errorf("the cohorts are %v and %v", all, without)
	}
}

func TestAHospitalCannotMisstateASubgroup(t *testing.T) {
	c := lt.New(4)
	c.Pass(lt.ChallengeMotion(byAge(c.Spec("sepsis"))), c.HospitalMotion("h0"))
	enrol := enrolWard(c, "h0", "sepsis/test", ward{200, 200})
	stated := enrol.Subgroups
	for _, lie := range [][]uint64{nil, stated[:1], {8, stated[1]}, {stated[0] + 1, stated[1]}, {1<<64 - 1, stated[1]}, append(stated[:2:2], 8)} {
		enrol.Subgroups = lie
		if c.Block(signEnrol(c, "h0", enrol)).Verdicts[0] == nil {
			t.Fatalf("it stated %v of 200 and 200", lie)
		}
	}
	enrol.Subgroups = stated
	c.Accept(signEnrol(c, "h0", enrol))
}

// The first challenge has no subgroups, so its cell has the children's hospital.
func TestALaterChallengeHidesItsOwnSubgroups(t *testing.T) {
	c, all := lt.New(4), append([]ward{{500, 5}}, wards(11, ward{5, 500})...)
	launchWards(c, c.Spec("sepsis"), all)
	scoreWith(c, "sepsis", seatsUpTo(0, 12))
	later := byAge(c.Spec("stroke"))
	later.SameRecordsAs = "sepsis"
	launchWards(c, later, all)
	if cohort := scoreWith(c, "stroke", seatsUpTo(0, 12)).GetSeal().GetCohort(); len(cohort) != 7 || cohort[0] == 0 {
		t.Errorf("the later challenge is sealed over %v", cohort)
	}
	if cohort := scoreWith(c, "sepsis", seatsUpTo(0, 12)).GetSeal().GetCohort(); len(cohort) != 12 {
		t.Errorf("the first is now sealed over %v", cohort)
	}
}

// Fresh seeds reach more cases. It is off so that the usual run is short and repeats. Set it after a change to cohorts or subgroups. The gain was
// not measured. journal/bugs/S44-the-driver-expected-a-hospital-that-refused.md has a run.
var subgroupWorlds = flag.Int("subgroup-worlds", 0, "play so many worlds with subgroups from fresh seeds")

// Up to three challenges, with the same subgroups or none, share records through absences, revocations and finals.
// The true sizes are held against every combination of their sums.
func TestNoCombinationOfSumsIsOneHospitalsSubgroup(t *testing.T) {
	seeds := []uint64{1, 2, 3, 4, 5, 6, 7, 8}
	for range *subgroupWorlds {
		seeds = append(seeds, rand.Uint64())
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, all := playWards(t, rand.New(rand.NewPCG(seed, 4)))
			sums := map[bool][][]uint32{}
			for number := range lt.Must(c.View().Agenda()).Tallies {
				tally := c.Tally(number + 1)
				if status := lt.Must(c.View().Status(tally)); tally.Seal != nil && len(status.Spec.Groupings) > 0 {
					sums[tally.Entered != 0] = append(sums[tally.Entered != 0], tally.Seal.Cohort)
				}
			}
			t.Logf("%d scores and %d finals with subgroups", len(sums[false]), len(sums[true]))
			for subgroup := range 2 {
				var sizes []uint64
				for _, w := range all {
					sizes = append(sizes, uint64(w[subgroup]))
				}
				for _, cohorts := range sums {
					if found := dominance.Find(cohorts, sizes); found != nil {
						t.Errorf("with sizes %v, %v hold over 75%% of a combination of %v", sizes, found, cohorts)
					}
				}
			}
		})
	}
}

func playWards(t *testing.T, random *rand.Rand) (c *lt.Consortium, all []ward) {
	c = lt.New(4)
	for range 10 + random.IntN(16) {
		size := 100 + random.IntN(300)
		children := 5 + []int{0, random.IntN(20), random.IntN(size / 2), size - 10}[random.IntN(4)]
		all = append(all, ward{children, size - children})
	}
	var (
		specs []*wire.ChallengeSpec
		away  []uint32
	)
	present := func() []uint32 {
		return slices.DeleteFunc(seatsUpTo(0, uint32(len(all))), func(seat uint32) bool { return slices.Contains(away, seat) })
	}
	for turn := range 15 {
		if turn%5 == 0 {
			spec := c.Spec(fmt.Sprint("c", turn))
			spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+3_600_000, spec.StallMs
			if turn > 0 {
				spec.SameRecordsAs = "c0"
			}
			if random.IntN(3) > 0 {
				byAge(spec)
			}
			launchWards(c, spec, all)
			specs = append(specs, spec)
		}
		if turn == 12 && random.IntN(3) == 0 {
			c.Accept(renouncing(c, lt.HospitalName(random.Uint32N(uint32(len(all))))))
		}
		if random.IntN(2) == 0 { // an absence that lasts can get a patch
			away = nil
			for range random.IntN(3) {
				away = append(away, random.Uint32N(uint32(len(all))))
			}
		}
		name := specs[random.IntN(len(specs))].Name
		if _, err := c.View().CheckSubmission(c.Submission("ada", name, "any", ledger.Day(c.At.TimeMs))); err == nil {
			tally := scoreWith(c, name, present())
			if hasCells := len(lt.Must(c.View().Panel(tally.Panel)).Cells) > 0; hasCells && len(away) == 0 && tally.Seal == nil {
				t.Errorf("every hospital has reported, and a score waits: %s", whyItWaits(c, tally.Number))
			}
		}
	}
	for _, spec := range specs {
		c.BlockAt(spec.ClosesMs, 0)
		away = []uint32{random.Uint32N(uint32(2 * len(all)))}
		for _, finalist := range lt.Must(c.View().Final(spec.Name)).Tallies {
			countReports(c, present(), finalist)
			runFor(c, 70_000)
		}
	}
	return c, all
}

// Nine hospitals are too few to split the first challenge's cell.
func TestALaterChallengeThatCannotHideASubgroupSaysSo(t *testing.T) {
	c, all := lt.New(4), append([]ward{{500, 5}}, wards(8, ward{5, 500})...)
	launchWards(c, c.Spec("sepsis"), all)
	scoreWith(c, "sepsis", seatsUpTo(0, 9))
	later := byAge(c.Spec("stroke"))
	later.SameRecordsAs = "sepsis"
	launchWards(c, later, all)
	waiting := scoreWith(c, "stroke", seatsUpTo(0, 9))
	if why := whyItWaits(c, waiting.Number); waiting.Seal != nil || !strings.Contains(why, `h0, whose share of the records in which age is "child"`) {
		t.Errorf("the seal is %v, and the status %q", waiting.Seal, why)
	}
}

// For the first challenge h0 needs h1 to h4 beside it, and for the later one h8 and h9. Each alone leaves a split, and both together none.
func TestALaterChallengesSubgroupsLeaveTheFirstOneASplit(t *testing.T) {
	c := lt.New(4)
	launchWards(c, byAge(c.Spec("sepsis")), slices.Concat(wards(1, ward{900, 100}), wards(4, ward{140, 860}), wards(5, ward{5, 995})))
	if cohort := scoreWith(c, "sepsis", seatsUpTo(0, 10)).GetSeal().GetCohort(); len(cohort) != 10 {
		t.Fatalf("the first score is sealed over %v", cohort)
	}
	later := byAge(c.Spec("stroke"))
	later.SameRecordsAs, later.Groupings[0].Column = "sepsis", "age at onset"
	launchWards(c, later, slices.Concat(wards(1, ward{400, 600}), wards(7, ward{5, 995}), wards(2, ward{400, 600})))
	if waiting := scoreWith(c, "sepsis", seatsUpTo(0, 9)); waiting.Seal == nil {
		t.Errorf("one absence stalls the first challenge: %s", whyItWaits(c, waiting.Number))
	}
}

// Each challenge by itself hides every hospital, so nothing but the other's subgroups can keep the later one from a cohort.
func TestWhatALaterChallengeWillCoverIsKnownBeforeItOpens(t *testing.T) {
	for name, want := range map[string]struct {
		wards   []ward
		leftOut int
		waits   bool
	}{
		"no split suits both": {slices.Concat(wards(1, ward{400, 600}), wards(7, ward{5, 995}), wards(2, ward{400, 600})), 10, true},
		"even subgroups":      {wards(10, ward{500, 500}), 0, false},
		"one stays away":      {wards(9, ward{500, 500}), 4, false},
	} {
		c := lt.New(4)
		launchWards(c, byAge(c.Spec("sepsis")), slices.Concat(wards(1, ward{900, 100}), wards(4, ward{140, 860}), wards(5, ward{5, 995})))
		later := byAge(c.Spec("stroke"))
		later.SameRecordsAs = "sepsis"
		c.Pass(lt.ChallengeMotion(later))
		for i, w := range want.wards {
			seatWard(c, later, i, w)
		}
		leftOut, waits, err := c.View().Foresee("stroke/test")
		c.Accept(c.Open("stroke"))
		covered := 0
		for _, cell := range lt.Must(c.View().Panel("stroke/test")).Cells {
			covered += len(cell.Seats)
		}
		if err != nil || len(leftOut) != want.leftOut || waits != want.waits || covered != len(want.wards)-len(leftOut) {
			t.Errorf("%s: foresaw %v left out, a wait: %v, and the error %v; it covers %d", name, leftOut, waits, err, covered)
		}
	}
}

package challenge

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// onVisits has this share of its times on a visit, every 30 days, and the others to the day.
func onVisits(share float64) func(*rand.Rand, int) ([]float32, []bool, []float32) {
	return study{1.2, 20, func(r *rand.Rand, days float64) float64 {
		if r.Float64() >= share {
			return math.Ceil(days)
		}
		return 30 * math.Ceil(days/30)
	}}.withHazard(0.7, 3000)
}

const exact, noised = `"off"`, "{ epsilon = 8, teams = 30 }"

// fileOfTimes writes a sample, and beside it a challenge whose time has these further settings. It returns the challenge's path.
func fileOfTimes(t *testing.T, times []float32, died []bool, noise, own string) string {
	dir, sample := t.TempDir(), new(strings.Builder)
	sample.WriteString("x,days,died\n")
	for i, time := range times {
		fmt.Fprintf(sample, "%d,%g,%d\n", i, time, map[bool]int{true: 1}[died[i]])
	}
	writeIn(t, dir, "sample.csv", sample.String())
	return writeIn(t, dir, "c.toml", fmt.Sprintf("name = 'c'\norganiser_key = '%064d'\nfeatures = ['x']\nsample = 'sample.csv'\nnoise = %s\n"+
		"targets = [{ label = 'days', event = 'died'%s }]", 0, noise, own))
}

// requireRefusedOrClose is [requireCloseOf] through a challenge's file, which may be refused lest its C-index be off. It reports whether one is given.
func requireRefusedOrClose(t *testing.T, seed uint64, draw func(*rand.Rand, int) ([]float32, []bool, []float32), inSample int, own string) bool {
	t.Helper()
	r := rand.New(rand.NewPCG(seed, 2))
	times, died, risks := draw(r, inSample)
	spec, err := Read(fileOfTimes(t, times, died, exact, own))
	if err != nil && !strings.Contains(err.Error(), "a C-index") {
		t.Fatal(err)
	}
	return err == nil && requireCloseIn(t, spec.Targets[0], r, draw, risks)
}

func TestVisitsThatASampleOrAGridCannotHoldAreRefused(t *testing.T) {
	const monthly = ", grid = [2, 5, 10, 20, 30, 60, 90, 120, 150, 180, 240, 300, 600]"
	const apart = ", grid = [2, 5, 10, 20, 29, 30, 59, 60, 89, 90, 119, 120, 149, 150, 179, 180, 240, 300, 600]"
	const larger, leaveOut = "a sample of 500 or more", "leave out grid and resolution"
	for _, c := range []struct {
		share               float64
		records             int
		noise, own, refusal string
	}{
		{1, 499, exact, "", larger}, {0.5, 499, exact, "", larger}, {0.5, 199, exact, "", "a sample of 200 or more"}, {0, 199, exact, "", "a sample of 200 or more"},
		{1, 500, exact, "", ""}, {0.5, 500, exact, "", ""}, {0.5, 1000, exact, "", ""}, {0.98, 100, noised, "", ""}, {0.98, 100, exact, ", bins = 15", ""},
		{0.5, 1000, exact, monthly, leaveOut}, {0.5, 1000, exact, apart, leaveOut}, {0, 1000, exact, monthly, leaveOut}, {1, 1000, exact, ", resolution = 30", leaveOut},
		{0.5, 1000, noised, monthly, ""}, {1, 100, noised, ", resolution = 30", ""}, {0.5, 1000, exact, monthly + ", bins = 15", ""},
	} {
		times, died, _ := onVisits(c.share)(rand.New(rand.NewPCG(1, 2)), c.records)
		spec, err := Read(fileOfTimes(t, times, died, c.noise, c.own))
		if (err == nil) != (c.refusal == "") || (err != nil && !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%v: got %v", c, err)
		}
		if err != nil {
			continue
		}
		if again, err := Read(writeIn(t, t.TempDir(), "again.toml", string(FileOf(spec).Encode()))); err != nil || !proto.Equal(again, spec) {
			t.Errorf("%v came back as %v: %v", c, again, err)
		}
		if err := FileOf(spec).CheckAdmissible(spec); (err != nil) != (c.noise == exact && spec.Targets[0].Bins >= 16) {
			t.Errorf("%v, written out: got %v", c, err)
		}
	}
}

func TestTimesThatAreNotHeapedNeedASampleOfOnly200(t *testing.T) {
	if !requireRefusedOrClose(t, 1, study{1.2, 400, func(_ *rand.Rand, days float64) float64 { return math.Ceil(days) }}.records, 200, "") {
		t.Error("no C-index is given")
	}
}

func TestAGridOrAResolutionThatIsGivenByHandTakesNoCIndexPastItsLimit(t *testing.T) {
	for seed := range uint64(3) {
		requireRefusedOrClose(t, seed, onVisits(0.9), 1000, ", resolution = 30")
		requireRefusedOrClose(t, seed, onVisits(0.9), 1000, ", grid = [15, 30, 45, 60, 75, 90, 120, 150, 180, 240, 300, 600]")
	}
}

// One time in 100 is between the visits, and no sample of this size is refused. The seeds are the only two of 500 on which the figure missed its limit.
func TestTimesBetweenVisitsThatALargeSampleMissesTakeNoCIndexPastItsLimit(t *testing.T) {
	for _, seed := range []uint64{162, 203} {
		requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), onVisits(0.99), fewestWithHeaps, loneSizes)
	}
}

// asATree rounds the risks of a study to a few grades.
func asATree(draw func(*rand.Rand, int) ([]float32, []bool, []float32)) func(*rand.Rand, int) ([]float32, []bool, []float32) {
	return func(r *rand.Rand, n int) ([]float32, []bool, []float32) {
		times, died, risks := draw(r, n)
		for i, risk := range risks {
			risks[i] = float32(math.Round(1.5 * float64(risk)))
		}
		return times, died, risks
	}
}

// Nearly every event is on the first visit, so the pairs that can be compared rest on the rarest of a tree's risks, which share a tied bin with others.
func TestOneVisitWithNearlyEveryEventTakesNoCIndexPastItsLimit(t *testing.T) {
	for seed := range uint64(6) {
		requireRefusedOrClose(t, seed, asATree(study{2.5, 10, func(r *rand.Rand, days float64) float64 {
			if r.Float64() < 0.99 {
				return 91 * math.Ceil(days/91)
			}
			return math.Ceil(days)
		}}.withHazard(2, 3000)), 2000, "")
	}
}

// Some times are rounded to the nearest visit, which for most is the start. The tables are those for 8 to 15 subgroups.
func TestTimesOfZeroTakeNoCIndexInFewIntervalsPastItsLimit(t *testing.T) {
	nearest := func(share float64) func(*rand.Rand, float64) float64 {
		return func(r *rand.Rand, days float64) float64 {
			if r.Float64() < share {
				return 91 * math.Round(days/91)
			}
			return math.Ceil(days)
		}
	}
	for seed := range uint64(4) {
		requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), study{2.5, 10, nearest(0.09)}.withHazard(2, 3000), 1000, sizesToTry[false][4])
		requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), study{2.5, 5, nearest(0.04)}.withHazard(2, 3000), 1000, sizesToTry[false][3])
		requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), asATree(study{2, 20, nearest(0.3)}.records), 500, sizesToTry[false][3])
	}
}

// Deaths on the first day are at the time 0, and a fifth of the times are of a late visit, whose interval is the last but one.
func TestRoomForTheTimeZeroIsNotTakenFromAHeap(t *testing.T) {
	draw := asATree(study{1.2, 30, func(r *rand.Rand, days float64) float64 {
		if r.Float64() < 0.2 {
			days = 182 * math.Ceil(days/182)
		}
		return math.Round(days/3.6525) / 100
	}}.withHazard(1.6, 8000))
	for seed := range uint64(6) {
		if !requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), draw, 1000, sizesToTry[false][1]) {
			t.Errorf("with seed %d, no C-index is given", seed)
		}
	}
}

// Events are known to the day, but most of the others are censored at their last yearly visit, which for many is the start. The table is that for 8 to 11 subgroups.
func TestRecordsCensoredAtTheStartTakeNoCIndexPastItsLimit(t *testing.T) {
	draw := func(r *rand.Rand, n int) (times []float32, died []bool, risks []float32) {
		for range n {
			risk := 0.8 * r.NormFloat64()
			event, end := 100*math.Pow(r.ExpFloat64()/math.Exp(risk), 1/0.6), 200*r.ExpFloat64()
			time := math.Ceil(min(event, end))
			if event > end && r.Float64() < 0.95 {
				time = 365 * math.Floor(end/365)
			}
			times, died, risks = append(times, float32(time)), append(died, event <= end), append(risks, float32(risk))
		}
		return times, died, risks
	}
	for seed := range uint64(4) {
		requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), draw, 1000, sizesToTry[false][3])
		requireRefusedOrClose(t, seed, draw, 1000, ", steps = 16")
	}
}

// seen has patients who leave after 200 days on average. written gives each one's time.
func seen(skill, typicalDays, shape float64, written func(r *rand.Rand, days, risk float64, died bool) float64) func(*rand.Rand, int) ([]float32, []bool, []float32) {
	return func(r *rand.Rand, n int) (times []float32, died []bool, risks []float32) {
		for range n {
			risk := skill * r.NormFloat64()
			event, end := typicalDays*math.Pow(r.ExpFloat64()/math.Exp(risk), 1/shape), 200*r.ExpFloat64()
			time := written(r, min(event, end), risk, event <= end)
			times, died, risks = append(times, float32(time)), append(died, event <= end), append(risks, float32(risk))
		}
		return times, died, risks
	}
}

// censoredOnVisits has the events to the day, and nearly all the others on a visit, to which round takes them.
func censoredOnVisits(step float64, round func(float64) float64) func(*rand.Rand, float64, float64, bool) float64 {
	return func(r *rand.Rand, days, _ float64, died bool) float64 {
		if !died && r.Float64() < 0.95 {
			return step * round(days/step)
		}
		return math.Ceil(days)
	}
}

// weeklyBelow has the patients under some risk on weekly visits, and the others to the day.
func weeklyBelow(limit float64) func(*rand.Rand, float64, float64, bool) float64 {
	return func(_ *rand.Rand, days, risk float64, _ bool) float64 {
		if risk < limit {
			return 7 * math.Ceil(days/7)
		}
		return math.Ceil(days)
	}
}

// Each study needs another of the rules by which a figure is left out.
func TestHeapsThatATableCannotShowTakeNoCIndexPastItsLimit(t *testing.T) {
	for name, c := range map[string]struct {
		draw func(*rand.Rand, int) ([]float32, []bool, []float32)
		own  string
	}{
		"half are censored at 0":            {seen(0.8, 300, 0.6, censoredOnVisits(365, math.Floor)), ""},
		"only the censored are on visits":   {seen(2.5, 30, 1.6, censoredOnVisits(91, math.Ceil)), ", steps = 12"},
		"the healthier half are on visits":  {seen(0.4, 30, 1.6, weeklyBelow(0)), ", steps = 16"},
		"all but the sickest are on visits": {seen(0.3, 30, 1.6, weeklyBelow(0.4)), ", steps = 12"},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(16) {
				requireRefusedOrClose(t, seed, c.draw, 1000, c.own)
			}
		})
	}
}

// The healthiest few are seen only at visits, too few for the sample to be marked as heaped. The table is that for 12 to 15 subgroups.
func TestHeapsThatASampleDoesNotMarkTakeNoCIndexPastItsLimit(t *testing.T) {
	if bugtest.StillOpen(t, "W252") {
		return
	}
	for _, seed := range []uint64{3, 19} {
		requireRefusedOrClose(t, seed, seen(0.4, 30, 1.6, weeklyBelow(-0.34)), 500, ", steps = 12")
	}
	for _, seed := range []uint64{4, 11} {
		requireRefusedOrClose(t, seed, asATree(seen(1.2, 10, 1.6, func(_ *rand.Rand, days, risk float64, _ bool) float64 {
			if risk < -1.97 {
				return 182 * math.Round(days/182)
			}
			return math.Ceil(days)
		})), 1000, ", steps = 12")
	}
}

// The times are whole days, and the model is strong. The seeds are three of the seven in 40 on which the figure missed its limit.
func TestFewBinsInManyIntervalsTakeNoCIndexPastItsLimit(t *testing.T) {
	inDays := study{1.8, 30, func(_ *rand.Rand, days float64) float64 { return math.Ceil(days) }}.withHazard(1.6, 1500)
	for _, seed := range []uint64{4, 5, 10} {
		requireRefusedOrClose(t, seed, inDays, 500, ", bins = 16")
	}
}

func TestAnOrganiserIsToldWhatHeapsMayCost(t *testing.T) {
	const start, unknown, none = "censored at the start", "of the pairs unknown", "No model will have"
	for _, c := range []struct {
		written   func(*rand.Rand, float64, float64, bool) float64
		own, want string
	}{
		{weeklyBelow(math.Inf(-1)), ", steps = 24", ""}, {censoredOnVisits(91, math.Ceil), "", start}, {censoredOnVisits(91, math.Ceil), ", steps = 24", start + unknown},
		{weeklyBelow(math.Inf(1)), ", steps = 12", none}, {censoredOnVisits(91, math.Ceil), ", bins = 23", none},
	} {
		times, died, _ := seen(0.8, 100, 1, c.written)(rand.New(rand.NewPCG(1, 2)), 1000)
		spec, err := Read(fileOfTimes(t, times, died, exact, c.own))
		if err != nil {
			t.Fatal(err)
		}
		for _, words := range []string{start, unknown, none} {
			if said := Caution(spec); strings.Contains(said, words) != strings.Contains(c.want, words) {
				t.Errorf("with %q, %q is due, and got %s", c.own, c.want, said)
			}
		}
	}
}

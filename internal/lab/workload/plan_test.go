package workload

import (
	"crypto/sha256"
	"fmt"
	"math"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

const folder = "../../../workloads"

func load(t *testing.T, name string) *Workload {
	t.Helper()
	w, err := Load(filepath.Join(folder, name))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func mustDraw(t *testing.T, w *Workload) *Plan {
	t.Helper()
	plan, err := Draw(w)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s is %.4f, want %.4f within %v", what, got, want, tolerance)
	}
}

func TestEveryFileGivesASoundPlan(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(folder, "*.json"))
	if len(paths) == 0 {
		t.Fatal("no workload files")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			w := load(t, filepath.Base(path))
			for range 5 {
				plan := mustDraw(t, w)
				checkSizes(t, plan.TestRecords, w.Hospitals.Count, w.Hospitals.Records)
				checkSizes(t, plan.TrainingRecords, w.Hospitals.Count, w.Hospitals.Records/10)
				checkTimes(t, plan)
				checkArrivals(t, plan.Arrivals)
				w.Seed++
			}
		})
	}
}

func checkSizes(t *testing.T, sizes []int, count, total int) {
	t.Helper()
	for i, size := range sizes {
		if size < 1 || size > sizes[max(i-1, 0)] {
			t.Fatalf("hospital %d has %d records", i, size)
		}
		total -= size
	}
	if len(sizes) != count || total != 0 {
		t.Fatalf("%d hospitals, with %d records left over", len(sizes), total)
	}
}

func checkTimes(t *testing.T, plan *Plan) {
	t.Helper()
	rest := plan.Arrivals
	var last, end time.Duration
	for _, phase := range plan.Phases {
		end += phase.Length.Duration()
		for _, a := range rest[:phase.Submissions] {
			if a.Due < last || a.Due > end {
				t.Fatalf("an arrival at %v is not between %v and %v", a.Due, last, end)
			}
			last = a.Due
		}
		rest, last = rest[phase.Submissions:], end
	}
	if len(rest) > 0 {
		t.Fatalf("%d arrivals too many", len(rest))
	}
}

// checkArrivals judges each arrival as a ledger would that got them in order.
func checkArrivals(t *testing.T, arrivals []Arrival) {
	t.Helper()
	saved := map[int][]int{}
	for i, a := range arrivals {
		want, after := Scored, []int(nil)
		switch {
		case a.Model.Kind == Malformed:
			want = RefusedMalformed
		case len(saved[a.Team]) == 20:
			want, after = RefusedOverQuota, saved[a.Team]
		default:
			saved[a.Team] = append(saved[a.Team], i)
		}
		if a.Expect != want || !slices.Equal(a.After, after) {
			t.Fatalf("arrival %d is %+v, want it %s after %v", i, a, want, after)
		}
		original := arrivals[a.Original]
		repeats := a.Original < i && original.Challenge == a.Challenge && original.Model.isOriginal()
		if a.Model.Kind == Repeat && !repeats || a.Model.Kind != Repeat && a.Original != i {
			t.Fatalf("arrival %d of kind %s has the original %d: %+v", i, a.Model.Kind, a.Original, original)
		}
	}
}

func TestPlanFollowsTheShares(t *testing.T) {
	plan := mustDraw(t, load(t, "rush-default.json"))
	shares := map[any]float64{}
	for _, a := range plan.Arrivals {
		for _, key := range []any{a.Model.Kind, a.Expect, a.Challenge} {
			shares[key] += 1 / float64(len(plan.Arrivals))
		}
	}
	for key, want := range map[any]float64{Linear: 0.4, MLP: 0.35, Trees: 0.15, Repeat: 0.08, Malformed: 0.02, RefusedOverQuota: 0.02, 1: 0.2} {
		near(t, fmt.Sprint("the share of ", key), shares[key], want, 4*math.Sqrt(want*(1-want)/5000))
	}
	near(t, "the largest hospital over the tenth", float64(plan.TestRecords[0])/float64(plan.TestRecords[9]), 10, 0.01)

	long := 0.0 // a Poisson process leaves 1/e of its gaps longer than their mean
	for i := 1; i < 1000; i++ {
		if plan.Arrivals[i].Due-plan.Arrivals[i-1].Due > 300*time.Millisecond {
			long++
		}
	}
	near(t, "the share of long gaps", long/1000, 1/math.E, 0.05)
}

func TestTeamsFollowZipf(t *testing.T) {
	w := load(t, "burst.json")
	w.Phases[0].Submissions = 20 // too few for the quota to matter
	first := 0.0
	for w.Seed = 0; w.Seed < 200; w.Seed++ {
		for _, a := range mustDraw(t, w).Arrivals {
			if a.Team == 0 {
				first++
			}
		}
	}
	near(t, "the busiest team's share", first/4000, 1/6.2827, 0.025) // the 300th harmonic number
}

// The digest is of this package's own output. It changes only if runs are no longer comparable with earlier ones, or
// if this machine draws differently from the one that recorded it.
func TestPlanIsFrozen(t *testing.T) {
	plan := mustDraw(t, load(t, "wide.json"))
	victims, _ := plan.Victims(nil)
	drawn := fmt.Append(nil, plan.TestRecords, plan.Arrivals, victims, readsOf(plan, 10*time.Second))
	noPadding := regexp.MustCompile(`(\] \d+ \d+) 0\}`) // a model's last field, which came after the digest
	digest := sha256.Sum256(noPadding.ReplaceAll(drawn, []byte("$1}")))
	if got, want := fmt.Sprintf("%x", digest[:8]), "30205bf62c8ddf6a"; got != want {
		t.Errorf("digest %s, want %s", got, want)
	}
	other := load(t, "wide.json")
	other.Seed++
	if reflect.DeepEqual(plan.Arrivals, mustDraw(t, other).Arrivals) {
		t.Error("the seed changes nothing")
	}
}

func TestQuotaMustCoverTheArrivals(t *testing.T) {
	w := load(t, "smoke.json")
	w.Teams.OverQuotaShare, w.Models, w.Phases[0].Submissions = 0, w.Models[:1], 60
	checkArrivals(t, mustDraw(t, w).Arrivals)
	w.Phases[0].Submissions++
	if _, err := Draw(w); err == nil || !strings.Contains(err.Error(), "none left for arrival 61 of 61") {
		t.Errorf("61 arrivals from 3 teams: %v", err)
	}
}

func TestEveryHospitalGetsARecord(t *testing.T) {
	w := load(t, "smoke.json")
	w.Hospitals = Hospitals{Count: 10, Records: 13, SizeSkew: 8}
	checkSizes(t, mustDraw(t, w).TestRecords, 10, 13)
}

func readsOf(plan *Plan, until time.Duration) (reads []Read) {
	for read := range plan.Reads() {
		if read.Due >= until {
			break
		}
		reads = append(reads, read)
	}
	return reads
}

func TestReads(t *testing.T) {
	plan := mustDraw(t, load(t, "burst.json"))
	reads := readsOf(plan, 200*time.Second)
	near(t, "the number of reads", float64(len(reads)), 20_000, 0)
	counts := make([]int, len(plan.Arrivals))
	for _, read := range reads {
		counts[read.Arrival]++
	}
	slices.Sort(counts)
	busiest := 0
	for _, count := range counts[len(counts)*9/10:] {
		busiest += count
	}
	near(t, "the busiest tenth's share", float64(busiest)/20_000, 0.8, 0.02)

	plan = mustDraw(t, load(t, "wide.json"))
	var last time.Duration
	for _, read := range readsOf(plan, plan.PhasesEnd()) {
		if read.Due < last || read.Arrival < 0 && !read.Leaderboard {
			t.Fatalf("%+v, after %v", read, last)
		}
		last = read.Due
		if read.Arrival >= 0 {
			if a := plan.Arrivals[read.Arrival]; a.Due > read.Due || a.Expect != Scored || a.Challenge != read.Challenge {
				t.Fatalf("%+v is about %+v", read, a)
			}
		}
	}

	plan.ReadsPerSecond = 0
	near(t, "the number of reads at rate 0", float64(len(readsOf(plan, time.Hour))), 0, 0)
}

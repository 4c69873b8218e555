package challenge

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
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

func TestVisitsThatASampleOrAGridCannotHoldAreRefused(t *testing.T) {
	const exact, noisy = `"off"`, "{ epsilon = 8, teams = 30 }"
	const monthly = ", grid = [2, 5, 10, 20, 30, 60, 90, 120, 150, 180, 240, 300, 600]"
	const apart = ", grid = [2, 5, 10, 20, 29, 30, 59, 60, 89, 90, 119, 120, 149, 150, 179, 180, 240, 300, 600]"
	for _, c := range []struct {
		share               float64
		records             int
		noise, own, refusal string
	}{
		{1, 499, exact, "", "a sample of 500 or more"}, {0.5, 199, exact, "", "a sample of 200 or more"},
		{1, 500, exact, "", ""}, {0.5, 200, exact, "", ""}, {0.98, 100, noisy, "", ""}, {1, 100, exact, ", resolution = 30", ""}, {0, 100, exact, "", ""},
		{0.5, 1000, exact, monthly, "leave out grid"},
		{0.5, 1000, exact, apart, ""}, {0.5, 1000, exact, "", ""}, {0.5, 1000, noisy, monthly, ""}, {0, 1000, exact, monthly, ""},
	} {
		dir, sample := t.TempDir(), "x,days,died\n"
		times, died, _ := onVisits(c.share)(rand.New(rand.NewPCG(1, 2)), c.records)
		for i, time := range times {
			sample += fmt.Sprintf("%d,%g,%d\n", i, time, map[bool]int{true: 1}[died[i]])
		}
		write := func(name, text string) string {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			return filepath.Join(dir, name)
		}
		write("sample.csv", sample)
		spec, err := Read(write("c.toml", fmt.Sprintf("name = 'c'\norganiser_key = '%064d'\nfeatures = ['x']\nsample = 'sample.csv'\nnoise = %s\n"+
			"targets = [{ label = 'days', event = 'died'%s }]", 0, c.noise, c.own)))
		if (err == nil) != (c.refusal == "") || (err != nil && !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%v: got %v", c, err)
		}
		if err != nil {
			continue
		}
		if again, err := Read(write("again.toml", string(FileOf(spec).Encode()))); err != nil || !proto.Equal(again, spec) {
			t.Errorf("%v came back as %v: %v", c, again, err)
		}
	}
}

// One time in 100 is between the visits, and no sample of this size is refused. The seeds are the only two of 500 on which the figure misses its limit.
func TestTimesBetweenVisitsThatALargeSampleMissesTakeNoCIndexPastItsLimit(t *testing.T) {
	if bugtest.StillOpen(t, "W252") {
		return
	}
	for _, seed := range []uint64{162, 203} {
		requireCloseOf(t, rand.New(rand.NewPCG(seed, 2)), onVisits(0.99), fewestForLongerStep, loneSizes)
	}
}

package metrics

import (
	"math"
	"math/rand/v2"
	"testing"
)

// Each case has the chances, within a class, that neither model is right, only the second, only the first, and both.
func TestAPairedIntervalCoversTheTrueDifference(t *testing.T) {
	r, least, most := rand.New(rand.NewPCG(5, 6)), 1.0, 0.0
	for _, chances := range [][4]float64{{0.2, 0.05, 0.08, 0.67}, {0.1, 0.002, 0.002, 0.896}, {0.1, 0, 0.02, 0.88}, {0, 0.1, 0.85, 0.05}, {0.3, 0, 0, 0.7}} {
		for _, c := range []struct {
			records           int
			prevalence, sigma float64
		}{{60, 0.5, 0}, {1000, 0.05, 0}, {2000, 0.5, 0}, {500, 0.3, 1}, {2000, 0.03, 1}, {2000, 0.3, 15}, {2000, 0.2, 20}, {3000, 0.5, 60}} {
			const draws = 1000
			given, covered := map[string]float64{}, map[string]float64{}
			for range draws {
				for _, d := range drawPair(r, chances, c.records, c.prevalence, c.sigma).Compare().Differences {
					given[d.Metric]++
					if truth := chances[2] - chances[1]; d.Interval[0] <= truth && truth <= d.Interval[1] {
						covered[d.Metric]++
					}
				}
			}
			for name, n := range given {
				share := covered[name] / n
				if n > draws/2 {
					least, most = min(least, share), max(most, share)
				}
				// It must not be safe only by being wide, where it has many disagreements to go by.
				if share < 0.95-3.5*math.Sqrt(0.05*0.95/n) || (chances[1] == 0.05 && c.records >= 2000 && name == "accuracy" && share > 0.975) {
					t.Errorf("%v, %+v: the interval of %s covers %.3f of %.0f", chances, c, name, share, n)
				}
			}
			if given["accuracy"] < draws {
				t.Errorf("%v, %+v: accuracy is left out", chances, c)
			}
		}
	}
	t.Logf("intervals cover from %.3f to %.3f", least, most)
}

func drawPair(r *rand.Rand, chances [4]float64, records int, prevalence, sigma float64) Counts {
	c := Counts{Histogram: [][]uint64{make([]uint64, 8), make([]uint64, 8)}}
	for range records {
		outcome, u := 0, r.Float64()
		for ; outcome < 3 && u >= chances[outcome]; outcome++ {
			u -= chances[outcome]
		}
		if r.Float64() < prevalence {
			c.Histogram[1][outcome]++
		} else {
			c.Histogram[0][3-outcome]++
		}
	}
	if sigma > 0 {
		c.Signed = &Noisy{Sigma: sigma, Histogram: make([][]int64, 2)}
		for truth, row := range c.Histogram {
			for _, count := range row {
				c.Signed.Histogram[truth] = append(c.Signed.Histogram[truth], int64(count)+int64(math.Round(sigma*r.NormFloat64())))
			}
		}
	}
	return c
}

func TestAPairsFiguresAreLeftOutWithoutRecordsForThem(t *testing.T) {
	got := Counts{Histogram: [][]uint64{{70, 20, 6, 4}, {0, 0, 0, 0}}}.Compare()
	if len(got.LeftOut) != 2 || len(got.Differences) != 2 {
		t.Fatalf("%+v", got)
	}
	// By hand: 14/102 ± 1.96·√((28/102 − (14/102)²)/102).
	if d := got.Differences[1]; d.Metric != "specificity" || d.First != 0.9 || d.Second != 0.76 || math.Abs(d.Interval[0]-0.0391) > 1e-4 || math.Abs(d.Interval[1]-0.2354) > 1e-4 {
		t.Errorf("%+v", d)
	}
}

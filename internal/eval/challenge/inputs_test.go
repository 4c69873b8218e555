package challenge

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	scanInput = "inputs = [{ name = 'scan', shape = [4, 240, 240, 155], min_shape = [4, 240, 240, 100], channels = ['t1', 't1c', 't2', 'flair'], channel_side = 1 }]\n"
	tumour    = "{ label = 'tumour', mask = { input = 'scan', axes = 3, tolerance = 2, hd95_cap = 100, regions = [{ name = 'whole', labels = [1, 4] }, { name = 'core', labels = [4], tolerance = 0 }] } }"
)

func TestBundlesAndMasksAreWrittenOutAsTheyWereRead(t *testing.T) {
	for _, targets := range []string{tumour, "{ label = 'y', classes = ['no', 'yes'] }, { label = 'm', mask = { input = 'scan', axes = 2 } }, " + tumour} {
		spec := lt.Must(fileWith(t, usualNoise+scanInput+"targets = ["+targets+"]").Spec())
		if again := lt.Must(Read(writeIn(t, t.TempDir(), "c.toml", string(FileOf(spec).Encode())))); !proto.Equal(spec, again) {
			t.Errorf("got %v, want %v", again, spec)
		}
		m := spec.Targets[len(spec.Targets)-1].Mask
		if !slices.Equal(m.Labels, []uint32{0, 1, 4}) || !slices.Equal(m.Tolerances, []float64{2, 0}) || spec.Inference != 0 {
			t.Errorf("got %v", spec)
		}
		forecast := lt.Must(NewForecast(spec, Population{Records: 2625, Hospitals: 32, Prevalence: 0.3}))
		if i := slices.IndexFunc(forecast.Errors, func(e ExpectedError) bool { return e.Metric == "dice" }); i < 0 || !(*forecast.Errors[i].Noise > 0) || forecast.Errors[i].Sampling == nil {
			t.Errorf("the forecast is %+v", forecast.Errors)
		}
	}
}

func TestUnsoundBundlesAndMasksAreRefused(t *testing.T) {
	sound := usualNoise + "sample = 'absent.zip'\n" + scanInput + "targets = [" + tumour + "]"
	for _, c := range [][3]string{
		{"240, 240, 155]", "240, 2400, 155]", "scale them down"},
		{"240, 240, 100]", "240, 240, 156]", "each side of min_shape"},
		{"side = 1 }", "side = 1 }, { name = 'scan_valid', shape = [1] }", "give yours another name"},
		{"240, 240, 100]", "240, 240]", "as many sides"},
		{", channel_side = 1", "", "as in channel_side = 1"},
		{"channel_side = 1", "channel_side = 5", "a name for each place"},
		{"'t1', ", "", "a name for each place"},
		{"min_shape = [4", "min_shape = [3", "a side that does not vary"},
		{"channels = ['t1', 't1c', 't2', 'flair'], ", "", "a name for each place"},
		{"'t1c'", "'t1'", "each channel needs a name"},
		{"'t1c'", "'t1|c'", "has no |"},
		{"side = 1 }", "side = 1 }, { name = 'scan_channels', shape = [1] }", "a name of its own"},
		{"name = 'scan'", "name = 'a scan'", "only letters"},
		{"name = 'scan'", "name = 'x'", "a name of its own"},
		{"name = 'scan'", "name = 'tumour_spacing'", "a name of its own"},
		{"name = 'scan'", "name = 'scan', integers = true, missing = true", "cannot be missing"},
		{"inputs =", "shape = [1]\ninputs =", "not both"},
		{"inputs =", "inference = 'required'\ninputs =", "named inputs"},
		{"inputs =", "rank_by = 'auroc'\ninputs =", "one of dice, surface_dice, hd95"},
		{scanInput, "", "must name one of the inputs"},
		{"input = 'scan'", "input = 'other'", "must name one of the inputs"},
		{"axes = 3, ", "", "2 axes, for an image, or 3"},
		{"axes = 3", "axes = 3, labels = [0, 1]", "some of the mask's labels"},
		{"labels = [4]", "labels = [256]", "from 0 to 255"},
		{"tolerance = 2, ", "", "every region, or for none"},
		{"tolerance = 2", "tolerance = nan", "a tolerance is"},
		{"hd95_cap = 100", "hd95_cap = -1", "hd95_cap is"},
		{"'core'", "'whole'", "each region needs a name"},
		{"mask = {", "bins = 8, mask = {", "no classes, bins"},
		{"mask = {", "loss = { rule = 'brier' }, mask = {", `is "mask"`},
		{"}] } }", "}] } }, { label = 'y', classes = ['a', 'b'] }", "put the masks last"},
	} {
		f := fileWith(t, strings.Replace(sound, c[0], c[1], 1))
		if _, err := f.Spec(); err == nil {
			t.Errorf("%q for %q was taken, with no sample", c[1], c[0])
		}
		f.Sample = ""
		if _, err := f.Spec(); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q for %q: got %v, want %q", c[1], c[0], err, c[2])
		}
	}
}

func TestARegionsFiguresAreItsPatientsMeans(t *testing.T) {
	const patients, hospitals, draws = 3000, 32, 400
	lines := scanInput + "subgroups = [{ column = 's', values = ['a', 'b'] }]\ntargets = [" + tumour + "]"
	exact, noisy := lt.Must(fileWith(t, "noise = 'off'\n"+lines).Spec()), lt.Must(fileWith(t, "expected_records = 3000\nnoise = { epsilon = 8, teams = 20, scores_per_team = 1 }\n"+lines).Spec())
	var (
		r        = rand.New(rand.NewPCG(1, 2))
		kinds    []int
		integers []uint32
		means    [3][6]float64 // of all and of each subgroup
	)
	for i := range patients {
		kinds = append(kinds, i%2, i%2)
		for place := range 6 {
			integer := r.IntN(1000*place+2000) + 3000*(i%2)
			integers = append(integers, uint32(integer))
			value := float64(integer) / 10_000 * []float64{1, 1, 100}[place%3]
			means[0][place], means[1+i%2][place] = means[0][place]+value/patients, means[1+i%2][place]+2*value/patients
		}
	}
	each := func(parts [][]metrics.Counts, check func(figure *float64, within metrics.Interval, want float64)) {
		for part, counts := range parts {
			tables := lt.Must(metrics.Score(counts...))
			for place, name := range []string{"dice", "surface_dice", "hd95"} {
				for region, figures := range []metrics.Metrics{tables[0].Figures, tables[1].Figures} {
					check(figures.Named(name), figures.Intervals[name], means[part][3*region+place])
				}
				all := tables.Overall()
				check(all.Named(name), all.Intervals[name], (means[part][place]+means[part][3+place])/2)
			}
		}
	}
	count := func(spec *wire.ChallengeSpec) (counts.Layout, []uint64) {
		l := lt.Must(form.LayoutWith(spec, nil))
		l.Integers = integers
		return l, lt.Must(l.CountFunc(kinds, nil, nil))
	}
	l, counted := count(exact)
	each(lt.Must(metrics.Split(l, counted[:l.Decrypted()])), func(figure *float64, _ metrics.Interval, want float64) {
		if math.Abs(*figure-want) > 1e-9 {
			t.Errorf("got %v, want %v", *figure, want)
		}
	})

	l, counted = count(noisy)
	width, given, missed := form.SizeNoise(noisy, hospitals).Width, 0, 0
	for range draws {
		var signed []int64
		for i, own := range l.NoiseWidths(width) {
			signed = append(signed, int64(counted[l.NoisedPlaces()[i]])+int64(math.Round(own.Sigma(hospitals)*r.NormFloat64())))
		}
		each(lt.Must(metrics.SplitNoisy(l, signed, width, hospitals, patients, metrics.Method{})), func(figure *float64, within metrics.Interval, want float64) {
			if figure != nil {
				given++
				if want < within[0] || want > within[1] {
					missed++
				}
			}
		})
	}
	if given < 27*draws*9/10 || missed > given/20 {
		t.Errorf("%d of %d figures were given, and %d intervals missed", given, 27*draws, missed)
	}
}

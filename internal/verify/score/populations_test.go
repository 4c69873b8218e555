package score

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/grid"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Made-up patients for every kind of target, and their true figures. Those are worked out from the patients, by no code of package metrics.

type patient struct {
	truth    float64 // a class, a time or a number
	event    bool
	subgroup int
	by       [2]answer // of each model
}

// An answer has a class if the target does, and then each class's risk, or a prediction, or each score of a mask.
type answer struct {
	class  int
	values []float32
}

// A cohortKind is a target, and a way to draw patients for it.
type cohortKind struct {
	name   string
	target *wire.Target
	draw   func(*rand.Rand) patient
	twice  bool // the challenge has the target twice, so that its figures are means
}

func sigmoid(x float64) float64 { return 1 / (1 + math.Exp(-x)) }

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

// ofRisk has calibrated risks. A rule gives only three different ones, so its ROC curve has sharp corners.
func ofRisk(intercept, strength float64, isRule bool) func(*rand.Rand) patient {
	return func(r *rand.Rand) (p patient) {
		x := r.NormFloat64()
		p.truth = oneIf(r.Float64() < sigmoid(intercept+strength*x))
		for m, seen := range []float64{x, x + 0.4*r.NormFloat64()} {
			if isRule {
				seen = oneIf(seen > 1.05) - oneIf(seen < -1)
			}
			risk := sigmoid(intercept + strength*seen)
			p.by[m] = answer{int(oneIf(risk > 0.5)), []float32{float32(risk)}}
		}
		return p
	}
}

func ofClasses(intercepts ...float64) func(*rand.Rand) patient {
	return func(r *rand.Rand) (p patient) {
		x := r.NormFloat64()
		for m, seen := range []float64{x, x + 0.4*r.NormFloat64()} {
			var sum float32
			for class, intercept := range intercepts {
				odds := float32(math.Exp(intercept + 1.5*float64(class)*seen))
				p.by[m].values, sum = append(p.by[m].values, odds), sum+odds
			}
			for class := range intercepts {
				p.by[m].values[class] /= sum
			}
			p.by[m].class = slices.Index(p.by[m].values, slices.Max(p.by[m].values))
		}
		for left := r.Float32() - p.by[0].values[0]; left > 0 && int(p.truth) < len(intercepts)-1; left -= p.by[0].values[int(p.truth)] {
			p.truth++
		}
		return p
	}
}

func ofTimes(hazard float64) func(*rand.Rand) patient {
	return func(r *rand.Rand) patient {
		x := r.NormFloat64()
		time, end := r.ExpFloat64()/(hazard*math.Exp(1.2*x)), 10*r.Float64()
		own := answer{values: []float32{float32(x)}}
		return patient{truth: float64(float32(min(time, end))), event: time < end, by: [2]answer{own, own}}
	}
}

// ofNumbers takes the number that goes with each normal score, and the correlation of that score with what the first model sees.
func ofNumbers(at func(float64) float64, correlation float64) func(*rand.Rand) patient {
	return func(r *rand.Rand) (p patient) {
		x := r.NormFloat64()
		p.truth = float64(float32(at(correlation*x + math.Sqrt(1-correlation*correlation)*r.NormFloat64())))
		for m, seen := range []float64{x, x + 0.4*r.NormFloat64()} {
			p.by[m].values = []float32{float32(at(correlation * seen))}
		}
		return p
	}
}

func ofMasks(r *rand.Rand) (p patient) {
	x := r.NormFloat64()
	for m := range p.by {
		for range 2 { // regions
			dice := float32(sigmoid(1.5+x+0.5*r.NormFloat64()) * oneIf(r.Float64() > 0.03))
			p.by[m].values = append(p.by[m].values, dice, dice*dice, 20*(1-dice))
		}
	}
	return p
}

func temperature(x float64) float64 { return 37 + 0.5*x }
func sodium(x float64) float64      { return math.Round(139 + 4*x) }
func stay(x float64) float64        { return min(math.Exp(1.2+0.6*x), 45) }

// gridFor returns a target's grid as a challenge would have it, from a sample.
func gridFor(draw func(*rand.Rand) patient, steps int, most float64) []float32 {
	random := rand.New(rand.NewPCG(1, 1))
	var sample []float64
	for range 2000 {
		if p := draw(random); p.event || most > 0 {
			sample = append(sample, p.truth)
		}
	}
	if most == 0 {
		return grid.OfTimes(sample, steps)
	}
	return grid.OfValues(sample, steps, 0, most, grid.Resolution(sample))
}

func numberOn(values []float32, clip float64) *wire.Target {
	t := &wire.Target{Grid: values, Bins: 8, ErrorScale: grid.ErrorScale(values, 1_000_000)}
	if clip > 0 {
		t.Clipped, t.Loss = true, &wire.Loss{Rule: wire.Loss_RULE_ERROR, Clip: clip, Steps: 10_000, Parts: 1}
	}
	return t
}

func cohortKinds() []cohortKind {
	label := func(classes, bins int, specificity float64, rule wire.Loss_Rule, weights ...float64) *wire.Target {
		t := target.Numbered(classes, bins)
		t.AtSpecificity, t.Ordered = specificity, classes > 3
		if rule != 0 {
			t.Loss = &wire.Loss{Rule: rule, Weights: weights, Clip: 0.001 * oneIf(rule == wire.Loss_RULE_LOG_LOSS), Steps: 10_000, Parts: 4}
		}
		return t
	}
	times := func(hazard float64) *wire.Target {
		return &wire.Target{Event: "died", Bins: 16, Grid: gridFor(ofTimes(hazard), 8, 0), ClosedGrid: true}
	}
	stays, temperatures := ofNumbers(stay, 0.7), ofNumbers(temperature, 0.6)
	mask := &wire.Target{
		Mask: &wire.Mask{Regions: []*wire.Region{{}, {}}, Tolerances: []float64{1, 1}, Hd95Cap: 20},
		Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: 10_000, Parts: 9},
	}
	return []cohortKind{
		{name: "common", target: label(2, 32, 0.99, 0), draw: ofRisk(-0.7, 3, false)},
		{name: "weak", target: label(2, 32, 0.9, wire.Loss_RULE_LOG_LOSS, 1, 3), draw: ofRisk(-2.2, 0.5, false)},
		{name: "rare", target: label(2, 16, 0.95, wire.Loss_RULE_COST, 0, 1, 5, 0), draw: ofRisk(-5.5, 2, false)},
		{name: "rare and summed", target: label(2, 8, 0, wire.Loss_RULE_BRIER), draw: ofRisk(-3.3, 1.5, false)},
		{name: "nearly perfect", target: label(2, 8, 0.99, 0), draw: ofRisk(-20, 40, false)},
		{name: "a rule", target: label(2, 8, 0.99, 0), draw: ofRisk(-0.7, 3, true)},
		{name: "two rules", target: label(2, 8, 0.99, 0), draw: ofRisk(-0.7, 3, true), twice: true},
		{name: "grades", target: label(4, 0, 0, 0), draw: ofClasses(0, 1, 0, -3)},
		{name: "three risks", target: label(3, 8, 0, wire.Loss_RULE_LOG_LOSS, 1, 1, 2), draw: ofClasses(0, 0, -4)},
		{name: "many events", target: times(0.3), draw: ofTimes(0.3)},
		{name: "few events", target: times(0.01), draw: ofTimes(0.01)},
		{name: "stays", target: numberOn(gridFor(stays, 64, 45), 0), draw: stays},
		{name: "clipped stays", target: numberOn(gridFor(stays, 24, 45), 12), draw: stays},
		{name: "a coarse grid", target: numberOn(grid.OfValues(nil, 64, 0, 45, 0), 0), draw: temperatures},
		{name: "a coarse grid, clipped", target: numberOn(grid.OfValues(nil, 24, 30, 45, 0), 3), draw: ofNumbers(temperature, 0.95)},
		{name: "whole numbers", target: numberOn(grid.OfValues(nil, 64, 100, 200, 0), 0), draw: ofNumbers(sodium, 0.6)},
		{name: "a grid of version 1", target: &wire.Target{Grid: gridFor(temperatures, 24, 45), Bins: 16}, draw: ofNumbers(temperature, 0.99)},
		{name: "masks", target: mask, draw: ofMasks},
	}
}

func meanOver(patients []patient, of func(patient) float64) (mean float64) {
	for _, p := range patients {
		mean += of(p)
	}
	return mean / float64(len(patients))
}

// trueFigures returns those of one model, by name.
func trueFigures(t *wire.Target, patients []patient, model int) map[string]float64 {
	patients, figures := slices.Clone(patients), map[string]float64{}
	for i := range patients {
		patients[i].by[0] = patients[i].by[model]
	}
	switch target.TypeOf(t) {
	case target.Mask:
		for i, name := range []string{"dice", "surface_dice", "hd95"} {
			figures[name] = meanOver(patients, func(p patient) float64 { return float64(p.by[0].values[i]+p.by[0].values[3+i]) / 2 })
		}
	case target.TimeToEvent:
		figures["c_index"] = trueConcordance(patients)
	case target.Numeric:
		addTrueErrors(figures, t, patients)
	default:
		addTrueAgreement(figures, len(t.Classes), patients)
		for value := 0; t.Bins > 0 && value < len(patients[0].by[0].values); value++ {
			for name, figure := range trueOfRisk(t, patients, value) {
				figures[name] += figure / float64(len(patients[0].by[0].values))
			}
		}
		addTrueLoss(figures, t, patients)
	}
	return figures
}

// trueConcordance is Harrell's, on exact times.
func trueConcordance(patients []patient) float64 {
	slices.SortFunc(patients, func(a, b patient) int { return cmp.Compare(b.truth, a.truth) })
	var right, pairs float64
	later := map[float32]float64{}
	for _, p := range patients {
		for risk, n := range later {
			n *= oneIf(p.event)
			right, pairs = right+n*float64(1+cmp.Compare(p.by[0].values[0], risk))/2, pairs+n
		}
		later[p.by[0].values[0]]++
	}
	return right / pairs
}

func addTrueErrors(figures map[string]float64, t *wire.Target, patients []patient) {
	clip := cmp.Or(t.Loss.GetClip(), math.Inf(1))
	miss := func(p patient) float64 { return min(max(float64(p.by[0].values[0])-p.truth, -clip), clip) }
	mean := meanOver(patients, func(p patient) float64 { return p.truth })
	squares := meanOver(patients, func(p patient) float64 { return miss(p) * miss(p) })
	name := target.Table{Target: t}.Figure
	figures[name("mae")] = meanOver(patients, func(p patient) float64 { return math.Abs(miss(p)) })
	figures[name("mean_error")], figures[name("rmse")] = meanOver(patients, miss), math.Sqrt(squares)
	ofConstant := func(c float64) float64 {
		return meanOver(patients, func(p patient) float64 { return min((p.truth-c)*(p.truth-c), clip*clip) })
	}
	blind := ofConstant(mean)
	for i, deviation := -40.0, math.Sqrt(blind); i <= 40 && t.Clipped; i++ {
		blind = min(blind, ofConstant(mean+deviation*i/40))
	}
	figures[name("r2")] = 1 - squares/blind
}

func addTrueAgreement(figures map[string]float64, classes int, patients []patient) {
	actual, said, right := make([]float64, classes), make([]float64, classes), make([]float64, classes)
	for _, p := range patients {
		each := 1 / float64(len(patients))
		actual[int(p.truth)] += each
		said[p.by[0].class] += each
		right[p.by[0].class] += each * oneIf(int(p.truth) == p.by[0].class)
	}
	var chance, ofActual, ofSaid, apart float64
	for c := range classes {
		figures["accuracy"] += right[c]
		figures["balanced_accuracy"] += right[c] / actual[c] / float64(classes)
		figures["macro_f1"] += 2 * right[c] / (actual[c] + said[c]) / float64(classes)
		chance, ofActual, ofSaid = chance+actual[c]*said[c], ofActual+actual[c]*actual[c], ofSaid+said[c]*said[c]
		for other := range classes {
			apart += actual[c] * said[other] * float64((c-other)*(c-other))
		}
	}
	figures["kappa"], figures["mcc"] = (figures["accuracy"]-chance)/(1-chance), (figures["accuracy"]-chance)/math.Sqrt((1-ofActual)*(1-ofSaid))
	figures["quadratic_kappa"] = 1 - meanOver(patients, func(p patient) float64 { return math.Pow(p.truth-float64(p.by[0].class), 2) })/apart
	figures["sensitivity"], figures["specificity"] = right[1]/actual[1], right[0]/actual[0]
	figures["ppv"], figures["npv"], figures["f1"] = right[1]/said[1], right[0]/said[0], 2*right[1]/(actual[1]+said[1])
}

// trueOfClass returns the first model's figures of one class against the rest.
func trueOfClass(t *wire.Target, patients []patient, class int) map[string]float64 {
	figures, sides := map[string]float64{}, make([]patient, len(patients))
	for i, p := range patients {
		sides[i].truth, sides[i].by[0].class = oneIf(int(p.truth) == class), int(oneIf(p.by[0].class == class))
	}
	addTrueAgreement(figures, 2, sides)
	if len(t.Classes) > 2 && t.Bins > 0 {
		figures["auroc"] = trueOfRisk(t, patients, class)["auroc"]
	}
	return figures
}

func addTrueLoss(figures map[string]float64, t *wire.Target, patients []patient) {
	switch t.Loss.GetRule() {
	case wire.Loss_RULE_COST:
		figures["cost"] = meanOver(patients, func(p patient) float64 { return t.Loss.Weights[int(p.truth)*len(t.Classes)+p.by[0].class] })
	case wire.Loss_RULE_LOG_LOSS:
		figures["log_loss"] = meanOver(patients, func(p patient) float64 {
			risks, sum := p.by[0].values, float32(0)
			if len(risks) == 1 {
				risks = []float32{1 - risks[0], risks[0]}
			}
			for _, risk := range risks {
				sum += risk
			}
			return -t.Loss.Weights[int(p.truth)] * math.Log(min(max(float64(risks[int(p.truth)]/sum), t.Loss.Clip), 1-t.Loss.Clip))
		})
	}
}

// trueOfRisk takes the place of one class's risk among the answers' values.
func trueOfRisk(t *wire.Target, patients []patient, place int) map[string]float64 {
	positive := float64(place + len(t.Classes) - len(patients[0].by[0].values))
	var all [2]float64
	var risks []float64
	atRisk := map[float64]*[2]float64{}
	for _, p := range patients {
		risk, label := float64(p.by[0].values[place]), int(oneIf(p.truth == positive))
		if atRisk[risk] == nil {
			atRisk[risk], risks = new([2]float64), append(risks, risk)
		}
		atRisk[risk][label]++
		all[label]++
	}
	slices.Sort(risks)
	f, rate := map[string]float64{}, 1-t.AtSpecificity
	var alarms, found, area float64 // as shares
	for _, risk := range slices.Backward(risks) {
		across, up := atRisk[risk][0]/all[0], atRisk[risk][1]/all[1]
		if taken := min(across, rate-alarms); taken >= 0 && across > 0 {
			area, f["sensitivity_at_specificity"] = area+taken*(found+up*taken/across/2), found+up*taken/across
		}
		f["auroc"] += across * (found + up/2)
		alarms, found = alarms+across, found+up
		f["average_precision"] += up * found * all[1] / (found*all[1] + alarms*all[0])
		f["brier"] += (atRisk[risk][0]*risk*risk + atRisk[risk][1]*(1-risk)*(1-risk)) / float64(len(patients))
	}
	f["partial_auroc"] = (1 + (area-rate*rate/2)/(rate-rate*rate/2)) / 2
	var intercept, slope float64
	for range 100 {
		var w, wx, wxx, g, gx float64
		for _, risk := range risks {
			held := min(max(risk, 1e-6), 1-1e-6)
			x, n := math.Log(held/(1-held)), atRisk[risk][0]+atRisk[risk][1]
			fitted := sigmoid(intercept + slope*x)
			weight, miss := n*fitted*(1-fitted), atRisk[risk][1]-n*fitted
			w, wx, wxx, g, gx = w+weight, wx+weight*x, wxx+weight*x*x, g+miss, gx+miss*x
		}
		intercept, slope = intercept+(wxx*g-wx*gx)/(w*wxx-wx*wx)/2, slope+(w*gx-wx*g)/(w*wxx-wx*wx)/2
	}
	f["calibration_slope"] = slope
	return f
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

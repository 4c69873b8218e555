package workload

import (
	"errors"
	"fmt"
	"slices"
)

// These bounds are far above any run that could finish. They keep a mistyped number from exhausting memory.
const (
	maxNodes       = 100_000 // members, hospitals or teams
	maxRecords     = 1_000_000_000
	maxSubmissions = 1_000_000
	maxClasses     = 1_000
	maxWidth       = 100_000     // features, or units in a hidden layer
	maxWeights     = 100_000_000 // in one model
	maxBins        = 64
	maxPaddingMiB  = 100
	maxDepth       = 24
	maxSkew        = 20
	maxRate        = 1_000_000
	maxSyncMS      = 60_000
	maxSeconds     = 7 * 24 * 3600
)

// problems gathers all that is wrong with a workload, so that one attempt shows it all.
type problems []error

func (p *problems) require(ok bool, key, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf("%s: %s", key, fmt.Sprintf(format, args...)))
	}
}

func within[T ~int | ~float64](p *problems, key string, value, least, most T) {
	p.require(least <= value && value <= most, key, "must be from %d to %d, not %v", int(least), int(most), value)
}

func oneOf[T ~string](p *problems, key string, value T, known ...T) {
	p.require(slices.Contains(known, value), key, "unknown value %q; use one of %q", value, known)
}

func (w *Workload) validate() error {
	p := new(problems)
	p.require(w.Name != "", "name", "must not be empty")
	within(p, "members", w.Members, 1, maxNodes)
	within(p, "threshold", w.Threshold, 2*w.Members/3+1, 2*w.Members/3+1)
	within(p, "hospitals.count", w.Hospitals.Count, 1, maxNodes)
	within(p, "hospitals.records", w.Hospitals.Records, w.Hospitals.Count, maxRecords)
	within(p, "hospitals.size_skew", w.Hospitals.SizeSkew, 0, maxSkew)
	within(p, "teams.count", w.Teams.Count, 1, maxNodes)
	within(p, "teams.activity_skew", w.Teams.ActivitySkew, 0, maxSkew)
	within(p, "teams.over_quota_share", w.Teams.OverQuotaShare, 0, 1)
	within(p, "reads_per_second", w.ReadsPerSecond, 0, maxRate)
	within(p, "sync_ms", w.SyncMS, 0, maxSyncMS)
	within(p, "drain_seconds", w.Drain, 0, maxSeconds)
	within(p, "provers_hang_every", w.ProversHangEvery, 0, maxSeconds)
	within(p, "outside_faults_until", w.OutsideFaultsUntil, 0, maxSeconds)
	w.Network.validate(p)
	w.validateChallenges(p)
	w.validateModels(p)
	w.validatePhases(p)
	w.validateChanges(p)
	for i, job := range w.Training {
		key := fmt.Sprintf("training[%d].", i)
		within(p, key+"at", job.At, 0, maxSeconds)
		within(p, key+"rounds", job.Rounds, 1, maxSubmissions)
		within(p, key+"parameters", job.Parameters, 1, maxWeights)
	}
	for i, fault := range w.Faults {
		w.validateFault(p, fmt.Sprintf("faults[%d].", i), fault)
	}
	return errors.Join(*p...)
}

func (w *Workload) validateChallenges(p *problems) {
	names := map[string]bool{}
	shares := 0.0
	for i, c := range w.Challenges {
		key := fmt.Sprintf("challenges[%d].", i)
		p.require(c.Name != "", key+"name", "must not be empty")
		p.require(!names[c.Name], key+"name", "%q is used twice", c.Name)
		within(p, key+"share", c.Share, 0, 1)
		within(p, key+"classes", c.Classes, 2, maxClasses)
		within(p, key+"features", c.Features, 1, maxWidth)
		within(p, key+"class_bins", c.ClassBins, 0, maxBins)
		p.require(c.ClassBins == 0 || c.Classes > 2 && c.ClassBins%2 == 0, key+"class_bins", "must be even, and goes with over two classes")
		within(p, key+"ciphertexts", c.Ciphertexts, c.FewestCiphertexts(), maxRecords)
		if first := w.Challenges[w.FirstOn(i)]; c.SameRecordsAs != "" {
			p.require(first.SameRecordsAs == "" && first.Classes == c.Classes && first.Features == c.Features && first.LabelSkew == c.LabelSkew &&
				first.MinHospitals == c.MinHospitals && first.Noise == c.Noise,
				key+"same_records_as", "must name an earlier challenge that names none, with the same classes, features, label_skew, min_hospitals and noise")
		}
		within(p, key+"label_skew", c.LabelSkew, 0, maxSkew)
		within(p, key+"min_hospitals", c.MinHospitals, 1, maxNodes)
		p.require(c.Sample == 0 || c.ProveInference, key+"sample", "goes with prove_inference")
		within(p, key+"sample", c.Sample, 0, maxRecords)
		within(p, key+"withdrawals", c.Withdrawals, 0, maxRecords)
		within(p, key+"patience_s", c.Patience, 0, maxSeconds)
		oneOf(p, key+"loss", c.Loss, "", Brier, LogLoss, Cost)
		p.require(c.Withdrawals == 0 || c.Noise, key+"withdrawals", "goes with noise")
		p.require(c.Loss == "" || (c.Noise && c.Classes == 2 && c.Ciphertexts >= 12), key+"loss", "goes with noise, two classes and at least 12 ciphertexts")
		names[c.Name] = true
		shares += c.Share
	}
	p.require(shares > 0, "challenges", "needs a challenge with a share above 0")
}

func (w *Workload) validateModels(p *problems) {
	original := false
	for i, m := range w.Models {
		key := fmt.Sprintf("models[%d].", i)
		oneOf(p, key+"kind", m.Kind, Linear, MLP, Trees, Repeat, Malformed)
		within(p, key+"share", m.Share, 0, 1)
		within(p, key+"padding_mib", m.PaddingMiB, 0, maxPaddingMiB)
		p.require(m.PaddingMiB == 0 || m.isOriginal(), key+"padding_mib", "is not for kind %q", m.Kind)
		p.require((m.Kind == MLP) == (len(m.Hidden) > 0), key+"hidden", "is needed for kind %q and for no other", MLP)
		for layer, width := range m.Hidden {
			within(p, fmt.Sprintf("%shidden[%d]", key, layer), width, 1, maxWidth)
		}
		if m.Kind == Trees {
			within(p, key+"trees", m.Trees, 1, maxWeights)
			within(p, key+"depth", m.Depth, 1, maxDepth)
		} else {
			p.require(m.Trees == 0, key+"trees", "is only for kind %q", Trees)
			p.require(m.Depth == 0, key+"depth", "is only for kind %q", Trees)
		}
		for _, c := range w.Challenges {
			p.require(m.weights(c) <= maxWeights, fmt.Sprintf("models[%d]", i),
				"has over %d weights on challenge %q; make it smaller", maxWeights, c.Name)
		}
		original = original || m.isOriginal() && m.Share > 0
	}
	p.require(original, "models", "needs kind %q, %q or %q with a share above 0", Linear, MLP, Trees)
}

// isOriginal reports whether m is well formed and needs no earlier model.
func (m Model) isOriginal() bool { return m.Kind != Repeat && m.Kind != Malformed }

// weights returns about how many numbers the model holds, as a float since unchecked sizes may overflow an int.
func (m Model) weights(c Challenge) float64 {
	if m.Kind == Trees {
		return float64(m.Trees) * float64(c.Classes) * float64(int(1)<<min(max(m.Depth, 0), maxDepth))
	}
	total, inputs := 0.0, c.Features
	for _, width := range append(slices.Clone(m.Hidden), c.Classes) {
		total += float64(float64(inputs) * float64(width))
		inputs = width
	}
	return total
}

func (w *Workload) validatePhases(p *problems) {
	submissions := 0
	for i, phase := range w.Phases {
		key := fmt.Sprintf("phases[%d].", i)
		within(p, key+"seconds", phase.Length, 0, maxSeconds)
		within(p, key+"submissions", phase.Submissions, 0, maxSubmissions)
		submissions += phase.Submissions
	}
	p.require(len(w.Phases) > 0, "phases", "needs at least one phase")
	p.require(submissions <= maxSubmissions, "phases", "must have at most %d submissions in all", maxSubmissions)
}

func (w *Workload) validateFault(p *problems, key string, f Fault) {
	within(p, key+"at", f.At, 0, maxSeconds)
	if f.For != nil {
		p.require(*f.For > 0 && *f.For <= maxSeconds, key+"for",
			"must be above 0 and at most %d, not %v; leave it out for a fault that never ends", maxSeconds, *f.For)
	}
	oneOf(p, key+"who", f.Who, Member, Proposer, Hospital, LargestHospital)
	within(p, key+"count", f.Count, 1, w.nodes(f.Who))
	oneOf(p, key+"do", f.Do, slices.Concat(anyNode, hospitalLies, inferenceLies, memberLies[1:], consensusLies)...)
	if member, hospital := slices.Contains(slices.Concat(memberLies, consensusLies), f.Do), slices.Contains(slices.Concat(hospitalLies, inferenceLies), f.Do); f.Who.IsHospital() {
		p.require(hospital || !member, key+"do", "%q is only for members", f.Do)
	} else {
		p.require(member || !hospital, key+"do", "%q is only for hospitals", f.Do)
	}
	if f.Do == Slow {
		within(p, key+"delay_ms", f.DelayMS, 1, 1000*maxSeconds)
	} else {
		p.require(f.DelayMS == 0, key+"delay_ms", "is only for %q", Slow)
	}
}

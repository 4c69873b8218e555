package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/lab/draw"
)

// The shape of a generated workload, in seconds.
const (
	generatedLength = 40
	generatedDrain  = 60
	outageEvery     = 2 // one workload in so many has an outage of the whole ledger
	provingEvery    = 3
	exactEvery      = 4 // of those that prove
	noiseEvery      = 2
	privateEvery    = 2 // one in so many has a challenge with both proofs and noise, as a real one has by default
	trainingEvery   = 2
	tablesEvery     = 2
	reuseEvery      = 2
	largeEvery      = 3
	hospitalsAtOnce = 3
)

// Generate returns a small workload whose faults follow from a seed. Several fit on one machine.
//
// At most f members are at fault at once, apart from an outage in which more than f, or all, are killed,
// paused or cut off. Every fault ends, so every arrival must be scored in the end.
func Generate(seed int64) *Workload {
	rng := draw.Stream(seed, "generated workload")
	members := pick(rng, 4, 4, 7, 7, 12)
	w := &Workload{
		Name: "faults", About: fmt.Sprintf("Faults drawn from seed %d.", seed), Seed: seed,
		Members: members, Threshold: 2*members/3 + 1,
		Hospitals: Hospitals{Count: 12, Records: 20_000, SizeSkew: pick(rng, 0.0, 0.5, 1)},
		Teams:     Teams{Count: 6, ActivitySkew: 2, OverQuotaShare: 0.1},
		Challenges: []Challenge{
			{Name: "diagnosis", Share: 0.5, Classes: 3, Features: 8, Ciphertexts: 16, LabelSkew: 1, MinHospitals: 5},
			{Name: "mortality", Share: 0.5, Classes: 2, Features: 8, Ciphertexts: 24, LabelSkew: 1, MinHospitals: 5},
		},
		Models: []Model{
			{Kind: Linear, Share: 0.6}, {Kind: Trees, Share: 0.2, Trees: 10, Depth: 4},
			{Kind: Repeat, Share: 0.15}, {Kind: Malformed, Share: 0.05},
		},
		Phases:         []Phase{{Length: generatedLength, Submissions: 60}},
		ReadsPerSecond: 10,
		Drain:          generatedDrain,
	}
	faulty := (members - 1) / 3
	if rng.IntN(outageEvery) == 0 {
		outage := timed(rng, Fault{Who: Member, Count: pick(rng, faulty+1, members), Do: pick(rng, Kill, Kill, Pause, Cut)})
		w.Faults = append(w.Faults, outage)
	}
	w.addMemberFaults(rng)
	for range 5 {
		f := Fault{Who: pick(rng, Hospital, Hospital, LargestHospital), Count: 1 + rng.IntN(2), Do: pick(rng, slices.Concat(anyNode, hospitalLies)...)}
		w.addWithin(hospitalsAtOnce, timed(rng, f))
	}
	w.addOtherWork(draw.Stream(seed, "generated proofs and training"))
	w.Challenges[1].Noise = draw.Stream(seed, "generated noise").IntN(noiseEvery) == 0
	if rng := draw.Stream(seed, "generated proofs with noise"); rng.IntN(privateEvery) == 0 {
		c := &w.Challenges[rng.IntN(len(w.Challenges))]
		c.Noise, c.Ciphertexts = true, 24
		w.prove(c)
	}
	w.addSampling(draw.Stream(seed, "generated samples"))
	w.addShapes(draw.Stream(seed, "generated tables, reuse and large models"))
	w.ProversHangEvery = pick(draw.Stream(seed, "generated hangs"), Seconds(0), 4)
	slices.SortStableFunc(w.Faults, func(a, b Fault) int { return int(10 * (a.At - b.At)) })
	return w
}

// GenerateDerailing is [Generate] for another family of seeds, in which members attack consensus.
// With 4 members the quorum has no slack, and with 22 they are not all linked.
//
// For the first half of the run, f members lie and nothing else goes wrong with any. In the second they share
// the f places with other faults, and an outage may make members replay what the liars have sent.
func GenerateDerailing(seed int64) *Workload {
	rng, w := draw.Stream(seed, "generated attacks on consensus"), Generate(seed)
	w.About = fmt.Sprintf("Attacks on consensus drawn from seed %d.", seed)
	w.Members = pick(rng, 4, 12, 22)
	w.Threshold = 2*w.Members/3 + 1
	faulty := (w.Members - 1) / 3
	w.Faults = slices.DeleteFunc(w.Faults, func(f Fault) bool { return !f.Who.IsHospital() })
	w.Faults = append(w.Faults, Fault{At: 1, For: new(Seconds(generatedLength/2 - 1)), Who: Member, Count: faulty, Do: Derail})
	if rng.IntN(outageEvery) == 0 {
		w.Faults = append(w.Faults, Fault{At: generatedLength / 2, For: new(Seconds(1)), Who: Member, Count: w.Members, Do: Kill})
	}
	for range 12 * faulty {
		f := Fault{Who: pick(rng, Member, Proposer), Count: 1 + rng.IntN(faulty), Do: pick(rng, Derail, pick(rng, anyNode...))}
		w.addWithin(faulty, timed(rng, f))
	}
	slices.SortStableFunc(w.Faults, func(a, b Fault) int { return int(10 * (a.At - b.At)) })
	return w
}

// addMemberFaults keeps to the f of the smallest roster.
func (w *Workload) addMemberFaults(rng *rand.Rand) {
	faulty := (w.FewestMembers() - 1) / 3
	for range 12 * faulty {
		f := Fault{Who: pick(rng, Member, Proposer), Count: 1 + rng.IntN(faulty), Do: pick(rng, slices.Concat(anyNode, memberLies)...)}
		w.addWithin(faulty, timed(rng, f))
	}
}

// prove has a challenge prove inference. A proof costs more than all else in a report,
// so that challenge gets fewer arrivals, and smaller trees are sent.
func (w *Workload) prove(c *Challenge) {
	c.ProveInference, c.Share = true, 0.125
	w.Hospitals.Records, w.Models[1].Trees, w.Models[1].Depth = 4000, 3, 3
}

// addOtherWork may have a challenge prove inference, and may add a training job.
func (w *Workload) addOtherWork(rng *rand.Rand) {
	if rng.IntN(provingEvery) == 0 {
		w.prove(&w.Challenges[rng.IntN(len(w.Challenges))])
	}
	if rng.IntN(trainingEvery) == 0 {
		w.Training = []Training{{At: Seconds(rng.IntN(generatedLength / 2)), Rounds: pick(rng, 5, 10, 20), Parameters: pick(rng, 9, 27, 60)}}
	}
}

// addSampling has most challenges that prove inference do so on a sample, with a hospital that asks for second coins.
func (w *Workload) addSampling(rng *rand.Rand) {
	for i := range w.Challenges {
		if c := &w.Challenges[i]; c.ProveInference && rng.IntN(exactEvery) != 0 {
			c.Sample, c.Share = pick(rng, 100, 500), 0.5
			w.addWithin(hospitalsAtOnce, timed(rng, Fault{Who: Hospital, Count: 1, Do: Recommit}))
		}
	}
}

// addShapes may give a challenge several tables, add one on the same records, and have teams send files that travel in pieces.
// Where inference is proved, it adds a hospital whose only lie is about that.
func (w *Workload) addShapes(rng *rand.Rand) {
	if c := &w.Challenges[0]; rng.IntN(tablesEvery) == 0 {
		c.ClassBins = pick(rng, 2, 4)
		c.Ciphertexts = c.FewestCiphertexts() + 4
	}
	if rng.IntN(reuseEvery) == 0 {
		later := pick(rng, w.Challenges...)
		// With few arrivals it misses some of the faults, so its cohorts would differ if it had a history of its own.
		later.SameRecordsAs, later.Name, later.Share = later.Name, later.Name+"-again", 0.2
		w.Challenges = append(w.Challenges, later)
	}
	if rng.IntN(largeEvery) == 0 {
		w.Models = append(w.Models, Model{Kind: Linear, Share: 0.06, PaddingMiB: 9})
	}
	if slices.ContainsFunc(w.Challenges, func(c Challenge) bool { return c.ProveInference }) {
		w.addWithin(hospitalsAtOnce, timed(rng, Fault{Who: Hospital, Count: 1, Do: Favour}))
	}
}

// timed gives a fault its times, in halves of a second, and its delay.
func timed(rng *rand.Rand, f Fault) Fault {
	f.At, f.For = Seconds(2+rng.IntN(2*generatedLength-6))/2, new(Seconds(1+rng.IntN(pick(rng, 8, 40)))/2)
	if f.Do == Slow {
		f.DelayMS = pick(rng, 100, 600, 2000)
	}
	return f
}

// addWithin adds a fault unless it and those that overlap it would hit more than so many nodes.
func (w *Workload) addWithin(limit int, f Fault) {
	hit := f.Count
	for _, other := range w.Faults {
		if f.competesWith(other) {
			hit += other.Count
		}
	}
	if hit <= limit {
		w.Faults = append(w.Faults, f)
	}
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

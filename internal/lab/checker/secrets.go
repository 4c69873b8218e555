package checker

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A leak is a habit, and shows in any sample. So the search is for a sample, and its cost does not grow with the run.
const (
	sampledModels = 4 // besides the one that the checker's team copies
	// Each record's outcome and each lane takes a run of the model, so these are found for a few hospitals and one model.
	detailedHospitals, detailedRecords, detailedLanes = 3, 256, 16
)

// Secrets is a sample of what must never be seen outside a hospital. It follows from the workload alone,
// so each machine can make its own. It is safe for concurrent use.
type Secrets struct {
	plan     *workload.Plan
	patterns *patterns
	// counts is by the hash of a model, in hex, and then by hospital.
	counts map[string]map[string][]uint64
	copied map[string][]uint64 // the same for the model that the checker's team copies
}

// NewSecrets makes every hospital's records, and runs a few of the plan's models on them.
func NewSecrets(ctx context.Context, plan *workload.Plan, world *synth.World) (*Secrets, error) {
	s := &Secrets{plan: plan, patterns: newPatterns(), counts: map[string]map[string][]uint64{}}
	var sample []int
	for i, a := range plan.Arrivals {
		if a.Expect == workload.Scored {
			sample = append(sample, i)
		}
	}
	step := max(1, (len(sample)+sampledModels-1)/sampledModels)
	cheapest, _ := cheapestArrival(plan)
	names := local.Names("hospital", plan.Hospitals.Count)
	for challenge, c := range plan.Challenges {
		sets := make([]*records.Set, len(names))
		for h, name := range names {
			sets[h] = world.TestSet(challenge, h)
			s.addRecords(name+" in "+c.Name, sets[h])
		}
		for i, arrival := range sample {
			if plan.Arrivals[arrival].Challenge != challenge || i%step != 0 && arrival != cheapest {
				continue
			}
			model := world.Model(arrival)
			submitted, bins, err := world.Submission(challenge, model)
			if err != nil {
				return nil, err
			}
			count := func(bins *wire.Bins) (job clear.Job, byHospital map[string][]uint64, err error) {
				job, err = world.Job(challenge, func() []byte { return model }, bins)
				if err == nil {
					byHospital, err = s.addCounts(ctx, c, job, names, sets)
				}
				return job, byHospital, err
			}
			var job clear.Job
			_, s.counts[hex.EncodeToString(hash(submitted))], err = count(bins)
			if err != nil {
				return nil, err
			}
			if arrival != cheapest {
				continue
			}
			// The checker's own team sends copies of this one, and waives their bins.
			job, s.copied, err = count(nil)
			if err != nil {
				return nil, err
			}
			for h := range min(detailedHospitals, len(sets)) {
				if err := s.addOutcomes(ctx, c, job, names[h], sets[h]); err != nil {
					return nil, err
				}
			}
		}
	}
	return s, nil
}

func (s *Secrets) addRecords(whose string, set *records.Set) {
	classCounts, labels := make([]uint64, len(set.Schema.Targets[0].Classes)), []uint64(nil)
	var column []float32
	for i, label := range set.Labels {
		classCounts[label]++
		if i < detailedRecords {
			labels, column = append(labels, uint64(label)), append(column, set.Row(i)[0])
		}
	}
	s.patterns.addNumbers("the class counts of "+whose, classCounts)
	s.patterns.addNumbers("the labels of "+whose, labels)
	s.patterns.addFloats("the first record of "+whose, set.Row(0))
	s.patterns.addFloats("the last record of "+whose, set.Row(set.Len()-1))
	s.patterns.addFloats("a column of the records of "+whose, column)
}

func countEach(ctx context.Context, job clear.Job, sets []*records.Set) ([]clear.Result, error) {
	var jobs []clear.Job
	for _, set := range sets {
		job.Sets = []*records.Set{set}
		jobs = append(jobs, job)
	}
	return clear.CountAll(ctx, jobs)
}

func (s *Secrets) addCounts(ctx context.Context, c workload.Challenge, job clear.Job, names []string, sets []*records.Set) (map[string][]uint64, error) {
	results, err := countEach(ctx, job, sets)
	model, byHospital := job.Model(), map[string][]uint64{}
	for h, result := range results {
		byHospital[names[h]] = result.Counts
		s.patterns.addNumbers(fmt.Sprintf("the counts of %s for model %.6x", names[h], hash(model)), result.Counts)
		s.patterns.addNumbers(fmt.Sprintf("the histogram of %s for model %.6x", names[h], hash(model)), result.Counts[c.Classes*c.Classes:])
	}
	return byHospital, err
}

// addOutcomes finds what the model makes of single records and of lanes, by counting each as a set of its own.
func (s *Secrets) addOutcomes(ctx context.Context, c workload.Challenge, job clear.Job, hospital string, set *records.Set) error {
	every := func(first, step int) *records.Set {
		part := &records.Set{Schema: set.Schema}
		for i := first; i < set.Len(); i += step {
			part.Features, part.Labels = append(part.Features, set.Row(i)...), append(part.Labels, set.Labels[i])
		}
		return part
	}
	var parts []*records.Set
	singles, lanes := min(detailedRecords, set.Len()), c.Ciphertexts-c.Classes*c.Classes-2*clear.Bins(c.Classes, c.Ciphertexts, c.Noise)
	if c.ClassBins > 0 {
		lanes = c.Ciphertexts - c.FewestCiphertexts()
	} else if c.Noise {
		lanes -= cmp.Or(2*job.Bins, c.Classes*c.Classes)
	}
	for i := range singles {
		parts = append(parts, every(i, set.Len()))
	}
	for lane := range min(detailedLanes, lanes, set.Len()) {
		parts = append(parts, every(lane, lanes))
	}
	results, err := countEach(ctx, job, parts)
	if err != nil {
		return err
	}
	right, predicted := make([]uint64, len(parts)), make([]uint64, singles)
	for i, result := range results {
		for class := range c.Classes {
			right[i] += result.Counts[class*c.Classes+class]
		}
		if i < singles {
			predicted[i] = uint64(slices.Index(result.Counts, 1) % c.Classes)
		}
	}
	s.patterns.addNumbers("the predictions on the records of "+hospital, predicted)
	s.patterns.addNumbers("which records were right at "+hospital, right[:singles])
	s.patterns.addNumbers("the lanes of "+hospital, right[singles:])
	return nil
}

// clearCounts returns each hospital's counts for the tallies whose model is in the sample.
func (s *Secrets) clearCounts(l *Ledger) map[string]map[string][]uint64 {
	counts := map[string]map[string][]uint64{}
	for _, t := range l.scores() {
		if submission := new(wire.Submission); t.Team == TeamName {
			counts[idOf(t)] = s.copied
		} else if proto.Unmarshal(t.Submission.GetPayload(), submission) == nil {
			counts[idOf(t)] = s.counts[hex.EncodeToString(submission.Model)]
		}
	}
	return counts
}

func (s *Secrets) searchLedger(l *Ledger) []Finding {
	sieve := s.Sieve("the ledger's blocks")
	for _, b := range l.Blocks {
		sieve.Write(encode(b))
	}
	return sieve.Findings()
}

// searchReceipts looks into reports as hospitals sent them. A ciphertext without fresh randomness is as good as plaintext.
func (s *Secrets) searchReceipts(receipts map[uint64]*wire.Receipt) (findings []Finding) {
	const pointSize, ciphertextSize = 32, 64
	ciphertexts := slices.MinFunc(s.plan.Challenges, func(a, b workload.Challenge) int { return a.Ciphertexts - b.Ciphertexts }).Ciphertexts
	sieve, seen := s.Sieve("a receipt"), map[[pointSize]byte]bool{{}: true} // the identity is the randomness 0
	for number, r := range receipts {
		sieve.Write(encode(r))
		for i, data := range r.Reports {
			signed, report := new(wire.Signed), new(wire.Report)
			if proto.Unmarshal(data, signed) != nil || proto.Unmarshal(signed.Payload, report) != nil {
				continue // the receipt was verified, so this cannot be
			}
			for ciphertext := range slices.Chunk(report.Proved[:ciphertexts*ciphertextSize], ciphertextSize) {
				a := [pointSize]byte(ciphertext)
				if seen[a] {
					findings = append(findings, Finding{FreshRandomness, fmt.Sprintf("report %d of tally %d has a ciphertext whose randomness is 0 or was used before", i, number)})
					break
				}
				seen[a] = true
			}
		}
	}
	return append(findings, sieve.Findings()...)
}

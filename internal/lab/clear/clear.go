// Package clear works out what a score must be, by running the model on the records in stock ONNX Runtime, with no
// sandbox, cryptography or ledger. A benchmark compares every published count with it.
//
// It is a second opinion, so it shares no code with a hospital's running or counting, and must not come to. It runs
// models in this process with all its rights: give it only the benchmark's own. A model that fails or gives NaN is an
// error here, since none of those does.
//
// Call [CountAll] once the clock has stopped, with a job for each score.
package clear

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

// A Result is one score worked out in the clear.
type Result struct {
	// Counts is the confusion matrix, row-major by true label, then the histogram of risk: label 0's bins, then label 1's.
	// With ClassBins, each class's table against the rest follows the matrix. The sums of any loss come last.
	Counts []uint64 `json:"counts,omitempty"`
	// CPU is the time that the runtime took to create one session and run it on all the records. It leaves out counting.
	CPU time.Duration `json:"cpu_ns,omitempty"`
	// Loading is the part of CPU that went to creating the session.
	Loading time.Duration `json:"loading_ns,omitempty"`
	// Floor is the least time that any evaluator took over the records: the runtime, or one of the job's Others.
	Floor time.Duration `json:"floor_ns,omitempty"`
	// Original is the model's own confusion matrix, if Counts are those of its integer model.
	Original []uint64 `json:"original,omitempty"`
	// Noise is the sum of the hospitals' noise on the last so many of Counts, as its coin mirrors each, if the score has any.
	// It is for the caller to fill in.
	Noise []uint64 `json:"noise,omitempty"`
	// BySet has the counts of each of a job's sets.
	BySet [][]uint64 `json:"-"`
}

// Add adds the result of the same model on other records. The model is charged for being loaded only once.
func (r *Result) Add(other Result) {
	if r.Counts == nil {
		*r = other
		r.Counts, r.Original, r.Noise = slices.Clone(other.Counts), slices.Clone(other.Original), slices.Clone(other.Noise)
		return
	}
	r.CPU += other.CPU - other.Loading
	r.Floor += other.Floor
	for i, count := range other.Counts {
		r.Counts[i] += count
	}
	for i, count := range other.Original {
		r.Original[i] += count
	}
	for i, noise := range other.Noise {
		r.Noise[i] += noise
	}
}

// endSet notes what has been added to the counts since the set before.
func (r *Result) endSet() {
	added := slices.Clone(r.Counts)
	for _, earlier := range r.BySet {
		for i, count := range earlier {
			added[i] -= count
		}
	}
	r.BySet = append(r.BySet, added)
}

// A Job is one score to work out.
type Job struct {
	Model func() []byte  // called when the job's turn comes, so that few models are in memory at once
	Sets  []*records.Set // of exactly the hospitals that the score names
	Bins  int            // see [Bins]
	Edges []float32      // between those, if the submission brought its own
	// ClassBins are those of each class's risk against the rest, and Edges then has each class's in turn.
	// With Noise, those tables have no matrices of their own, since only their histograms are decrypted.
	ClassBins int
	Noise     bool
	// Loss, unless it is nil, is summed over the records, each of which has its bin's value in Risks.
	Loss  Loss
	Risks []float32
	// Withdrawn is how many records each set has lost. It is nil if the challenge lets none withdraw.
	Withdrawn []int
	// These are for a challenge that proves inference. Integer returns nil for a model that is not proved.
	Decimals []int // of each feature
	Integer  func(model []byte) (*intmodel.Model, error)
	// Others, unless it is nil, returns the least time of any other evaluator. It has no part in the counts.
	Others func(model []byte, integer *intmodel.Model, sets []*records.Set) time.Duration
}

// Bins returns how many bins the histogram has in a report of the given size: for two classes, the largest even number
// up to 64 that fits beside the matrix, and otherwise none. With noise, each takes twice the room, and there are up to 32.
func Bins(classes, ciphertexts int, noise bool) int {
	switch {
	case classes != 2:
		return 0
	case noise:
		return min(max(ciphertexts-4, 0)/8*2, 32)
	}
	return min(max(ciphertexts-4, 0)/4*2, 64)
}

// CountAll does the jobs on all cores, and returns their results in order. It stops at the first error.
func CountAll(ctx context.Context, jobs []Job) ([]Result, error) {
	results := make([]Result, len(jobs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, job := range jobs {
		group.Go(func() (err error) {
			if err := ctx.Err(); err != nil {
				return err
			}
			results[i], err = job.count()
			if err != nil {
				return fmt.Errorf("job %d: %w", i, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}

// StandardEdges returns the edges of the placeholders in which a submission that waives its bins is counted, as docs/reference/protocol/reports.md defines them.
func StandardEdges(bins int) (edges []float32) {
	for k := 1; k < bins; k++ {
		odds := math.Pow(1+16/float64(bins), float64(k-5*bins/8))
		edges = append(edges, float32(odds/(1+odds)))
	}
	return edges
}

// Count works out one score on one thread, in so many placeholder bins. The sets must be labelled and share a schema. The model must take float32
// [N, features], and give float32 probabilities [N, classes] and, if it likes, an int64 label [N].
func Count(model []byte, sets []*records.Set, bins int) (Result, error) {
	return Job{Bins: bins}.run(model, sets)
}

func (j Job) edges() []float32 {
	if j.Edges == nil {
		return StandardEdges(j.Bins)
	}
	return j.Edges
}

// classTableSize returns how many counts each class has against the rest.
func (j Job) classTableSize() int {
	if j.Noise || j.ClassBins == 0 {
		return 2 * j.ClassBins
	}
	return 4 + 2*j.ClassBins
}

// addToClassTable counts a record in the table of one class against the rest.
func (j Job) addToClassTable(tables []uint64, class, truth, predicted, bin int) {
	table, row := tables[class*j.classTableSize():][:j.classTableSize()], 0
	if truth == class {
		row = 1
	}
	if !j.Noise {
		table[2*row+predicted]++
		table = table[4:]
	}
	table[row*j.ClassBins+bin]++
}

func (j Job) run(model []byte, sets []*records.Set) (Result, error) {
	bins := j.Bins
	if len(sets) == 0 {
		return Result{}, errors.New("no records to count")
	}
	features, classes := len(sets[0].Schema.Features), len(sets[0].Schema.Targets[0].Classes)
	if bins != 0 && (classes != 2 || bins < 0 || bins%2 != 0) {
		return Result{}, fmt.Errorf("%d bins for %d classes: a histogram needs two classes and an even number of bins", bins, classes)
	}

	runtime.LockOSThread() // the session reads this thread's clock
	defer runtime.UnlockOSThread()
	s, err := newSession(model, features, classes)
	if err != nil {
		return Result{}, err
	}
	defer s.close()
	loading := s.cpu

	c := counter{job: j, classes: classes, bins: bins, edges: j.edges(), counts: make([]uint64, classes*(classes+j.classTableSize())+2*bins)}
	if j.ClassBins > 0 && j.Edges == nil {
		c.edges = slices.Repeat(StandardEdges(j.ClassBins), classes)
	}
	result := Result{Counts: c.counts, Loading: loading}
	for i, set := range sets {
		if err := c.addSet(s, set); err != nil {
			return Result{}, fmt.Errorf("set %d: %w", i, err)
		}
		result.endSet()
	}
	result.CPU = s.cpu
	return result, nil
}

// Risks returns, for each class, the probability that a model gives each record.
func Risks(model []byte, set *records.Set) ([][]float32, error) {
	risks := make([][]float32, len(set.Schema.Targets[0].Classes))
	s, err := newSession(model, len(set.Schema.Features), len(risks))
	if err != nil {
		return nil, err
	}
	defer s.close()
	for batch := range slices.Chunk(set.Features, batchRecords*s.features) {
		if err := s.run(batch); err != nil {
			return nil, err
		}
		for i, risk := range s.probabilities[:len(batch)/s.features*s.classes] {
			risks[i%s.classes] = append(risks[i%s.classes], risk)
		}
	}
	return risks, nil
}

type counter struct {
	job           Job
	classes, bins int
	edges         []float32
	counts        []uint64
}

// addSet starts a new batch with each set, as each hospital does, since the runtime's rounding may depend on the batch.
func (c *counter) addSet(s *session, set *records.Set) error {
	if len(set.Schema.Targets[0].Classes) != c.classes || len(set.Features) != len(set.Labels)*s.features {
		return fmt.Errorf("is not labelled records of %d features and %d classes", s.features, c.classes)
	}
	for start := 0; start < len(set.Labels); start += batchRecords {
		end := min(start+batchRecords, len(set.Labels))
		if err := s.run(set.Features[start*s.features : end*s.features]); err != nil {
			return err
		}
		for i, truth := range set.Labels[start:end] {
			probabilities := s.probabilities[i*c.classes:][:c.classes]
			top := slices.Max(probabilities) // NaN if any is
			class := slices.Index(probabilities, top)
			if class < 0 {
				return fmt.Errorf("record %d: the model gives NaN", start+i)
			}
			if s.labels != nil {
				class = int(s.labels[i])
			}
			if class < 0 || class >= c.classes {
				return fmt.Errorf("record %d: the model gives the label %d, which is no class", start+i, class)
			}
			c.add(truth, class, probabilities[1])
			c.addAgainstRest(truth, probabilities)
		}
	}
	return nil
}

func (c *counter) add(truth, class int, risk float32) {
	c.counts[truth*c.classes+class]++
	if c.bins == 0 {
		return
	}
	// The class decides the side of one half, so that the histogram always agrees with the matrix.
	if class == 0 {
		risk = min(risk, 0.5)
	} else {
		risk = max(risk, math.Nextafter32(0.5, 1))
	}
	bin, _ := slices.BinarySearch(c.edges, risk)
	c.counts[4+truth*c.bins+bin]++
}

// addAgainstRest counts a record in each class's own table, where its risk alone decides the class.
func (c *counter) addAgainstRest(truth int, scores []float32) {
	edges := c.job.ClassBins - 1
	if edges < 0 {
		return
	}
	for class, risk := range risksOf(scores) {
		predicted := 0
		if risk > 0.5 {
			predicted = 1
		}
		bin, _ := slices.BinarySearchFunc(c.edges[class*edges:][:edges], risk, func(edge float32, risk float64) int { return cmp.Compare(float64(edge), risk) })
		c.job.addToClassTable(c.counts[c.classes*c.classes:], class, truth, predicted, bin)
	}
}

// risksOf follows docs/reference/models.md: scores are risks if they add up to 1, and logits otherwise. A nudged forest's can be either.
func risksOf(scores []float32) (risks []float64) {
	var total, exponentials float64
	for _, score := range scores {
		total, exponentials = total+float64(score), exponentials+math.Exp(float64(score))
	}
	for _, score := range scores {
		if math.Abs(total-1) <= 1e-4 && slices.Min(scores) >= -1e-4 {
			risks = append(risks, float64(score))
		} else {
			risks = append(risks, math.Exp(float64(score))/exponentials)
		}
	}
	return risks
}

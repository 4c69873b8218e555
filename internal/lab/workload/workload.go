// Package workload reads a workload file and draws its plan: who holds how many records, what arrives when, and whom
// each fault hits. workloads/README.md describes the file.
//
// Call [Load], replace Seed if asked to, and call [Draw]. The plan follows from the workload alone, so machines that
// share a run need to agree only on the file and the start time. Members, hospitals, teams and challenges are named by
// their index, from 0.
package workload

import (
	"fmt"
	"math"
	"os"
	"time"
)

// A Workload is one workload file. A key is required unless its tag says omitempty.
type Workload struct {
	Name           string       `json:"name"`
	About          string       `json:"about,omitempty"`
	Seed           int64        `json:"seed"`
	Members        int          `json:"members"`
	Threshold      int          `json:"threshold"`
	Hospitals      Hospitals    `json:"hospitals"`
	Teams          Teams        `json:"teams"`
	Challenges     []Challenge  `json:"challenges"`
	Models         []Model      `json:"models"`
	Phases         []Phase      `json:"phases"`
	ReadsPerSecond float64      `json:"reads_per_second,omitempty"`
	Training       []Training   `json:"training,omitempty"`
	Faults         []Fault      `json:"faults,omitempty"`
	Network        Network      `json:"network,omitempty"`
	SyncMS         float64      `json:"sync_ms,omitempty"` // by which each sync of every node is delayed
	Drain          Seconds      `json:"drain_seconds"`
	Resizes        []Resize     `json:"resizes,omitempty"`
	Withdrawals    []Withdrawal `json:"withdrawals,omitempty"`
	Workers        *Workers     `json:"workers,omitempty"`
	// ProversHangEvery is how often one hospital's provers are stopped for good. That is no fault by which the checker excuses anything.
	ProversHangEvery Seconds `json:"provers_hang_every,omitempty"`
	// OutsideFaultsUntil is when the last of the faults ends that someone else plays.
	OutsideFaultsUntil Seconds `json:"outside_faults_until,omitempty"`
}

// Hospitals says how the test records of each challenge are spread.
type Hospitals struct {
	Count    int     `json:"count"`
	Records  int     `json:"records"` // of one challenge, over all hospitals
	SizeSkew float64 `json:"size_skew"`
}

// Teams says who submits.
type Teams struct {
	Count          int     `json:"count"`
	ActivitySkew   float64 `json:"activity_skew"`
	OverQuotaShare float64 `json:"over_quota_share,omitempty"`
}

// A Challenge is one task that models are scored on.
type Challenge struct {
	Name         string  `json:"name"`
	Share        float64 `json:"share"` // of the arrivals, in proportion to the other challenges' shares
	Classes      int     `json:"classes"`
	Features     int     `json:"features"`
	Ciphertexts  int     `json:"ciphertexts"` // in one report
	LabelSkew    float64 `json:"label_skew"`
	MinHospitals int     `json:"min_hospitals"`
	// ProveInference makes the run cover proofs of inference. It is off so that a workload pays only for what it names: over 988 hospitals, a linear
	// model's score took 15.8 s with them, and 10.1 s without. Set it to measure what a real challenge does by default. See
	// journal/2027-01-04-proved-by-default.md, and journal/2027-01-04-earlier-figures.md for the figures.
	ProveInference bool `json:"prove_inference,omitempty"`
	Sample         int  `json:"sample,omitempty"` // on about how many records of a score inference is proved; 0 for all
	// Noise makes the run cover noise, and is off for the same reason. When it was built, it added about 0.02 s to the median wait, on 32
	// idle cores. Set it to measure a challenge on real patients. See journal/2027-01-04-noise.md.
	Noise bool `json:"noise,omitempty"`
	// ClassBins gives each of over two classes a table of its own, of its risk against the rest, with so many bins.
	ClassBins int `json:"class_bins,omitempty"`
	// SameRecordsAs names an earlier challenge, whose records this one uses.
	SameRecordsAs string `json:"same_records_as,omitempty"`
	// Withdrawals is how many each hospital may have. It needs noise, as Loss does, and the ciphertexts of both come on top.
	Withdrawals int  `json:"withdrawals,omitempty"`
	Loss        Loss `json:"loss,omitempty"`
	// Final gives it a close and a final, both long after the run.
	Final bool `json:"final,omitempty"`
	// Patience is how long a hospital may be absent before it counts as gone. 0 leaves the default.
	Patience Seconds `json:"patience_s,omitempty"`
}

// FewestCiphertexts returns the size of a report that has no lanes, and no histogram but those of ClassBins.
func (c Challenge) FewestCiphertexts() int {
	counts := c.Classes * (c.Classes + 2*c.ClassBins)
	if c.Noise {
		counts *= 2
	}
	if c.ClassBins > 0 {
		counts += 4 * c.Classes // each class's own matrix, which gets no noise
	}
	return counts
}

// FirstOn returns the first challenge on a challenge's records, which is most often itself.
func (w *Workload) FirstOn(challenge int) int {
	for i, c := range w.Challenges[:challenge] {
		if c.Name == w.Challenges[challenge].SameRecordsAs {
			return i
		}
	}
	return challenge
}

// A Model is one kind and size of model that teams send.
type Model struct {
	Kind   Kind    `json:"kind"`
	Share  float64 `json:"share"`            // of the arrivals, in proportion to the other models' shares
	Hidden []int   `json:"hidden,omitempty"` // for MLP
	Trees  int     `json:"trees,omitempty"`  // for Trees
	Depth  int     `json:"depth,omitempty"`  // for Trees
	// PaddingMiB makes the file so much larger, and changes no prediction.
	PaddingMiB int `json:"padding_mib,omitempty"`
}

// A Kind is a kind of model.
type Kind string

// The kinds of model.
const (
	Linear    Kind = "linear"
	MLP       Kind = "mlp"
	Trees     Kind = "trees"
	Repeat    Kind = "repeat"    // an earlier model with one weight nudged
	Malformed Kind = "malformed" // must be refused
)

// A Phase is a stretch of time with a steady rate of arrivals.
type Phase struct {
	Length      Seconds `json:"seconds"`
	Submissions int     `json:"submissions"`
}

// A Training is a joint training job that runs beside the scoring.
type Training struct {
	At         Seconds `json:"at"`
	Rounds     int     `json:"rounds"`
	Parameters int     `json:"parameters"`
}

// Seconds is a length of time, or a time since the start of the run.
type Seconds float64

// Duration returns s to the nearest nanosecond.
func (s Seconds) Duration() time.Duration {
	return time.Duration(math.Round(float64(s * 1e9)))
}

// Load reads and validates the workload file at path.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

// Parse decodes and validates a workload. An error names the key at fault, as in "faults[2].do".
func Parse(data []byte) (*Workload, error) {
	w := new(Workload)
	if err := decodeStrictly(data, w); err != nil {
		return nil, err
	}
	if err := w.validate(); err != nil {
		return nil, err
	}
	return w, nil
}

// SyncDelay returns the delay of each sync.
func (w *Workload) SyncDelay() time.Duration { return Seconds(w.SyncMS / 1000).Duration() }

// PhasesEnd returns when the last phase ends.
func (w *Workload) PhasesEnd() time.Duration {
	var end time.Duration
	for _, phase := range w.Phases {
		end += phase.Length.Duration()
	}
	return end
}

// FaultsEnd returns when the last fault ends, of those that do. It is 0 if there is none.
func (w *Workload) FaultsEnd() time.Duration {
	end := w.OutsideFaultsUntil.Duration()
	for _, fault := range w.Faults {
		if fault.For != nil {
			end = max(end, fault.End())
		}
	}
	return end
}

// Calm returns when the phases are over, and every fault that ends, and every job and resize is due.
func (w *Workload) Calm() time.Duration {
	calm := max(w.PhasesEnd(), w.FaultsEnd())
	for _, job := range w.Training {
		calm = max(calm, job.At.Duration())
	}
	for _, resize := range w.Resizes {
		calm = max(calm, resize.At.Duration())
	}
	return calm
}

// Deadline returns when a run stops waiting for pending scores.
func (w *Workload) Deadline() time.Duration { return w.Calm() + w.Drain.Duration() }

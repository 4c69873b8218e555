package bench

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

const mib = 1 << 20

// A Report is the outcome of a run. workloads/README.md defines each key of its JSON.
type Report struct {
	Name string `json:"name"`
	Seed int64  `json:"seed"`

	Submitted int `json:"submitted"`
	Refused   int `json:"refused"`
	Scored    int `json:"scored"`
	Pending   int `json:"pending"`
	Wrong     int `json:"wrong"`
	Lost      int `json:"lost"`

	WaitP50       Figure  `json:"wait_p50_s"`
	WaitP99       Figure  `json:"wait_p99_s"`
	WaitMax       Figure  `json:"wait_max_s"`
	WaitP99Last   Figure  `json:"wait_p99_last_minute_s"`
	Drained       Figure  `json:"drained_after_faults_s"`
	SavedP99      Figure  `json:"saved_p99_s"`
	PublishedP99  Figure  `json:"published_p99_s"`
	Stages        []Stage `json:"wait_stages"`
	Reads         int     `json:"reads"`
	ReadP99MS     Figure  `json:"read_p99_ms"`
	ScoresPerHour Figure  `json:"scores_per_hour"`

	CoverageMean         Figure `json:"coverage_mean"`
	CoverageOfReachable  Figure `json:"coverage_of_reachable"`
	CoverageMinHospitals int    `json:"coverage_min_hospitals"`
	// Those three, like the waits, are of first scores. Rescored counts the second ones after the
	// run, and RankedApart the submissions that have none on their board's base.
	Rescored    int    `json:"rescored"`
	RankedApart int    `json:"ranked_apart"`
	TeamsRanked Figure `json:"teams_ranked_share"`
	RankedP99   Figure `json:"ranked_p99_s"`
	ProvedShare Figure `json:"proved_share"`

	TrainingJobsDone int    `json:"training_jobs_done"`
	TrainingRound    Figure `json:"training_round_s"`

	TotalCPUPerScore     Figure `json:"total_cpu_s_per_score"`
	ClearCPUPerScore     Figure `json:"clear_cpu_s_per_score"`
	FloorCPUPerScore     Figure `json:"floor_cpu_s_per_score"`
	ClientCPUPerScore    Figure `json:"client_cpu_s_per_score"`
	MemberCPUPerScore    Figure `json:"member_cpu_s_per_score"`
	HospitalCPUPerReport Figure `json:"hospital_cpu_s_per_report"`
	MemberRSSMax         Figure `json:"member_rss_mib_max"`
	HospitalRSSMax       Figure `json:"hospital_rss_mib_max"`
	SandboxRSSMax        Figure `json:"sandbox_rss_mib_max"`
	ReceiptBytesMax      int    `json:"receipt_bytes_max"`
	MemberDiskPerScore   Figure `json:"member_disk_bytes_per_score"`

	HospitalSentPerScoreMax Figure `json:"hospital_sent_bytes_per_score_max"`
	MemberSentPerScore      Figure `json:"member_sent_bytes_per_score"`
	HarnessCPUPerScore      Figure `json:"harness_cpu_s_per_score"`

	LiesRecorded   int      `json:"lies_recorded"`
	PromisesBroken []string `json:"promises_broken"`

	verdict   *verdict
	unscored  []string // why each endless wait was so
	untrained []string // why each unfinished training job was so
}

// A Stage is one part of the wait, from the end of the stage before.
type Stage struct {
	Until string `json:"until"`
	P50   Figure `json:"p50_s"`
	P99   Figure `json:"p99_s"`
}

var stageNames = [...]string{"saved", "sealed", "published", "fetched", "checked"}

func (a *attempt) stageEnds() [len(stageNames)]time.Duration {
	return [...]time.Duration{a.saved, a.sealed, a.published, a.fetched, a.checked}
}

// Err returns an error if anything was wrong or lost, or a promise was broken.
func (r *Report) Err() error {
	if r.Wrong+r.Lost+len(r.PromisesBroken) == 0 {
		return nil
	}
	return fmt.Errorf("the run failed: wrong %d, lost %d, promises broken %d", r.Wrong, r.Lost, len(r.PromisesBroken))
}

// maxDrain is how long the work that faults have left may take.
const maxDrain = 60 * time.Second

// Unfinished returns an error if an arrival never got its answer, a job did not finish, or the last fault took too long to get over.
func (r *Report) Unfinished() error {
	if r.Pending+len(r.unscored)+len(r.untrained) > 0 || r.Drained > Figure(maxDrain.Seconds()) {
		return fmt.Errorf("the run did not finish its work: %d pending, %d never scored, %d never trained, drained after %s",
			r.Pending, len(r.unscored), len(r.untrained), r.Drained.show(1, " s"))
	}
	return nil
}

func newReport(plan *workload.Plan, h *history, c *cost, v *verdict) *Report {
	r := &Report{
		Name: plan.Name, Seed: plan.Seed,
		Wrong: len(v.wrong), Lost: len(v.lost), PromisesBroken: append([]string{}, v.broken...), verdict: v,
		ClearCPUPerScore: ratio(v.clearCPU.Seconds(), v.clearScores), FloorCPUPerScore: ratio(v.floorCPU.Seconds(), v.clearScores),
	}
	r.countOutcomes(h)
	r.LiesRecorded = h.record.LiesRecorded()
	if end := plan.FaultsEnd(); end > 0 {
		r.Drained = h.drainedAfter(end)
	}
	r.measureWaits(plan, h)
	r.measureTraining(h)
	reports := r.measureCoverage(plan, h)
	r.measureCost(c, reports)
	return r
}

func (r *Report) countOutcomes(h *history) {
	var last time.Duration
	proved := 0
	for _, a := range h.attempts {
		switch {
		case a.sent == 0:
			continue
		case a.refusal != nil:
			r.Refused++
		case a.score != nil:
			r.Scored++
			r.ReceiptBytesMax = max(r.ReceiptBytesMax, a.receiptBytes)
			last = max(last, a.checked)
			if a.inferenceChecked {
				proved++
			}
		default:
			r.Pending++
		}
		r.Submitted++
		if a.Expect == workload.Scored && a.score == nil {
			r.unscored = append(r.unscored, fmt.Sprintf("%v: %s", a, a.whyUnscored()))
		}
	}
	r.ScoresPerHour, r.ProvedShare = ratio(r.Scored, last.Hours()), ratio(proved, r.Scored)
}

func (a *attempt) whyUnscored() string {
	switch {
	case a.refusal != nil:
		return "refused: " + a.refusal.Error()
	case a.final != nil && a.final.Score == nil:
		return fmt.Sprintf("still %s, with %s. %s", a.final.Stage, a.final.WaitsFor, a.final.Held)
	}
	return fmt.Sprint(a.trouble)
}

func (r *Report) measureWaits(plan *workload.Plan, h *history) {
	var whole, last, published, reads waits
	var stages [len(stageNames)]waits
	for _, a := range h.attempts {
		if a.Expect != workload.Scored {
			continue
		}
		whole.add(a.Due, a.checked)
		published.add(a.Due, a.published)
		if a.Due >= plan.PhasesEnd()-time.Minute {
			last.add(a.Due, a.checked)
		}
		from := a.Due
		for i, until := range a.stageEnds() {
			stages[i].add(from, until)
			if stageNames[i] == "published" {
				continue // no receipt waits for that, so the next stage too counts from the seal
			}
			from = until
			if until == 0 {
				break // only the stage that it was stuck in is endless
			}
		}
	}
	r.WaitP50, r.WaitP99, r.WaitMax = whole.percentile(50), whole.percentile(99), whole.percentile(100)
	r.WaitP99Last, r.SavedP99, r.PublishedP99 = last.percentile(99), stages[0].percentile(99), published.percentile(99)
	for i, name := range stageNames {
		r.Stages = append(r.Stages, Stage{Until: name, P50: stages[i].percentile(50), P99: stages[i].percentile(99)})
	}
	for _, read := range h.reads {
		reads.add(read.Due, read.answered)
	}
	r.Reads, r.ReadP99MS = len(reads), 1000*reads.percentile(99)
}

// measureCoverage goes by the plan's sizes, and not by what a score says of itself.
// It returns how many reports the scores sum.
func (r *Report) measureCoverage(plan *workload.Plan, h *history) (reports int) {
	covered, ofReachable := 0, 0.0
	for _, a := range h.attempts {
		if a.score == nil {
			continue
		}
		cohort, _ := h.cohortOf(a.score) // judged elsewhere
		records := 0
		for _, hospital := range cohort {
			records += plan.TestRecords[hospital]
		}
		covered, ofReachable = covered+records, ofReachable+float64(records)/float64(max(h.reachable(plan, a, cohort), 1))
		reports += len(cohort)
		r.CoverageMinHospitals = min(cmp.Or(r.CoverageMinHospitals, len(cohort)), len(cohort))
	}
	shown := slices.Collect(maps.Values(h.board))
	for _, b := range h.boards {
		r.RankedApart += rankedApart(b)
	}
	isPlanned := map[uint64]bool{} // the history checker's own models are scored again too
	for _, a := range h.attempts {
		if a.score != nil {
			isPlanned[a.score.Tally] = true
		}
	}
	r.Rescored = len(slices.DeleteFunc(shown, func(s *score.Score) bool { return !isPlanned[s.Rescores] }))
	r.CoverageMean, r.CoverageOfReachable = ratio(covered, r.Scored*plan.Hospitals.Records), ratio(ofReachable, r.Scored)
	r.TeamsRanked, r.RankedP99 = h.teamsRanked(), h.rankWaits().percentile(99)
	return reports
}

func (r *Report) measureCost(c *cost, reports int) {
	members, hospitals := combined(c.Members), combined(c.Hospitals)
	r.TotalCPUPerScore = ratio((members.CPU + hospitals.CPU + c.clientCPU).Seconds(), r.Scored)
	r.ClientCPUPerScore = ratio(c.clientCPU.Seconds(), r.Scored)
	r.MemberCPUPerScore = ratio(members.CPU.Seconds(), r.Scored*len(c.Members))
	r.HospitalCPUPerReport = ratio(hospitals.CPU.Seconds(), reports)
	r.MemberRSSMax = Figure(members.PeakBytes) / mib
	r.HospitalRSSMax = Figure(hospitals.PeakBytes) / mib
	r.SandboxRSSMax = Figure(hospitals.ChildPeakBytes) / mib
	r.MemberDiskPerScore = ratio(c.MemberDiskBytes, r.Scored*len(c.Members))
	r.HospitalSentPerScoreMax = ratio(mostSent(c.Hospitals), r.Scored)
	r.MemberSentPerScore = ratio(members.SentBytes, r.Scored*len(c.Members))
	r.HarnessCPUPerScore = ratio(c.PlayerCPU.Seconds(), r.Scored)
	unknown := Figure(math.NaN())
	if c.restarts > 0 || members.SentBytes == 0 { // members never fall silent, so the kernel keeps no count
		r.HospitalSentPerScoreMax, r.MemberSentPerScore = unknown, unknown
	}
	if c.restarts > 0 {
		r.HarnessCPUPerScore = unknown
		r.TotalCPUPerScore, r.MemberCPUPerScore, r.HospitalCPUPerReport = unknown, unknown, unknown
	}
}

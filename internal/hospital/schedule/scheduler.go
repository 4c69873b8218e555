// Package schedule is the order of a hospital's work: which task gets memory and cores next, and the time slots that hide how long a model took.
// All of it follows from public facts, and none from the records.
package schedule

import (
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// The model memory holds the models that are being fetched, waiting or running. It fits two of the
	// largest that a challenge allows, up to a large one, or about thirty small ones.
	modelMemoryUnits  = 192
	largestModelUnits = modelMemoryUnits / 2
	smallModelUnits   = 6
	// Bulky models have as much again to themselves, since they keep it for as long as they take to cross the line.
	bulkyModelUnits = 24

	// DefaultHeavyMiB leaves the rest of 1 GiB to the program, its idle children and light models.
	DefaultHeavyMiB = 640

	// outboxBytes bounds the reports that are being made, or that the ledger has yet to count.
	outboxBytes = 12 << 20
	// inferenceBytes is about what a proof of inference adds to one.
	inferenceBytes = 64 << 10

	// A run takes spare cores until it is as short as briefRun, and waits for
	// as many as it needs to be no longer than longRun. One that all the cores cannot make so short is long.
	briefRun = 50 * time.Millisecond
	longRun  = 500 * time.Millisecond
	// A step of a proof wakes no child, and so has shorter times for the same.
	briefStep, longStep = 10 * time.Millisecond, 100 * time.Millisecond
	// A proof of inference is long if it would take all the cores more than this. That is about how far
	// such a proof sets its team's next task back, so a team's shorter proofs build up no queue for others.
	longestOrdinaryProof = time.Second
	// So is one that costs more than this for each record. Its circuit takes hundreds of megabytes
	// however few the records are, and however many the cores.
	LargeCircuit = 1300 * time.Microsecond
	// maxRuns bounds the children, and the predictions in memory. With more cores, each run has more.
	maxRuns = 8
)

// A Scheduler says which task goes next. Every semaphore serves the one that is due first.
//
// A score waits for its slowest hospital, so it pays for all hospitals to work in much the same
// order. That is the ledger's order, with a task set back for its team's other tasks and for its weight.
type Scheduler struct {
	modelMemory, bulkyMemory, admission, outbox Semaphore
	// A run spends part of its time waiting for a child, so proofs have turns of their own and fill those gaps.
	Cores, provers Semaphore
	// openProofs bounds the ordinary proofs that keep their memory from one stage to the next.
	openProofs Semaphore
	// A task in the long or the overrun tier holds the tier in place of model memory, so that however
	// many of them wait, there is room for ordinary ones. Long proofs and long runs do not wait for each other.
	longTier, largeTier, overrunTier Semaphore
	longProofTier                    proofTier
	// Heavy is the memory, in bytes, of the ordinary and long tasks whose models are heavy. Each is admitted whole, and keeps its part to the end.
	Heavy Semaphore
}

func New(cores int) *Scheduler {
	return &Scheduler{
		modelMemory: Semaphore{Capacity: modelMemoryUnits}, bulkyMemory: Semaphore{Capacity: modelMemoryUnits},
		admission: Semaphore{Capacity: largestModelUnits}, outbox: Semaphore{Capacity: outboxBytes},
		Cores: Semaphore{Capacity: cores}, provers: Semaphore{Capacity: cores}, openProofs: Semaphore{Capacity: min(cores, maxRuns)},
		longTier: Semaphore{Capacity: 1}, longProofTier: proofTier{cores: cores}, largeTier: Semaphore{Capacity: 1}, overrunTier: Semaphore{Capacity: 1},
		Heavy: Semaphore{Capacity: DefaultHeavyMiB << 20},
	}
}

// A Turn is a task's place in the order.
type Turn struct {
	Due time.Time
	// The ledger takes a delivery for no progress if it passes over work that is older by the
	// stall time. No task is set back by more than a third of that.
	Latest time.Time
	// Panel is the one under whose lease the task runs.
	Panel string
}

// These places are behind those of all ordinary tasks.
var (
	afterOrdinaryWork = time.Unix(1<<40, 0)
	whilePassed       = afterOrdinaryWork.Add(time.Millisecond)
	LastTurn          = Turn{Due: afterOrdinaryWork.Add(time.Second), Latest: afterOrdinaryWork.Add(time.Second)}
)

// Weight returns how far a proof, with so much expected work for one core, sets its team's next task back. Any other task weighs 1.
//
// A team should wait for its own work, and for little more. In a rush most teams that wait longest have sent
// a few light models at once. An estimate can be short by half.
func Weight(work time.Duration, cores int) float64 {
	return min(2*float64(work)/float64(longestOrdinaryProof*time.Duration(max(cores, 1))), 1)
}

// FirstTurn places a tally whose team has tasks of so much weight here already.
// It takes a whole day's quota of heavy ones to set it back all the way, where a round of training and a second score start.
func FirstTurn(t *wire.Tally, spec *wire.ChallengeSpec, teamWeight float64) Turn {
	// Those of one block have the same time, and would otherwise go as their models and coins happened to come.
	saved, allowance := time.UnixMilli(t.Saved.TimeMs).Add(time.Duration(t.Number)), time.Duration(spec.StallMs)*time.Millisecond/3
	if t.Job != nil || t.Rescores != 0 {
		teamWeight = ledger.DailyQuota
	}
	// One that scores again may have waited out this hospital's absence. Its age must not put it before new submissions.
	if t.Rescores != 0 {
		saved = time.Now()
	}
	return Turn{Due: saved, Latest: saved.Add(allowance)}.setBack(time.Duration(float64(allowance/ledger.DailyQuota) * teamWeight))
}

func (t Turn) setBack(d time.Duration) Turn {
	t.Due = t.Due.Add(min(d, t.Latest.Sub(t.Due)))
	return t
}

// queueToFetch asks for room for a tally's model, or for the largest if its size is not given.
func (s *Scheduler) queueToFetch(t Turn, f *form.Form) *Permit {
	units := largestModelUnits
	submission, _ := form.SubmissionOf(f.Tally)
	if submission.GetModelBytes() > 0 {
		units = ModelUnits(int(submission.ModelBytes), f.Spec)
	}
	if submission.GetModelBytes() > wire.BulkyModelBytes {
		return s.bulkyMemory.Queue(t.Due, units, units)
	}
	return s.modelMemory.Queue(t.Due, units, units)
}

// QueueForTier asks for room for a task's model in its tier. Of the tasks that have overrun, those
// that have done so least often go first, so an endless one keeps no other from its turn.
func (s *Scheduler) QueueForTier(l Tier, t Turn, form *form.Form, overruns int) Room {
	switch l {
	case Long:
		return s.longTier.Queue(t.Due, 1, 1)
	case Large:
		return s.largeTier.Queue(t.Due, 1, 1)
	case Overrun:
		return s.overrunTier.Queue(t.Due.Add(time.Duration(overruns)), 1, 1)
	}
	return s.queueToFetch(t, form)
}

// QueueLongProof is that for a long proof, with so much work for one core. slack returns how long the hospital can still
// go without a delivery.
func (s *Scheduler) QueueLongProof(t Turn, team string, work time.Duration, slack func() time.Duration) Room {
	return s.longProofTier.queue(&longProof{team: team, due: t.Due, work: work, slack: slack})
}

// ModelUnits returns the room that a fetched model keeps on the model memory.
func ModelUnits(size int, spec *wire.ChallengeSpec) int {
	least := smallModelUnits
	if size > wire.BulkyModelBytes {
		least = bulkyModelUnits
	}
	// An amendment can admit a model that is larger than this copy of the terms allows.
	return min(max(least, CeilDiv(size*largestModelUnits, int(min(spec.MaxModelBytes, form.LargeRunBytes)))), largestModelUnits)
}

// QueueToAdmit asks for room to parse a model, which takes several times the size of its file.
func (s *Scheduler) QueueToAdmit(t Turn, units int) *Permit {
	return s.admission.Queue(t.Due, units, units)
}

// SetOutbox is for a benchmark that holds reports back. It must precede any task.
func (s *Scheduler) SetOutbox(bytes int) { s.outbox.Capacity = bytes }

// QueueToReport asks for room in the outbox, for a report with so many ciphertexts, and the results from which it can be made again.
// Those count for an eighth of their size. So they take at most 96 MiB in all, or are those of at most seven reports.
func (s *Scheduler) QueueToReport(t Turn, ciphertexts int, inference bool, resultsBytes int) *Permit {
	size := 8<<10 + 80*ciphertexts + min(resultsBytes, outboxBytes)/8
	if inference {
		size += inferenceBytes
	}
	return s.outbox.Queue(t.Due, size, size)
}

// QueueForCores is [Semaphore.Queue] for a task's cores.
func (s *Scheduler) QueueForCores(t Turn, least, most int) *Permit {
	return s.Cores.queueFor(t.Panel, t.Due, least, most)
}

// QueueToRun asks for cores for a run that would take one core so long.
func (s *Scheduler) QueueToRun(t Turn, work time.Duration) *Permit {
	cores, fewest := s.Cores.Capacity, CeilDiv(s.Cores.Capacity, maxRuns)
	shortest := work / time.Duration(cores)
	if shortest > longRun && cores > 1 {
		cores -= fewest // it would not be interrupted, so it leaves room for light models
	}
	toFinishIn := func(d time.Duration) int { return max(fewest, min(cores, CeilDiv(int(work), int(d)))) }
	return s.QueueForCores(t.setBack(2*shortest), toFinishIn(longRun), toFinishIn(briefRun))
}

func (s *Scheduler) IsLongRun(work time.Duration) bool {
	return work > longRun*time.Duration(s.Cores.Capacity)
}

func (s *Scheduler) IsLongProof(work time.Duration) bool {
	return work > longestOrdinaryProof*time.Duration(s.Cores.Capacity)
}

// QueueToOpenProof asks for room for an ordinary proof's memory, which it keeps through all its stages.
func (s *Scheduler) QueueToOpenProof(t Turn) *Permit { return s.openProofs.Queue(t.Due, 1, 1) }

// CoresFor returns how many cores a step of an ordinary proof waits for, and how many it takes if they are spare.
//
// The others stand idle while its serial part runs. So it waits for no more than keeps that waste to a quarter of
// its parallel part, nor for over half of the cores, which would stand idle while it gathered them.
// Of spare ones it may take half however long that part is, since a score waits for its slowest hospital.
// The more steps are waiting, the more that waste costs, and the longer this one may take.
func (s *Scheduler) CoresFor(serial, parallel time.Duration) (least, most int) {
	fewest, ratio := CeilDiv(s.Cores.Capacity, 2*maxRuns), int((parallel+serial/2)/max(serial, 1))
	bearable := longStep * time.Duration(1+2*s.Cores.backlog()/s.Cores.Capacity)
	least = max(fewest, min(CeilDiv(int(parallel), int(bearable)), 1+ratio/4, CeilDiv(s.Cores.Capacity, 2)))
	return least, max(least, min(CeilDiv(int(parallel), int(briefStep)), max(1+ratio, s.Cores.Capacity/2), s.Cores.Capacity))
}

// QueueToProve asks for a turn at making a proof.
func (s *Scheduler) QueueToProve(t Turn) *Permit { return s.provers.Queue(t.Due, 1, 1) }

func CeilDiv(a, b int) int { return (a + b - 1) / b }

package hospital

import (
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// The model memory holds the models that are being fetched, waiting or running. It fits two of the
	// largest that a challenge allows, up to a large one, or about thirty small ones.
	modelMemoryUnits  = 192
	largestModelUnits = modelMemoryUnits / 2
	smallModelUnits   = 6

	// outboxBytes bounds the reports that are being made, or that the ledger has yet to count.
	outboxBytes = 12 << 20
	// inferenceBytes is about what a proof of inference adds to one.
	inferenceBytes = 64 << 10

	// A run takes spare cores until it is as short as briefRun, and waits for
	// as many as it needs to be no longer than longRun. One that all the cores cannot make so short is long.
	briefRun = 50 * time.Millisecond
	longRun  = 500 * time.Millisecond
	// A proof of inference is long if it would take all the cores more than this. That is about how far
	// each of a team's tasks sets the next one back, so a team's shorter proofs build up no queue for others.
	longestOrdinaryProof = time.Second
	// So is one that costs more than this for each record. Its circuit takes hundreds of megabytes
	// however few the records are, and however many the cores.
	largeCircuit = 1300 * time.Microsecond
	// maxRuns bounds the children, and the predictions in memory. With more cores, each run has more.
	maxRuns = 8
	// warmChildren lets a run follow a short one without waiting for a child to start.
	warmChildren = 3
)

// A scheduler says which task goes next. Every semaphore serves the one that is due first.
//
// A score waits for its slowest hospital, so it pays for all hospitals to work in much the same
// order. That is the ledger's order, with a task set back for its team's other tasks and for its weight.
type scheduler struct {
	modelMemory, admission, outbox semaphore
	// A run spends part of its time waiting for a child, so proofs have turns of their own and fill those gaps.
	cores, provers semaphore
	// proofWork is the estimated work, in nanoseconds, of the ordinary proofs of inference that are under way,
	// with those that wait for cores or a coin.
	proofWork atomic.Int64
	// A task in the long or the overrun tier holds the tier in place of model memory, so that however
	// many of them wait, there is room for ordinary ones. Long proofs and long runs do not wait for each other.
	longTier, largeTier, overrunTier semaphore
	longProofTier                    proofTier
	heavy                            heavyMemory
}

func newScheduler(cores int) *scheduler {
	return &scheduler{
		modelMemory: semaphore{capacity: modelMemoryUnits}, admission: semaphore{capacity: largestModelUnits}, outbox: semaphore{capacity: outboxBytes},
		cores: semaphore{capacity: cores}, provers: semaphore{capacity: cores},
		longTier: semaphore{capacity: 1}, longProofTier: proofTier{cores: cores}, largeTier: semaphore{capacity: 1}, overrunTier: semaphore{capacity: 1},
		heavy: heavyMemory{size: defaultHeavyMiB << 20},
	}
}

// A turn is a task's place in the order.
type turn struct {
	due time.Time
	// The ledger takes a delivery for no progress if it passes over work that is older by the
	// stall time. No task is set back by more than a third of that.
	latest time.Time
}

// These places are behind those of all ordinary tasks.
var (
	afterOrdinaryWork = time.Unix(1<<40, 0)
	lastTurn          = turn{due: afterOrdinaryWork.Add(time.Second), latest: afterOrdinaryWork.Add(time.Second)}
)

// firstTurn places a tally whose team has so many tasks here already.
// It takes a whole day's quota of them to set it back all the way, where a round of training and a second score start.
func firstTurn(t *wire.Tally, spec *wire.ChallengeSpec, teamTasks int) turn {
	saved, allowance := time.UnixMilli(t.Saved.TimeMs), time.Duration(spec.StallMs)*time.Millisecond/3
	if t.Job != nil || t.Rescores != 0 {
		teamTasks = ledger.DailyQuota
	}
	// One that scores again may have waited out this hospital's absence. Its age must not put it before new submissions.
	if t.Rescores != 0 {
		saved = time.Now()
	}
	return turn{due: saved, latest: saved.Add(allowance)}.setBack(allowance / ledger.DailyQuota * time.Duration(teamTasks))
}

func (t turn) setBack(d time.Duration) turn {
	t.due = t.due.Add(min(d, t.latest.Sub(t.due)))
	return t
}

// queueToFetch asks for room for a tally's model, or for the largest if its size is not given.
func (s *scheduler) queueToFetch(t turn, form *ledger.Form) *permit {
	units := largestModelUnits
	if submission, _ := ledger.SubmissionOf(form.Tally); submission.GetModelBytes() > 0 {
		units = modelUnits(int(submission.ModelBytes), form.Spec)
	}
	return s.modelMemory.queue(t.due, units, units)
}

// queueForTier asks for room for a task's model in its tier. Of the tasks that have overrun, those
// that have done so least often go first, so an endless one keeps no other from its turn.
func (s *scheduler) queueForTier(t *task) room {
	switch {
	case t.tier == long && t.form.Tally.Proof != nil:
		return s.longProofTier.queue(&longProof{team: t.form.Tally.Team, due: t.turn.due, work: t.proofWork, slack: t.slack, setBack: &t.setBack})
	case t.tier == long:
		return s.longTier.queue(t.turn.due, 1, 1)
	case t.tier == large:
		return s.largeTier.queue(t.turn.due, 1, 1)
	case t.tier == overrun:
		return s.overrunTier.queue(t.turn.due.Add(time.Duration(t.overruns)), 1, 1)
	}
	return s.queueToFetch(t.turn, &t.form)
}

// modelUnits returns the room that a fetched model keeps on the model memory.
func modelUnits(size int, spec *wire.ChallengeSpec) int {
	// An amendment can admit a model that is larger than this copy of the terms allows.
	return min(max(smallModelUnits, ceilDiv(size*largestModelUnits, int(min(spec.MaxModelBytes, ledger.LargeRunBytes)))), largestModelUnits)
}

// queueToAdmit asks for room to parse a model, which takes several times the size of its file.
func (s *scheduler) queueToAdmit(t turn, units int) *permit {
	return s.admission.queue(t.due, units, units)
}

// queueToReport asks for room in the outbox, for a report with so many ciphertexts.
func (s *scheduler) queueToReport(t turn, ciphertexts int, inference bool) *permit {
	size := 8<<10 + 80*ciphertexts
	if inference {
		size += inferenceBytes
	}
	return s.outbox.queue(t.due, size, size)
}

// queueToRun asks for cores for a run that would take one core so long.
func (s *scheduler) queueToRun(t turn, work time.Duration) *permit {
	cores, fewest := s.cores.capacity, ceilDiv(s.cores.capacity, maxRuns)
	shortest := work / time.Duration(cores)
	if shortest > longRun && cores > 1 {
		cores -= fewest // it would not be interrupted, so it leaves room for light models
	}
	toFinishIn := func(d time.Duration) int { return max(fewest, min(cores, ceilDiv(int(work), int(d)))) }
	return s.cores.queue(t.setBack(2*shortest).due, toFinishIn(longRun), toFinishIn(briefRun))
}

func (s *scheduler) isLongRun(work time.Duration) bool {
	return work > longRun*time.Duration(s.cores.capacity)
}

func (s *scheduler) isLongProof(work time.Duration) bool {
	return work > longestOrdinaryProof*time.Duration(s.cores.capacity)
}

// beginProof counts an ordinary proof of inference with so much work as under way, until end is called.
func (s *scheduler) beginProof(work time.Duration) (end func()) {
	s.proofWork.Add(int64(work))
	return func() { s.proofWork.Add(-int64(work)) }
}

// queueToProveInference asks for cores for one step of an ordinary proof, which has so much work in all.
//
// Part of a proof runs on one core while its others stand idle, so light proofs do best with one each in a rush. But a
// forest takes five times as long as a linear model, and on one core it would be the rush's longest wait. So a proof
// takes no more than its part of the work that is under way: all the cores when it is alone, and one in a long queue.
func (s *scheduler) queueToProveInference(t turn, whole, step time.Duration) *permit {
	fewest := ceilDiv(s.cores.capacity, maxRuns)
	share := s.cores.capacity * int(whole) / max(int(s.proofWork.Load()), int(whole), 1)
	toFinishIn := func(d time.Duration) int { return max(fewest, min(share, ceilDiv(int(step), int(d)))) }
	return s.cores.queue(t.due, toFinishIn(longRun), toFinishIn(briefRun))
}

// queueToProve asks for a turn at making a proof.
func (s *scheduler) queueToProve(t turn) *permit { return s.provers.queue(t.due, 1, 1) }

func ceilDiv(a, b int) int { return (a + b - 1) / b }

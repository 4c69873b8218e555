package api

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// intakeSlots is how many reports all hospitals together may have unanswered here: a few seconds' work.
	intakeSlots = 2048
	// A hospital's share of those is at least enough to send one report while another is checked.
	leastCredit, mostCredit = 2, 64
	// oversizeBytes is shared by the requests that are each larger than their sender's whole credit.
	// One of those arrives on the disk, and only then takes its room. Otherwise a few that never came would hold up the rest.
	oversizeBytes = 16 * wire.MaxReportBytes
	// answerWithin is how long the acknowledgement of a report waits for others to share its packet.
	// No score waits for it: a hospital learns from the ledger that its report counts.
	answerWithin = 250 * time.Millisecond
	// refusalPause is how long a request that has failed keeps its slots after its answer. Without it a
	// hospital could keep two cores busy just reading requests that the member refuses at once.
	refusalPause = 250 * time.Millisecond
)

var intakeGauge = monitor.NewGauge("member", "intake_slots", "The slots that hospitals' unanswered requests fill.")

// intake shares out the room for hospitals' requests, as credit.
//
// A hospital sends only what its credit allows, and an answer returns the credit. So however much is owed,
// a member holds a bounded amount, refuses none of it, and checks each hospital's reports at the same
// rate. The rest waits at the hospitals. A hospital that sends more is not read until it has room again.
type intake struct {
	oversize *semaphore.Weighted

	mu      sync.Mutex
	senders map[string]*sender // by name: the hospitals with a stream or an unanswered request
}

// A sender is one hospital's use of the intake, over all its streams. Its fields are under the intake's lock.
type sender struct {
	name           string
	streams, slots int
	heard          func() time.Time // on its newest stream
	freed          chan struct{}    // closed when slots next falls; nil if nobody waits for that
}

func newIntake() *intake {
	return &intake{oversize: semaphore.NewWeighted(oversizeBytes), senders: map[string]*sender{}}
}

// messages is a stream, perhaps behind interceptors, and what only the stream itself can do.
type messages struct {
	connect.StreamingHandlerConn
	next  func() (int, error)
	close func() error
	heard func() time.Time
	// spool moves the next message to the disk, until discard is called.
	spool func() (discard func(), _ error)
}

// serve answers a hospital's requests until its stream ends.
func (in *intake) serve(ctx context.Context, hospital string, stream messages, answer func(context.Context, *wire.Request) (*wire.Answer, error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	from := in.join(hospital, stream.heard)
	defer in.update(from, -1, 0)
	out := &answerer{intake: in, stream: stream, wake: make(chan struct{}, 1)}
	go out.run(ctx)
	for number := uint64(0); ; number++ {
		request, slots, release, err := in.receive(ctx, from, stream)
		if err != nil {
			return err
		}
		go func() {
			a, err := answer(ctx, request)
			if err == nil {
				release()
			} else {
				a = &wire.Answer{Failure: link.FailureOf(withCode(err))}
				time.AfterFunc(refusalPause, release)
			}
			a.Request = number
			out.add(a, slots, err != nil || request.GetReport() == nil)
		}()
	}
}

// receive waits until there is room for the next request, and only then reads it.
func (in *intake) receive(ctx context.Context, from *sender, stream messages) (_ *wire.Request, slots int, release func(), err error) {
	size, err := stream.next()
	if err != nil {
		return nil, 0, nil, err
	}
	slots = wire.Slots(size)
	held, err := in.take(ctx, from, slots)
	if err != nil {
		return nil, 0, nil, err
	}
	release = func() { in.update(from, 0, -held) }
	if held < slots {
		slow := time.AfterFunc(startOfRequest+timeFor(size), func() { stream.close() })
		discard, err := stream.spool()
		slow.Stop()
		if err == nil {
			defer discard()
			err = in.oversize.Acquire(ctx, int64(size))
		}
		if err != nil {
			release()
			return nil, 0, nil, err
		}
		release = func() {
			in.oversize.Release(int64(size))
			in.update(from, 0, -held)
		}
	}
	request := new(wire.Request)
	if err := stream.Receive(request); err != nil {
		release()
		return nil, 0, nil, err
	}
	return request, slots, release, nil
}

// take waits for a hospital to have room, and returns the slots that it took: no more than one credit.
// A hospital has one credit for reports and one for other requests, and it keeps the two apart itself.
func (in *intake) take(ctx context.Context, from *sender, slots int) (int, error) {
	for {
		in.mu.Lock()
		credit := in.creditLocked()
		held := min(slots, credit)
		if from.slots+held <= 2*credit {
			from.slots += held
			in.mu.Unlock()
			intakeGauge.Add(float64(held))
			return held, nil
		}
		if from.freed == nil {
			from.freed = make(chan struct{})
		}
		freed := from.freed
		in.mu.Unlock()
		select {
		case <-freed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (in *intake) credit() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.creditLocked()
}

func (in *intake) creditLocked() int {
	return min(max(intakeSlots/max(len(in.senders), 1), leastCredit), mostCredit)
}

func (in *intake) join(hospital string, heard func() time.Time) *sender {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.senders[hospital] == nil {
		in.senders[hospital] = &sender{name: hospital}
	}
	in.senders[hospital].streams++
	in.senders[hospital].heard = heard
	return in.senders[hospital]
}

// heard returns when a hospital last sent anything, or the zero time if it has no stream.
// One with an unanswered request counts as sending, since this member may be the one that is not reading.
func (in *intake) heard(hospital string) time.Time {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch from := in.senders[hospital]; {
	case from == nil:
		return time.Time{}
	case from.slots > 0:
		return time.Now()
	default:
		return from.heard()
	}
}

// update gives back streams or slots. A hospital's slots outlast its stream, so it gains none by dialling again.
func (in *intake) update(from *sender, streams, slots int) {
	intakeGauge.Add(float64(slots))
	in.mu.Lock()
	defer in.mu.Unlock()
	from.streams += streams
	from.slots += slots
	if from.freed != nil {
		close(from.freed)
		from.freed = nil
	}
	if from.streams == 0 && from.slots == 0 {
		delete(in.senders, from.name)
	}
}

// An answerer writes the answers on one stream, several at a time.
type answerer struct {
	intake *intake
	stream messages
	wake   chan struct{}

	mu      sync.Mutex
	answers []*wire.Answer
	slots   int         // that those return
	timer   *time.Timer // nil unless some answer waits
}

// add queues an answer. It goes at once if it is urgent, or if half of the hospital's credit waits here.
func (a *answerer) add(answer *wire.Answer, slots int, urgent bool) {
	credit := a.intake.credit()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.answers, a.slots = append(a.answers, answer), a.slots+slots
	switch {
	case len(a.answers) > 4*mostCredit:
		a.stream.close() // the hospital sends, and does not read
	case urgent || 2*a.slots >= credit:
		wait.Nudge(a.wake)
	case a.timer == nil:
		a.timer = time.AfterFunc(answerWithin, func() { wait.Nudge(a.wake) })
	}
}

// run starts with a message that has no answers, which grants the first credit.
func (a *answerer) run(ctx context.Context) {
	defer a.stream.close()
	for answers := []*wire.Answer(nil); a.stream.Send(&wire.Answers{Credit: uint32(a.intake.credit()), Answers: answers}) == nil; {
		select {
		case <-a.wake:
		case <-ctx.Done():
			return
		}
		a.mu.Lock()
		if a.timer != nil {
			a.timer.Stop()
		}
		answers, a.answers, a.slots, a.timer = a.answers, nil, 0, nil
		a.mu.Unlock()
	}
}

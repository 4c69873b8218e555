package api

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/assembly"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// intakeSlots is how many reports all hospitals together may have unanswered here: a few seconds' work.
	intakeSlots = 2048
	// A hospital's share of those is at least enough to send one report while another is checked.
	leastCredit, mostCredit = 2, 64
	// Credit alone would let hospitals in league hold gigabytes. So a request is read only once it has room in a bay.
	// Short and long ones have a bay each, whose halves have these sizes. It takes goroutineBytes beside its own size.
	shortHalfBytes, longHalfBytes = 8 << 20, 12 << 20
	goroutineBytes                = 8 << 10
	// rushBytes is what short requests may have besides, from the member's capacity. One holds its room for over half a second,
	// until it is checked and synced with its tally's others, so the bay alone would take about seven scores a second from 40 hospitals.
	rushBytes = 48 << 20
	// arrivingBytes is for the requests that go straight from the network to a bay. Any other arrives on
	// the disk, and only then takes its room. Otherwise a few that never came would hold up the rest.
	arrivingBytes = 3 << 20
	// slowBytes is for reports whose checks may have to wait for minutes: see setAside.
	slowBytes = 16 << 20
	// answerWithin is how long the acknowledgement of a report waits for others to share its packet.
	// No score waits for it: a hospital learns from the ledger that its report counts.
	answerWithin = 250 * time.Millisecond
	// refusalPause is how long a request that has failed keeps its slots after its answer. Without it a
	// hospital could keep two cores busy just reading requests that the member refuses at once.
	refusalPause = 250 * time.Millisecond
	// maxFeeds is for each hospital, since each holds the numbers of all that it owes. It needs one, and the rest is for those that a restart has left behind.
	maxFeeds = 8
	// maxFollowBytes bounds a request for one, which is held in no bay. A hospital sends those without credit,
	// so requests as short may take followSlots more. No report or commitment is.
	maxFollowBytes, followSlots = 128, 4
	// A stream that was not read for want of room may take heldUpFor to catch up. Its hospital would put the delay down to its line.
	heldUpFor = time.Second
)

var intakeGauge = monitor.NewGauge("member", "intake_slots", "The slots that hospitals' unanswered requests fill.")

// intake shares out the room for hospitals' requests, as credit.
//
// A hospital sends only what its credit allows, and an answer returns the credit. So however much is owed,
// a member holds a bounded amount, refuses none of it, and checks each hospital's reports at the same
// rate. The rest waits at the hospitals. A hospital that sends more is not read until it has room again.
type intake struct {
	bays           [2]bay // for requests of one slot, and for longer ones
	arriving, slow *semaphore.Weighted
	isSlow         func(report []byte) bool
	isStarved      func() bool
	scratch        func() (*os.File, error)
	fragments      *assembly.Store

	mu      sync.Mutex
	senders map[string]*sender   // by name: the hospitals with a stream or an unanswered request
	ended   map[string]time.Time // by name: when the last stream ended, of those that have had one and have none
}

// A bay is memory for requests that are being checked. Anyone may take what there is of its spare half. The other half
// has one request of each hospital at most, in the order in which they came. So no flood keeps a hospital from its turn.
type bay struct {
	spare, inTurn *semaphore.Weighted
	rush          *fair.Room // more that anyone may take, or nil
}

func newBay(halfBytes int64) bay {
	return bay{spare: semaphore.NewWeighted(halfBytes), inTurn: semaphore.NewWeighted(halfBytes)}
}

// enter waits for room, and calls heldUp if it has had to. The hospital's token is held while one of its requests has a turn, or waits for one.
func (l bay) enter(ctx context.Context, token chan struct{}, size int64, heldUp func()) (leave func(), _ error) {
	leaveSpare := func() { l.spare.Release(size) }
	if l.spare.TryAcquire(size) {
		return leaveSpare, nil
	}
	if l.rush != nil {
		if leave, entered := l.rush.TryEnter(int(size)); entered {
			return leave, nil
		}
	}
	defer heldUp()
	// It queues for the spare half until its hospital's turn is free.
	queueing, stop := context.WithCancel(ctx)
	defer stop()
	spare := make(chan error, 1)
	go func() { spare <- l.spare.Acquire(queueing, size) }()
	select {
	case err := <-spare:
		return leaveSpare, err
	case token <- struct{}{}:
	}
	stop()
	if <-spare == nil {
		<-token
		return leaveSpare, nil
	}
	if err := l.inTurn.Acquire(ctx, size); err != nil {
		<-token
		return nil, err
	}
	return func() {
		l.inTurn.Release(size)
		<-token
	}, nil
}

// A sender is one hospital's use of the intake, over all its streams. Its fields are under the intake's lock.
type sender struct {
	name           string
	streams, slots int
	newest         *answerer                 // that of its newest stream
	freed          wait.Signal               // fired when slots falls
	tokens         [2]chan struct{}          // by bay; they need no lock
	feeds          chan struct{}             // a token for each; likewise
	heldUp         atomic.Pointer[time.Time] // when its wait for room last ended; likewise
}

func newIntake() *intake {
	return &intake{
		bays: [2]bay{newBay(shortHalfBytes), newBay(longHalfBytes)}, arriving: semaphore.NewWeighted(arrivingBytes), slow: semaphore.NewWeighted(slowBytes),
		isSlow: func([]byte) bool { return false }, isStarved: func() bool { return false }, senders: map[string]*sender{}, ended: map[string]time.Time{},
	}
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

type (
	answerFunc func(context.Context, *wire.Request) (*wire.Answer, error)
	feedFunc   func(ctx context.Context, hospital string, follow *wire.Follow, send func(*wire.Assignment) error) error
)

// serve answers a hospital's requests until its stream ends.
func (in *intake) serve(ctx context.Context, hospital string, stream messages, answer answerFunc, feed feedFunc) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	out := &answerer{intake: in, stream: stream, wake: make(chan struct{}, 1)}
	from := in.join(hospital, out)
	defer in.update(from, -1, 0)
	go out.run(ctx)
	stopFeed := func() {}
	for number := uint64(0); ; number++ {
		size, err := stream.next()
		if err != nil {
			return err
		}
		slots := wire.Slots(size)
		held, err := in.take(ctx, from, size)
		if err != nil {
			return err
		}
		release := func() { in.update(from, 0, -held) }
		request, leave, err := in.receive(ctx, from, stream, size, held < slots)
		if err != nil {
			release()
			return err
		}
		if follow := request.GetFollow(); follow != nil && size <= maxFollowBytes {
			leave()
			time.AfterFunc(refusalPause, release)
			stopFeed()
			if !follow.Stop {
				stopFeed = out.startFeed(ctx, from, number, follow, feed)
			}
			continue
		}
		if request.Timed && !from.wasHeldUp() {
			out.add(&wire.Answer{Request: number, Arrived: true}, 0, true)
		}
		go func() {
			isAwaited := request.GetCommitment() != nil
			slots = max(slots, wire.Slots(int(request.GetCodedReport().GetReportBytes()))) // as the hospital counts them
			a, err := in.check(ctx, from, request, leave, answer)
			if err == nil {
				release()
			} else {
				a = &wire.Answer{Failure: link.FailureOf(withCode(err))}
				time.AfterFunc(refusalPause, release)
			}
			a.Request = number
			out.add(a, slots, err != nil || isAwaited)
		}()
	}
}

// receive waits until a bay has room for the next request, and only then reads it. An oversize one is larger than its sender's whole credit.
func (in *intake) receive(ctx context.Context, from *sender, stream messages, size int, oversize bool) (_ *wire.Request, leave func(), err error) {
	room := int64(size + goroutineBytes)
	if !oversize && in.arriving.TryAcquire(room) {
		defer in.arriving.Release(room)
	} else {
		slow := time.AfterFunc(startOfRequest+timeFor(size), func() { stream.close() })
		if !oversize {
			slow.Stop() // its credit bounds what it takes of the disk
		}
		discard, err := stream.spool()
		slow.Stop()
		if err != nil {
			return nil, nil, err
		}
		defer discard()
	}
	leave, err = in.enterBay(ctx, from, size)
	if err != nil {
		return nil, nil, err
	}
	request := new(wire.Request)
	if err := stream.Receive(request); err != nil {
		leave()
		return nil, nil, err
	}
	return request, leave, nil
}

func (in *intake) enterBay(ctx context.Context, from *sender, size int) (leave func(), _ error) {
	which := min(wire.Slots(size)-1, 1)
	return in.bays[which].enter(ctx, from.tokens[which], int64(size+goroutineBytes), from.noteHeldUp)
}

func (s *sender) noteHeldUp() { s.heldUp.Store(new(time.Now())) }

func (s *sender) wasHeldUp() bool {
	at := s.heldUp.Load()
	return at != nil && time.Since(*at) < heldUpFor
}

// check answers a request, and leaves its bay.
func (in *intake) check(ctx context.Context, from *sender, request *wire.Request, leave func(), answer answerFunc) (_ *wire.Answer, err error) {
	if request.GetCodedReport() != nil {
		leave()
		leave, err = in.assemble(ctx, from, request)
		if err != nil {
			return nil, err
		}
	}
	if report, ok := request.Is.(*wire.Request_Report); ok && in.isSlow(report.Report) {
		request.Roots = nil // that room is for the report alone
		leave, err = in.setAside(ctx, report, leave)
		if err != nil {
			return nil, err
		}
	}
	defer leave()
	return answer(ctx, request)
}

// setAside moves a report from its bay to the room for slow ones. Until that has space, it waits on the disk.
// A backlog of one team's large circuits would otherwise fill a bay, and hold up every other score.
func (in *intake) setAside(ctx context.Context, report *wire.Request_Report, leaveBay func()) (leave func(), _ error) {
	leaveBay = sync.OnceFunc(leaveBay)
	defer leaveBay()
	size := len(report.Report)
	room := int64(size + goroutineBytes)
	leave = func() { in.slow.Release(room) }
	if in.slow.TryAcquire(room) {
		return leave, nil
	}
	file, err := in.scratch()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.Write(report.Report); err != nil {
		return nil, err
	}
	report.Report = nil
	leaveBay()
	if err := in.slow.Acquire(ctx, room); err != nil {
		return nil, err
	}
	report.Report = make([]byte, size)
	if _, err := file.ReadAt(report.Report, 0); err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}

// take waits for a hospital to have room, and returns the slots that it took: no more than one credit.
// A hospital has one credit for reports and one for other requests, and it keeps the two apart itself.
func (in *intake) take(ctx context.Context, from *sender, size int) (int, error) {
	slots, spare := wire.Slots(size), 0
	if size <= maxFollowBytes {
		spare = followSlots
	}
	for {
		in.mu.Lock()
		credit := in.creditLocked()
		held := min(slots, credit)
		if from.slots+held <= 2*credit+spare {
			from.slots += held
			in.mu.Unlock()
			intakeGauge.Add(float64(held))
			return held, nil
		}
		freed := from.freed.Next()
		in.mu.Unlock()
		if !wait.On(ctx, freed) {
			return 0, ctx.Err()
		}
		from.noteHeldUp()
	}
}

func (in *intake) credit() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.creditLocked()
}

func (in *intake) withCredit(answers []*wire.Answer) *wire.Answers {
	isStarved := in.isStarved()
	in.mu.Lock()
	defer in.mu.Unlock()
	return &wire.Answers{Credit: uint32(in.creditLocked()), Starved: isStarved, Crowded: len(in.senders) > fragments.Crowd, Answers: answers}
}

func (in *intake) creditLocked() int {
	return min(max(intakeSlots/max(len(in.senders), 1), leastCredit), mostCredit)
}

func (in *intake) join(hospital string, out *answerer) *sender {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.senders[hospital] == nil {
		in.senders[hospital] = &sender{name: hospital, tokens: [2]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}, feeds: make(chan struct{}, maxFeeds)}
	}
	delete(in.ended, hospital)
	in.senders[hospital].streams++
	in.senders[hospital].newest = out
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
		return from.newest.stream.heard()
	}
}

// endedBetween returns the hospitals whose last stream ended between two times.
func (in *intake) endedBetween(from, to time.Time) (names []string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for name, at := range in.ended {
		if at.After(from) && at.Before(to) {
			names = append(names, name)
		}
	}
	return names
}

// askForPing does nothing if the hospital has no stream.
func (in *intake) askForPing(hospital string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if from := in.senders[hospital]; from != nil {
		from.newest.wantsPing.Store(true)
		wait.Nudge(from.newest.wake)
	}
}

// update gives back streams or slots. A hospital's slots outlast its stream, so it gains none by dialling again.
func (in *intake) update(from *sender, streams, slots int) {
	intakeGauge.Add(float64(slots))
	in.mu.Lock()
	defer in.mu.Unlock()
	from.streams += streams
	from.slots += slots
	if streams < 0 && from.streams == 0 {
		in.ended[from.name] = time.Now()
	}
	from.freed.Fire()
	if from.streams == 0 && from.slots == 0 {
		delete(in.senders, from.name)
	}
}

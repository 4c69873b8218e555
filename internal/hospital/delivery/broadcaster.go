// Package delivery keeps one stream to each member. It carries a hospital's reports and other requests to all of them, as each has room,
// and brings its duties back from a few. It also fetches models.
// Nothing is sent until [Broadcaster.Run] is called.
package delivery

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ReviewEvery is how long a report may stay owed before the hospital looks for members that lack it.
const ReviewEvery = 4 * time.Second

// A Broadcaster takes requests to every member at once. It is safe for concurrent use.
type Broadcaster struct {
	members   func() ([]*site.Member, <-chan struct{}) // see [site.Site.Members]
	open      func(context.Context, *site.Member) (stream, error)
	latest    wait.Latest[*roster]
	change    RequestSwap // nil but in tests
	whole     bool        // no report goes in fragments
	isSparing bool        // none goes whole because the line has room
	coded     *fair.Rates // of the bytes of reports that go in fragments
	uplink    uplink
	underWay  sync.Map      // by tally, each *delivery
	refused   atomic.Uint64 // how many reports an honest member has refused

	sending    chan struct{} // is nudged for each parcel that is handed to a stream
	departures sync.Map      // its keys are each *departure that is not over
}

// A RequestSwap returns what to send to one member in place of a request, or the failure that the hospital
// is to see instead. Members are numbered from 0. It may block, and must not change the request itself.
//
// A report is first put to it for [Everyone], and what it returns travels as any report does. If it fails, each member's copy goes whole, and is put to it.
type RequestSwap func(ctx context.Context, member int, request *wire.Request) (*wire.Request, error)

// Everyone stands for all members in a call of a [RequestSwap].
const Everyone = -1

// NewBroadcaster returns a broadcaster that opens no stream until it runs. Only tests give a change.
func NewBroadcaster(s *site.Site, wholeReports *bool, change RequestSwap) *Broadcaster {
	// It keeps well within the members' limit, which fragments reach later and in bunches.
	b := &Broadcaster{members: s.Members, change: change, sending: make(chan struct{}, 1), coded: fair.NewRates(fragments.ReportBytesPerSecond, fragments.ReportBytesAtOnce/2)}
	if wholeReports != nil {
		b.whole, b.isSparing = *wholeReports, !*wholeReports
	}
	b.open = func(ctx context.Context, m *site.Member) (stream, error) {
		opened, err := m.Link.Open(ctx, link.RequestsStream)
		s.NoticeRefusal(err)
		return opened, err
	}
	b.followMembers()
	return b
}

// Recall stops every request that has not left this machine. Those whose senders still wait are sent again, so cancel the others first.
func (b *Broadcaster) Recall() {
	for _, r := range b.present().routes {
		r.drop(nil)
	}
}

// Heartbeat is how often a hospital that owes a report makes sure that every member has heard from it.
const Heartbeat = time.Second

// Beat lets each member hear from the hospital, and pings those that owe it an answer and have given none within the last [Heartbeat].
func (b *Broadcaster) Beat() {
	for _, r := range b.present().routes {
		r.beat()
	}
}

// ReachesQuorum reports whether enough members answer pings, which one does even while it waits for the ledger. It relies on [Broadcaster.Beat].
func (b *Broadcaster) ReachesQuorum() bool {
	present := b.present()
	return present != nil && present.reachesQuorum()
}

// lostTries is how often in a row a report is sent again to a member that has a stream, with no answer, before it counts as not getting through.
const lostTries = 3

// IsStuck reports whether a report is being delivered, and is getting through to at most f members. The others fetch what any more have.
func (b *Broadcaster) IsStuck(tally uint64) bool {
	value, ok := b.underWay.Load(tally)
	if !ok {
		return false
	}
	d, through := value.(*delivery), 0
	for member := range d.routes {
		if d.getsThroughTo(member) {
			through++
		}
	}
	return through <= identity.Faulty(len(d.routes))
}

func (d *delivery) getsThroughTo(member int) bool {
	return d.unanswered[member].Load() < lostTries && d.routes[member].isInReach()
}

// An exchange is one request to all members of a roster. It is for one goroutine, which must not send
// to a member that it has yet to hear from. So no send on its channels blocks.
type exchange struct {
	*Broadcaster
	*roster
	outdated   <-chan struct{} // is closed once there is a later roster
	parcel     parcel
	changeEach RequestSwap
	replies    chan memberReply
	retries    chan int // members whose pause is over
	failures   []int
	refusals   *link.Poll[int, error] // members that blame the request itself; f+1 include an honest one
}

type memberReply struct {
	member int
	reply
}

// newExchange returns one for a request about a tally, which is needed until ctx ends.
func (b *Broadcaster) newExchange(ctx context.Context, tally uint64, request *wire.Request, holds func() bool) *exchange {
	roster, outdated := b.latest.Get()
	members := len(roster.routes)
	return &exchange{
		Broadcaster: b, roster: roster, outdated: outdated, parcel: parcel{request: request, tally: tally, needed: ctx, holds: holds},
		replies: make(chan memberReply, members), retries: make(chan int, members), failures: make([]int, members),
		refusals: link.NewPoll[int, error](identity.Faulty(members) + 1), changeEach: b.change,
	}
}

func (e *exchange) sendAll(p parcel) {
	for member := range e.routes {
		e.send(member, p)
	}
}

func (e *exchange) send(member int, p parcel) {
	p.done = func(r reply) { e.replies <- memberReply{member, r} }
	if e.changeEach == nil {
		e.routes[member].send(p)
		return
	}
	go func() {
		changed, err := e.changeEach(p.needed, member, p.request)
		if err != nil {
			p.done(reply{err: err})
			return
		}
		p.request = changed
		e.routes[member].send(p)
	}()
}

// retry puts a member on the channel of retries, after a pause that grows with its failures.
func (e *exchange) retry(member int, err error) {
	pause := max(wait.Backoff(e.failures[member], 100*time.Millisecond, 3*time.Second), link.RetryAfter(err))
	e.failures[member]++
	time.AfterFunc(pause, func() { e.retries <- member })
}

var (
	ErrConflict   = errors.New("too many members have answered a rival request")
	errHandedOver = errors.New("the members have changed")
	errBadReport  = errors.New("members refused the report")
	errSuspect    = errors.New("members have put this report off, and refused another since it was made")
)

// Ask sends a request to every member, and hands each answer to take until that has enough.
// A member that fails, or whose answer take refuses with an error, is asked again.
// It returns ErrConflict if an honest member must be among those that refuse the request as that,
// and another error as soon as the members change.
func (b *Broadcaster) Ask(ctx context.Context, tally uint64, request *wire.Request, consent Consent, take func(member int, answer *wire.Answer) (enough bool, err error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	e := b.newExchange(ctx, tally, request, consent.Holds)
	e.sendAll(e.parcel)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-e.outdated:
			return errHandedOver
		case member := <-e.retries:
			e.send(member, e.parcel)
		case r := <-e.replies:
			var enough bool
			if r.err == nil {
				enough, r.err = take(r.member, r.answer)
			}
			if enough {
				return nil
			}
			if link.Refusal(r.err).GetReason() == wire.Reason_REASON_CONFLICT {
				e.refusals.Add(r.member, ErrConflict)
			}
			if e.refusals.Agreed() {
				return fmt.Errorf("%w: %w", ErrConflict, r.err)
			}
			if r.err != nil {
				e.retry(r.member, r.err)
			}
		}
	}
}

// A delivery is what each member has said about one report.
type delivery struct {
	*exchange
	dispersal *dispersal              // nil if it goes whole
	holders   map[int]context.Context // the members that acknowledged it, and the life of the stream on which each did
	lacking   map[int]time.Time       // the members whose last answer was that too few fragments had come, and when
	resting   []int                   // members that failed, and are not tried again before the next review
	doubts    int                     // how many reviews there have been since a member blamed the report, counted from 1
	putOff    map[int]bool            // the members that have asked for a pause

	unanswered []atomic.Int32 // by member: see lostTries. Any goroutine may read them.
}

// Deliver sends a report to every member, whole or in fragments. It returns nil once a quorum has acknowledged it and it is
// no longer owed, and an error if an honest member must be among those that refuse it.
//
// A member that has acknowledged a report sees to it that its vouch is ordered, for as long as it runs.
// So it is sent the report again only if its stream has ended since. A slow ledger therefore brings
// no further traffic, which would only make it slower.
//
// The exception is a report that some member has blamed. A member that has no use for one acknowledges it
// unchecked, so too few may refuse it at first. It is sent again, at ever longer intervals, to hear what they have found since.
//
// If patients can withdraw, the error may also be [ErrRecalled] or [ErrGivenUp].
func (b *Broadcaster) Deliver(ctx context.Context, tally uint64, blob []byte, owed func() bool, consent Consent) error {
	var followed *departure
	if consent.IsCurrent != nil {
		followed = b.newDeparture(ctx, tally, consent)
		defer followed.cancel(nil)
		ctx = followed.needed
	} else if consent.Leaving != nil {
		consent.Leaving()
	}
	acknowledged := sync.OnceFunc(steps.Time("deliver"))
	for {
		if err := b.deliverToRoster(ctx, tally, blob, followed, consent.Holds, owed, acknowledged); !errors.Is(err, errHandedOver) {
			return err
		}
	}
}

func (b *Broadcaster) deliverToRoster(ctx context.Context, tally uint64, blob []byte, followed *departure, holds, owed func() bool, acknowledged func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &wire.Request{Is: &wire.Request_Report{Report: blob}}
	d := &delivery{exchange: b.newExchange(ctx, tally, request, holds), holders: map[int]context.Context{}, lacking: map[int]time.Time{}, putOff: map[int]bool{}}
	refused := b.refused.Load()
	d.parcel.departure = followed
	d.unanswered = make([]atomic.Int32, len(d.routes))
	b.underWay.Store(tally, d)
	defer b.underWay.CompareAndDelete(tally, d)
	if b.change != nil {
		if changed, err := b.change(ctx, Everyone, request); err == nil {
			d.parcel.request, d.changeEach = changed, nil
		}
	}
	first := d.parcel
	if d.changeEach == nil {
		first = d.plan()
	}
	d.sendAll(first)
	for reviews := time.Tick(ReviewEvery); ; {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-d.outdated:
			if d.hasQuorum() && !owed() {
				return nil
			}
			return errHandedOver
		case r := <-d.replies:
			if err := d.take(r); err != nil {
				return err
			}
			if d.hasQuorum() {
				acknowledged()
			}
		case member := <-d.retries:
			// Whatever spoilt another report may have spoilt this one. Each false one has members turn
			// all of this hospital's away for seconds, and scores wait for those. So it is made anew.
			if len(d.putOff) > identity.Faulty(len(d.routes)) && !d.hasQuorum() && b.refused.Load() != refused {
				return errSuspect
			}
			d.sendAgain(member)
		case <-reviews:
			if d.hasQuorum() && !owed() {
				return nil
			}
			d.review()
		}
	}
}

// codedParcel returns what names the fragments. A member that has failed may have missed those, and is sent the whole report.
func (d *delivery) codedParcel() parcel {
	p := d.parcel
	p.request, p.sent = d.dispersal.coded, d.dispersal.noteNamed
	return p
}

func (d *delivery) hasQuorum() bool { return len(d.holders) >= identity.Quorum(len(d.routes)) }

func (d *delivery) take(r memberReply) error {
	if r.stream != nil {
		d.unanswered[r.member].Store(0)
	}
	if r.err == nil {
		d.holders[r.member] = r.stream
		return nil
	}
	if d.dispersal != nil && connect.CodeOf(r.err) == link.CodeUploadFirst {
		d.dispersal.start() // too few other members may have had room
		d.lacking[r.member] = time.Now()
	}
	if blamesReport(r.err) {
		d.refusals.Add(r.member, errBadReport)
		d.doubts = max(d.doubts, 1)
	}
	if link.RetryAfter(r.err) > 0 {
		d.putOff[r.member] = true
	}
	if d.refusals.Agreed() {
		d.refused.Add(1)
		return fmt.Errorf("%d %w: %w", identity.Faulty(len(d.routes))+1, errBadReport, r.err)
	}
	d.retry(r.member, r.err)
	return nil
}

func (d *delivery) sendAgain(member int) {
	if d.routes[member].isOpen() {
		d.unanswered[member].Add(1)
	}
	switch {
	case d.hasQuorum():
		d.resting = append(d.resting, member)
	case !d.lacking[member].IsZero() && d.dispersal.mayYetReach(d.lacking[member]) && (d.reachesQuorum() || !d.dispersal.hasDriedUp()):
		d.send(member, d.codedParcel())
	default:
		d.send(member, d.parcel)
	}
	delete(d.lacking, member)
}

// review is for a report that the ledger has not counted yet. Some acknowledgements may have
// been lies, or from members that have restarted since.
func (d *delivery) review() {
	askAgain := bits.OnesCount(uint(d.doubts)) == 1
	if d.doubts > 0 {
		d.doubts++
	}
	for member, stream := range d.holders {
		if stream.Err() == nil && !askAgain {
			d.routes[member].beat() // which ends the stream if the member has lost power since it answered
			continue
		}
		delete(d.holders, member)
		d.send(member, d.parcel)
	}
	for _, member := range d.resting {
		d.send(member, d.parcel)
	}
	d.resting = nil
}

// blamesReport tells a refusal of the report from one by a member that is only behind.
func blamesReport(err error) bool {
	reason := link.Refusal(err).GetReason()
	return reason == wire.Reason_REASON_MALFORMED || reason == wire.Reason_REASON_BAD_SIGNATURE || reason == wire.Reason_REASON_BAD_PROOF
}

var steps = monitor.NewSteps("hospital")

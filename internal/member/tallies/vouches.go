package tallies

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/submitter"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// vouchEvery is the usual least time between two of a member's vouches, so that one signature covers dozens of reports.
// It would make half of them miss their block, but for [Worker.SendVouches].
const vouchEvery = 100 * time.Millisecond

// proposerLag is about how long a proposer takes from the last precommit of one block to choosing the entries of the next.
const proposerLag = 15 * time.Millisecond

// maxUnordered is how many of a member's vouches may wait for a block: a second's worth. When the ledger is
// slower than that, items gather into fewer and larger entries, and no backlog of small ones fills its blocks.
// Many members share unorderedOfAll, which fit into one block with room for the hospitals' entries.
const maxUnordered, unorderedOfAll = 24, 2 * identity.MaxMembers

// vouches gathers what this member has to say into few entries.
type vouches struct {
	replica   *replica.Replica
	submitter *submitter.Submitter
	wake      chan struct{}
	lastCall  wait.Latest[struct{}] // see [Worker.SendVouches]
	unordered chan struct{}         // a token for each entry that waits for a block
	gap       atomic.Int64          // a time.Duration, which counts if it is longer than vouchEvery

	mu        sync.Mutex
	queue     []*batchHandle // only the last takes more items
	lastOffer *batchHandle   // the latest with a submission, or nil

	offers sync.Map // the deadlines of the submissions whose vouch is on its way, by signature
}

// batchHandle is the entry that an item went into.
type batchHandle struct {
	vouch *wire.Vouch
	bytes int
	left  func()        // times its first item's wait to be sent
	ended chan struct{} // closed a moment after the entry was ordered, or given up on
}

// lapsed reports whether an item that the ledger does not show should be vouched for again.
// It is true for no batch handle at all.
func (t *batchHandle) lapsed() bool { return t == nil || wait.Closed(t.ended) }

func newVouches(submitter *submitter.Submitter, replica *replica.Replica, members int) *vouches {
	most := min(maxUnordered, unorderedOfAll/members)
	return &vouches{submitter: submitter, replica: replica, wake: make(chan struct{}, 1), unordered: make(chan struct{}, most)}
}

// add queues the items in part.
func (v *vouches) add(part *wire.Vouch) *batchHandle {
	size := proto.Size(part)
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.queue) == 0 || v.queue[len(v.queue)-1].bytes+size > form.MaxEntryBytes/2 {
		v.queue = append(v.queue, &batchHandle{vouch: new(wire.Vouch), left: steps.Time("gather_vouch"), ended: make(chan struct{})})
	}
	t := v.queue[len(v.queue)-1]
	proto.Merge(t.vouch, part)
	t.bytes += size
	if len(part.Offers) > 0 {
		v.lastOffer = t
	}
	wait.Nudge(v.wake)
	return t
}

// addOffer queues a vouch for a submission, unless one is on its way. A client tries one member after
// another while the ledger is slow, and an entry from every member for each try would keep it slow.
func (v *vouches) addOffer(ref *wire.OfferRef, deadlinesMs []int64) {
	if _, known := v.offers.LoadOrStore(string(ref.Submission.Signature), deadlinesMs); !known {
		v.add(&wire.Vouch{Offers: []*wire.OfferRef{ref}})
	}
}

// offered returns a channel that is closed once the latest vouch for a submission has ended.
func (v *vouches) offered() <-chan struct{} {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.lastOffer == nil {
		return passed
	}
	return v.lastOffer.ended
}

// offering reports whether a vouch for a submission is on its way, so its model is admitted and on disk.
func (v *vouches) offering(signed *wire.Signed) bool {
	_, known := v.offers.Load(string(signed.Signature))
	return known
}

func (v *vouches) run(ctx context.Context) {
	for wait.On(ctx, v.wake) {
		_, lastCall := v.lastCall.Get()
		for more := true; more; {
			if !wait.Send(ctx, v.unordered, struct{}{}) {
				return
			}
			var t *batchHandle
			t, more = v.next()
			if t != nil {
				v.send(ctx, t)
			} else {
				<-v.unordered
			}
		}
		v.rest(ctx, lastCall)
	}
}

// rest lets items gather. A last call ends that, unless entries have been made rarer for what they cost.
func (v *vouches) rest(ctx context.Context, lastCall <-chan struct{}) {
	gap := max(vouchEvery, time.Duration(v.gap.Load()))
	if gap > vouchEvery {
		lastCall = nil
	}
	select {
	case <-time.After(gap):
	case <-lastCall:
	case <-ctx.Done():
	}
}

// SendVouches sends what has gathered while it can still reach the next block's proposer in time. It is for each of this member's precommits.
func (w *Worker) SendVouches() {
	call := func() { w.vouches.lastCall.Set(struct{}{}) }
	call()
	time.AfterFunc(proposerLag, call)
}

// next takes the oldest batch handle, if there is one, and reports whether there are more.
func (v *vouches) next() (t *batchHandle, more bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.queue) > 0 {
		t, v.queue = v.queue[0], v.queue[1:]
	}
	return t, len(v.queue) > 0
}

func (v *vouches) send(ctx context.Context, t *batchHandle) {
	vouch := t.vouch
	t.vouch = nil
	t.left()
	offers := vouch.Offers
	if len(offers) > 0 {
		v.date(vouch)
	}
	var p *submitter.Pending
	if proto.Size(vouch) > 0 {
		p = v.post(vouch)
	}
	go func() {
		if p != nil {
			ordered := steps.Time("order_vouch")
			v.seeThrough(ctx, vouch, p)
			ordered()
		}
		<-v.unordered
		wait.For(ctx, resendAfter)
		for _, offer := range offers {
			v.offers.Delete(string(offer.Submission.Signature))
		}
		close(t.ended)
	}()
}

// date gives a vouch its time, and takes out the offers for which that might falsely say that they are in time.
// A deadline can pass between an offer's check and its vouch, as while a large model is admitted.
func (v *vouches) date(vouch *wire.Vouch) {
	present := v.replica.Present()
	vouch.Offers = slices.DeleteFunc(slices.Clone(vouch.Offers), func(offer *wire.OfferRef) bool {
		held, _ := v.offers.Load(string(offer.Submission.Signature))
		deadlinesMs, _ := held.([]int64)
		return present.Doubts(deadlinesMs...)
	})
	if len(vouch.Offers) > 0 {
		vouch.ClockMs = present.AgreedMs
	}
}

func (v *vouches) post(vouch *wire.Vouch) *submitter.Pending {
	return v.submitter.Post(v.replica.VouchEntry(vouch))
}

// seeThrough waits until a vouch is ordered. If too much of it had gone stale, it sends the rest again at once, and
// alone: among newer items that rest could be refused time after time. Each try is far smaller than the last.
func (v *vouches) seeThrough(ctx context.Context, vouch *wire.Vouch, p *submitter.Pending) {
	for wire.ReasonOf(p.Wait(ctx)) == wire.Reason_REASON_QUOTA {
		rest, err := replica.Get(v.replica, func(view *ledger.View) (*wire.Vouch, error) { return view.Trim(v.replica.Self(), vouch) })
		if size := proto.Size(rest); err != nil || size == 0 || size == proto.Size(vouch) {
			return // the state shows what counted
		}
		vouch, p = rest, v.post(rest)
	}
}

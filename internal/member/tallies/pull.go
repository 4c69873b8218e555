package tallies

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A pull on one member's word must have had promisingRate bytes a second in the last promisingFor, for its team not to be asked for the model.
const promisingRate, promisingFor = 128 << 10, 3 * time.Second

// A pullKey has the pull's sponsor, since a liar can make one on its word wait for hours. That must keep no other from beginning.
type pullKey struct {
	model   string
	sponsor sponsor
}

// A pull fetches an offered model, admits it and vouches for it.
type pull struct {
	pullKey
	began    time.Time
	end      context.CancelFunc
	received atomic.Int64
	lags     atomic.Bool // see watch
	arrived  atomic.Bool // only its admission is left
}

// isPromising reports whether the model should come without its team's help.
func (p *pull) isPromising() bool {
	isComing := !p.lags.Load() && float64(p.received.Load()) > promisingRate*time.Since(p.began).Seconds()
	return p.sponsor == honestSponsor || p.arrived.Load() || isComing
}

// watch notes whether the bytes still come, until ctx ends. A quick start says nothing once the only holder has failed.
func (p *pull) watch(ctx context.Context) {
	for before := int64(0); wait.For(ctx, promisingFor); {
		now := p.received.Load()
		p.lags.Store(float64(now-before) < promisingRate*promisingFor.Seconds())
		before = now
	}
}

func (l *largeModels) pullsOf(model string) (pulls []*pull) {
	for key, p := range l.pulling.Range {
		if key.(pullKey).model == model {
			pulls = append(pulls, p.(*pull))
		}
	}
	return pulls
}

// pull works in the background. A failure is left for the next relay, or the next look at the ledger's offers.
func (w *Worker) pull(o *Offer) {
	key := pullKey{largeKey(o.Request), w.sponsorOf(o.Holders)}
	if slices.ContainsFunc(w.large.pullsOf(key.model), func(p *pull) bool { return p.arrived.Load() }) {
		return
	}
	ctx, cancel := context.WithCancel(w.life)
	p := &pull{pullKey: key, began: time.Now(), end: cancel}
	if _, begun := w.large.pulling.LoadOrStore(key, p); begun {
		cancel()
		return
	}
	owner := append(fair.Owner{fmt.Sprint(key.sponsor)}, ownerOf(o.Request)...)
	claim := w.large.pulls.Claim(owner, 1, cancel)
	go func() {
		defer w.large.pulling.Delete(key)
		defer cancel()
		if claim == nil {
			return
		}
		defer claim.Release()
		if w.checkDiskFor(o.Request, 2*int(o.Submission.ModelBytes)) != nil {
			return
		}
		go p.watch(ctx)
		var err error
		if counted := link.WithProgress(ctx, &p.received); o.Submission.IsLarge() {
			err = w.pullLarge(counted, p, o)
		} else {
			err = w.pullOrdinary(counted, p, o, owner)
		}
		if err != nil {
			w.Log.Debug("fetching an offered model", "team", o.Team.Card.Name, "error", err)
		}
	}()
}

func (w *Worker) pullLarge(ctx context.Context, p *pull, o *Offer) error {
	err := w.Blobs.Pull(ctx, blobs.ModelIn(o.Submission), ownerOf(o.Request), o.Holders, func(model *blobs.Scratch) error {
		p.arrived.Store(true)
		return w.admitScratch(ctx, o.Request, model)
	})
	if proof, admitted := w.large.admitted.Get(p.model); admitted && err == nil {
		w.vouches.addOffer(&wire.OfferRef{Submission: o.sent.Submission, Proof: proof}, deadlinesOf(o.Request))
	}
	return err
}

// pullOrdinary admits a model as if it had been relayed. One with a large circuit waits for its admission in memory, so that it holds up no other pull.
func (w *Worker) pullOrdinary(ctx context.Context, p *pull, o *Offer, owner fair.Owner) error {
	memory := w.large.fetched.Claim(owner, 0, p.end) // an empty claim is never refused
	defer memory.Release()
	var file []byte
	err := w.Blobs.Pull(ctx, blobs.ModelIn(o.Submission), ownerOf(o.Request), o.Holders, func(model *blobs.Scratch) (err error) {
		if ctx.Err() != nil || !memory.Grow(int(o.Submission.ModelBytes)) {
			return errNoRoomToFetch
		}
		p.arrived.Store(true)
		for _, other := range w.large.pullsOf(p.model) {
			if other != p {
				other.end()
			}
		}
		file, err = model.Read()
		if err != nil {
			return err
		}
		return w.vouchFetched(o.Request, o.sent.Submission, file)
	})
	if errors.Is(err, proving.ErrLarge) {
		return w.vouchFetchedInTurn(ctx, o.Request, o.sent.Submission, file)
	}
	return err
}

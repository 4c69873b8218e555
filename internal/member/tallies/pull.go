package tallies

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A pullKey has the pull's sponsor, since a liar can make one on its word wait for hours. That must keep no other from beginning.
type pullKey struct {
	model   string
	sponsor sponsor
}

// A pull fetches an offered model, admits it and vouches for it.
type pull struct {
	pullKey
	end     context.CancelFunc
	arrived atomic.Bool // only its admission is left
}

// isPromising reports whether the model should come without its team's help. Bytes that are still coming on one member's word
// promise nothing, since they may be junk.
func (p *pull) isPromising() bool { return p.sponsor == honestSponsor || p.arrived.Load() }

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
	p := &pull{pullKey: key, end: cancel}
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
		var err error
		if o.Submission.IsLarge() {
			err = w.pullLarge(ctx, p, o)
		} else {
			err = w.pullOrdinary(ctx, p, o, owner)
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

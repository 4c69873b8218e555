package tallies

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/heap"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A large model travels apart from its submission. The team uploads it to one member, which admits and stores it.
// The submission alone is then sent, and relayed, and each other member pulls the model at its own pace.
// A smaller one is admitted in memory, but from there on it goes the same way: see [wire.Submission.IsPulled].
//
// That can take longer than the ledger keeps an offer. So a member remembers what it has admitted, and
// vouches again whenever the team, which is still waiting, sends the submission again.

const (
	// admissionBytes is about what the admission of the costliest file takes.
	admissionBytes = 560 << 20
	// fetchedBytes bounds the offered models that are being fetched, or wait to be admitted.
	fetchedBytes = 128 << 20
	// maxPulls bounds the models that wait to be pulled, and rememberedLarge those that have been admitted.
	maxPulls, rememberedLarge = 256, 4096
)

type largeModels struct {
	uploads *uploads
	// This is shared by sponsor, then by challenge and then by team, so made-up teams take room only from their own challenge.
	pulls *fair.Pool
	// This is shared like pulls. It is for the models that are fetched into memory, whose submissions need not state a size.
	fetched *fair.Pool
	// This is by largeKey. To hold a model is not enough: its hash is public, and another team could name it.
	admitted *lru.Cache[string, *wire.ProofDue]
	pulling  sync.Map // by pullKey: each *pull
}

func newLargeModels() *largeModels {
	l := &largeModels{pulls: fair.NewPool(maxPulls), fetched: fair.Memory.Pool(fetchedBytes)}
	l.uploads = &uploads{disk: fair.NewPool(uploadBytes), byTicket: map[string]*Upload{}}
	l.admitted, _ = lru.New[string, *wire.ProofDue](rememberedLarge) // it refuses only a size below 1
	return l
}

// noteAdmitted remembers a model that is admitted and on the disk, and ends every pull of it.
func (l *largeModels) noteAdmitted(request *ledger.Request, proof *wire.ProofDue) {
	l.admitted.Add(largeKey(request), proof)
	for _, p := range l.pullsOf(largeKey(request)) {
		p.end()
	}
}

// largeKey includes the size, which hospitals rely on and a submission's id leaves out.
func largeKey(r *ledger.Request) string { return fmt.Sprint(r.ID, r.Submission.ModelBytes) }

func ownerOf(r *ledger.Request) fair.Owner {
	return fair.Owner{r.Submission.Challenge, r.Team.Card.Name}
}

// checkLargeSize refuses a large model by the size that its submission states, before any of it is read.
func checkLargeSize(r *ledger.Request) error {
	if size, limit := r.Submission.ModelBytes, r.Challenge.Spec.MaxModelBytes; size > limit {
		return wire.Refuse(wire.Reason_REASON_BAD_MODEL, "the model is too large: it has %d bytes and the limit is %d; use fewer or smaller trees or layers", size, limit)
	}
	return nil
}

// admitScratch admits a large model in its turn, stores it, and remembers that.
func (w *Worker) admitScratch(ctx context.Context, request *ledger.Request, model *blobs.Scratch) error {
	if err := w.makeRoom(request, int(request.Submission.ModelBytes)); err != nil {
		return err
	}
	var proof *wire.ProofDue
	err := w.inference.inLargeTurn(ctx, request.Submission.Challenge, request.Team.Card.Name, func() error {
		return heap.Within(admissionBytes, func() error {
			return model.Lend(func(file []byte) (err error) {
				proof, err = w.admitNamed(admission.Admit, request, file)
				return err
			})
		})
	})
	if err == nil {
		err = w.keepForItsDay(request)
	}
	if err == nil {
		err = w.Blobs.PutScratch(model)
	}
	if err == nil {
		w.large.noteAdmitted(request, proof)
	}
	return err
}

// keepForItsDay charges a large model to its team, and keeps it from being discarded before its submission's day is past.
func (w *Worker) keepForItsDay(request *ledger.Request) error {
	if err := w.chargeModel(w.life, request, int(request.Submission.ModelBytes)); err != nil {
		return err
	}
	return w.Blobs.PutDay(request.Submission)
}

// acceptApart vouches for a submission whose large model this member has admitted. If it has not, it
// asks a team to upload the model, or begins to pull one that a peer holds.
func (w *Worker) acceptApart(o *Offer) error {
	if o.Saved {
		return nil // the repair loop fetches its model
	}
	key := largeKey(o.Request)
	proof, admitted := w.large.admitted.Get(key)
	if admitted {
		if err := w.keepForItsDay(o.Request); err != nil {
			return err
		}
	}
	switch {
	case admitted && w.Blobs.Holds(blobs.ModelIn(o.Submission)):
		if !o.relayed {
			w.Peers.Relay(w.life, o.sent)
		}
		w.vouches.addOffer(&wire.OfferRef{Submission: o.sent.Submission, Proof: proof}, deadlinesOf(o.Request))
		return nil
	case o.relayed:
		w.pull(o)
		return nil
	case slices.ContainsFunc(w.large.pullsOf(key), (*pull).isPromising):
		return link.Busy("this member is still fetching the model", 2*time.Second)
	}
	return connect.NewError(link.CodeUploadFirst, errors.New("this member lacks the model; send that with PutPart, and submit again with its ticket"))
}

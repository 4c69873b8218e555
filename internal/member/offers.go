package member

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// midnightSlack is how far from this member's clock a submission's day may begin or end.
const midnightSlack = 10 * time.Second

// checkOffer refuses a submission that this member would not vouch for, whatever its model.
func (m *member) checkOffer(signed *wire.Signed) (*ledger.Request, error) {
	request, err := read(m.replica, func(v *ledger.View) (*ledger.Request, error) { return v.CheckSubmission(signed) })
	if err != nil || request.Saved {
		return request, err
	}
	// A quiet ledger's time is that of its last block, so only a clock knows what day it is.
	now, day := time.Now(), request.Submission.Day
	if day < ledger.Day(now.Add(-midnightSlack).UnixMilli()) || day > ledger.Day(now.Add(midnightSlack).UnixMilli()) {
		return nil, ledger.WrongDay(ledger.Day(now.UnixMilli()))
	}
	return request, nil
}

// admit refuses a file that is not the submitted model, or may not run (rule 7). Otherwise it returns
// the proof of inference that reports on the model must carry, or nil.
func admit(request *ledger.Request, file []byte) (*wire.ProofDue, error) {
	defer steps.Time("admit")()
	size := int(request.Submission.ModelBytes)
	if !bytes.Equal(wire.Hash(file), request.Submission.Model) || size != 0 && size != len(file) {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "the file is not the model that the submission names")
	}
	admission, err := proving.Admit(request.Challenge.Spec, file)
	if err != nil {
		return nil, wire.Refuse(wire.Reason_REASON_BAD_MODEL, "%v", err)
	}
	return admission.Due(), nil
}

// makeRoom bounds the models that a team can leave on this member's disk. Quota does not:
// a model is stored before the ledger decides, and many can race for the last place.
func (m *member) makeRoom(request *ledger.Request) error {
	if held, _ := m.models.List(blobs.Hash(request.Submission.Model)); len(held) > 0 {
		return nil
	}
	return take(m.limits.models, request.Team.Card.Key, 1, "this team has sent too many models")
}

// vouchOffer syncs an admitted model to disk, and only then vouches for it (rule 3).
func (m *member) vouchOffer(ref *wire.OfferRef, request *ledger.Request, file []byte) error {
	if err := m.keepOffered(request.Submission, file); err != nil {
		return err
	}
	m.vouches.addOffer(ref)
	return nil
}

// chaseOffer vouches for an offer on the ledger whose model never came here.
func (m *member) chaseOffer(ctx context.Context, offer *wire.Offer) error {
	request, err := m.checkOffer(offer.Submission)
	if err != nil || request.Saved || m.vouches.offering(offer.Submission) {
		return err
	}
	file, err := m.findModel(ctx, request.Submission.Model, offer.Vouchers)
	if err != nil {
		return err
	}
	proof, err := admit(request, file)
	if err != nil {
		return err
	}
	return m.vouchOffer(&wire.OfferRef{Submission: offer.Submission, Proof: proof}, request, file)
}

// findModel returns a model from this member's disk, or else from a peer.
func (m *member) findModel(ctx context.Context, hash []byte, holders []uint32) ([]byte, error) {
	file, err := m.models.Get(blobs.Hash(hash), blobs.Hash(hash))
	if errors.Is(err, blobs.ErrMissing) {
		return m.mesh.FetchModel(ctx, hash, holders)
	}
	return file, err
}

// savedModel returns the model of a tally, and leaves it on this member's disk.
func (m *member) savedModel(ctx context.Context, t *wire.Tally) ([]byte, error) {
	submission, err := ledger.SubmissionOf(t)
	if err != nil {
		return nil, err
	}
	hash := blobs.Hash(submission.Model)
	file, err := m.models.Get(hash, hash)
	if !errors.Is(err, blobs.ErrMissing) {
		return file, err
	}
	if file, err = m.mesh.FetchModel(ctx, hash[:], nil); err != nil {
		return nil, err
	}
	return file, m.put(m.models, hash[:], file)
}

package hospital

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/link"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// certify delivers a report, and posts the signatures of the first quorum to hold it.
func (j *job) certify(ctx context.Context, body []byte) error {
	endorsements, err := j.courier.deliver(ctx, body)
	if err != nil {
		return err
	}
	// A member signs nothing for a report that is no longer needed. If it is, it will be sent again.
	if slices.ContainsFunc(endorsements, func(e *wire.Endorsement) bool { return len(e.GetSignature()) == 0 }) {
		return nil
	}
	slices.SortFunc(endorsements, func(a, b *wire.Endorsement) int { return cmp.Compare(a.Member, b.Member) })
	c := &wire.Certified{
		Report:       &wire.ReportRef{Tally: j.form.Tally.Number, Seat: j.form.Enrolment.Seat, Hash: wire.Hash(body)},
		Endorsements: endorsements,
	}
	if !ledger.SignedByQuorum(j.trust.ID, j.client.Trust().Latest(), c) {
		return errors.New("a member's signature on the report is wrong")
	}
	go j.post(j.key.SignEntry(j.trust.ID, &wire.Entry{Step: &wire.Entry_Certified{Certified: c}}))
	return nil
}

// post goes through one member, and turns to the next only if that fails. The client's hedging would
// put a certificate on a busy ledger several times. It outlives the job, which ends at the same block.
func (j *job) post(entry *wire.Signed) {
	for i := range uint64(3) {
		ctx, cancel := context.WithTimeout(j.courier.life, callTimeout)
		_, err := j.members[(j.form.Tally.Number+i)%uint64(len(j.members))].public.Post(ctx, entry)
		if cancel(); err == nil || link.Refusal(err) != nil {
			return
		}
	}
}

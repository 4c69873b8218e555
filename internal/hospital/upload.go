package hospital

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// uploadTimeout leaves members time to check the feature commitments of many hospitals that enrol at once.
const uploadTimeout = 2 * time.Minute

// addColumns completes an enrolment in a challenge that proves inference. Feature commitments that the ledger
// has already are kept, since the same records and identity key open them under any collective key.
func (r *registrar) addColumns(ctx context.Context, st *standing, enrol *wire.Enrol) error {
	if st.set.matches(st.enrolment) {
		enrol.Columns = st.enrolment.Columns
		return nil
	}
	blob, err := st.set.integers.Columns(ctx, r.cores)
	if err != nil {
		return err
	}
	enrol.Columns, enrol.LastDay = wire.Hash(blob), ledger.Day(time.Now().UnixMilli())+1
	enrol.Holders, err = r.upload(ctx, &wire.UploadRequest{Challenge: st.challenge, Commitment: enrol.Commitment, Records: enrol.Records, LastDay: enrol.LastDay, Columns: blob})
	return err
}

// upload sends feature commitments to every member, and returns the first quorum of endorsements.
// A member that is left behind fetches them once it sees the enrolment.
func (s *site) upload(ctx context.Context, request *wire.UploadRequest) ([]*wire.Endorsement, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	roster := s.client.Trust().Latest()
	digest := ledger.HolderDigest(s.trust.ID, request.Challenge,
		&wire.Enrolment{Key: s.key.Public(), Commitment: request.Commitment, Records: request.Records, Columns: wire.Hash(request.Columns)}, request.LastDay)
	holders, err := link.Gather(ctx, s.members, identity.Quorum(len(s.members)), nil, func(ctx context.Context, m *member) (*wire.Endorsement, error) {
		card := m.card()
		e, err := m.hospital.Upload(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("%s: %v", card.Name, err) // not wrapped: one member's word is no verdict
		}
		holder := identity.MemberByKey(roster, card.Key)
		if holder == nil || holder.Id != e.Member || !ed25519.Verify(card.Key, digest, e.Signature) {
			return nil, fmt.Errorf("%s: its endorsement is false", card.Name)
		}
		return e, nil
	})
	if err != nil {
		return nil, fmt.Errorf("too few members took the commitments to the records; try again: %w", err)
	}
	slices.SortFunc(holders, func(a, b *wire.Endorsement) int { return cmp.Compare(a.Member, b.Member) })
	return holders, nil
}

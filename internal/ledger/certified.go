package ledger

import (
	"runtime"
	"slices"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// HeldDigest returns what a member signs once it has checked and synced a report.
func HeldDigest(consortium []byte, ref *wire.ReportRef) []byte {
	return wire.Digest("held", consortium, wire.Encode(ref))
}

// opened is an entry whose signatures have been checked.
type opened struct {
	entry  *wire.Entry
	author []byte
	err    error
}

// openAll checks a block's signatures on every core. The roster changes only after the last entry.
func (s *step) openAll(entries [][]byte) []opened {
	all := make([]opened, len(entries))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, data := range entries {
		group.Go(func() error {
			all[i] = s.openEntry(data)
			return nil
		})
	}
	_ = group.Wait()
	return all
}

func (s *step) openEntry(data []byte) (o opened) {
	if len(data) > MaxEntryBytes {
		o.err = wire.Refuse(wire.Reason_REASON_MALFORMED, "an entry may have %d bytes, and this one has %d", MaxEntryBytes, len(data))
		return o
	}
	o.entry, o.author, o.err = identity.Parse[wire.Entry](s.at.Consortium, data)
	if c := o.entry.GetCertified(); c != nil && !SignedByQuorum(s.at.Consortium, s.roster, c) {
		o.err = wire.Refuse(wire.Reason_REASON_BAD_SIGNATURE, "this certificate is not signed by a quorum of the members")
	}
	return o
}

// SignedByQuorum checks a certificate's signatures in one batch, by rules on which a batch and
// single checks always agree (ZIP 215).
func SignedByQuorum(consortium []byte, roster *wire.Roster, c *wire.Certified) bool {
	if c.Report == nil || len(c.Endorsements) != identity.Quorum(len(roster.Members)) {
		return false
	}
	digest, batch := HeldDigest(consortium, c.Report), ed25519.NewBatchVerifier()
	for i, e := range c.Endorsements {
		member := identity.MemberByID(roster, e.Member)
		if member == nil || i > 0 && e.Member <= c.Endorsements[i-1].Member || batch.Add(ed25519.PubKey(member.Card.Key), digest, e.Signature) != nil {
			return false
		}
	}
	ok, _ := batch.Verify()
	return ok
}

// certify counts a report that a quorum has signed for. The first from a seat counts (rule 3).
func (s *step) certify(_ *wire.Hospital, c *wire.Certified) error {
	t, hospital, duty := s.locate(c.Report)
	if t == nil || t.Seal != nil {
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "tally %d is not collecting this report", c.Report.Tally)
	}
	progress := progresses.edit(s.View, numberID(t.Number))
	if Counted(progress, c.Report.Seat) != nil {
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "a report from this seat counts already")
	}
	candidate := &wire.Candidate{Seat: c.Report.Seat, Hash: c.Report.Hash, Counted: true}
	for _, e := range c.Endorsements {
		candidate.Vouchers = append(candidate.Vouchers, e.Member)
	}
	_, to := seatRange(progress, candidate.Seat)
	progress.Candidates = slices.Insert(progress.Candidates, to, candidate)
	s.stirredTallies[t.Number] = true
	s.delivered(hospital, duty, t)
	return nil
}

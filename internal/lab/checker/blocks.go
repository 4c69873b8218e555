package checker

import (
	"bytes"
	"encoding/hex"
	"math/big"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// voices is a set of members.
type voices struct{ set big.Int }

func (v *voices) add(member int) { v.set.SetBit(&v.set, member, 1) }

func (v *voices) has(m *wire.Member) bool { return v.set.Bit(int(m.Id)) == 1 }

func (v *voices) count() (n int) {
	for _, word := range v.set.Bits() {
		n += bits.OnesCount(uint(word))
	}
	return n
}

// backing is who had vouched for each step of a tally by the block in which it was taken.
type backing struct {
	saved, decrypted voices
	reports          []voices // in the cohort's order
}

// checkVouchers counts the vouches in the blocks again, by the durability rule.
func (q *inquiry) checkVouchers() {
	backings := make([]backing, len(q.Ledger.Tallies))
	for i, t := range q.Ledger.Tallies {
		backings[i].reports = make([]voices, len(t.Seal.GetCohort()))
	}
	everyone := everyoneOn(q.byEpoch)
	for _, b := range q.Ledger.Blocks {
		for _, data := range b.Entries {
			signed, entry := new(wire.Signed), new(wire.Entry)
			if proto.Unmarshal(data, signed) != nil {
				continue
			}
			member := everyone.byKey(signed.Author)
			if member != nil && open(q.Consortium, signed, entry) && entry.GetVouch() != nil {
				q.countVouch(backings, b.Height, member, entry.GetVouch())
			}
		}
	}
	for i, t := range q.Ledger.Tallies {
		saved, sealed, published := t.Saved.GetHeight(), t.Seal.GetAt().GetHeight(), t.Result.GetAt().GetHeight()
		if v := &backings[i].saved; !q.isQuorum(v, saved, saved) && !isRound(t) && !isRescore(t) {
			q.broken(SavedByQuorum, "tally %d was saved on the word of %d members, who are no quorum", t.Number, v.count())
		}
		for j := range backings[i].reports {
			if v := &backings[i].reports[j]; !q.isQuorum(v, saved, sealed) {
				q.broken(ValidProofs, "tally %d sums a report of seat %d that only %d members had checked", t.Number, t.Seal.Cohort[j], v.count())
			}
		}
		if v := &backings[i].decrypted; t.Result != nil && !q.isQuorum(v, published, published) {
			q.broken(WaitsWhileDown, "tally %d was published when only %d members had decrypted it to those counts", t.Number, v.count())
		}
	}
}

func (q *inquiry) countVouch(backings []backing, height uint64, author *wire.Member, v *wire.Vouch) {
	member, name := int(author.Id), author.Card.Name
	tally := func(number uint64) *wire.Tally {
		if number == 0 || number > uint64(len(backings)) {
			return new(wire.Tally)
		}
		return q.Ledger.Tallies[number-1]
	}
	for _, ref := range v.Offers {
		offer, submission := ref.Submission, new(wire.Submission)
		if offer == nil || proto.Unmarshal(offer.Payload, submission) != nil {
			continue
		}
		t := q.tallies[hex.EncodeToString(submissionID(q.Consortium, offer.Author, submission))]
		if t != nil && height <= t.Saved.GetHeight() && proto.Equal(offer, t.Submission) && proto.Equal(ref.Proof, t.Proof) {
			backings[t.Number-1].saved.add(member)
		}
	}
	for _, r := range v.Reports {
		seal := tally(r.Tally).Seal
		if i, in := slices.BinarySearch(seal.GetCohort(), r.Seat); in && height <= seal.At.GetHeight() && bytes.Equal(r.Hash, seal.Reports[i]) {
			backings[r.Tally-1].reports[i].add(member)
		}
	}
	shared := slices.Clone(v.Shared)
	for _, o := range v.Decryptions {
		shared = append(shared, o.Tally)
		if result := tally(o.Tally).Result; result != nil && height <= result.At.GetHeight() && slices.Equal(o.Counts, result.Counts) {
			backings[o.Tally-1].decrypted.add(member)
		}
	}
	for _, number := range shared {
		if seal := tally(number).Seal; (seal == nil || height <= seal.At.GetHeight()) && !q.Schedule.lied(name, q.Start, q.End) {
			q.broken(NoEarlyShare, "%s says at height %d that it has shared tally %d, which was not sealed", name, height, number)
		}
	}
}

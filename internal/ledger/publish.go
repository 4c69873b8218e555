package ledger

import (
	"bytes"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// opening returns a tally that is sealed and not published, or nil.
func (s *step) opening(number uint64) *wire.Tally {
	if t := tallies.get(s.View, numberID(number)); t.GetSeal() != nil && t.Result == nil {
		return t
	}
	return nil
}

func (s *step) noteShare(member uint32, number uint64) bool {
	return s.opening(number) != nil && add(&progresses.edit(s.View, numberID(number)).Shared, member)
}

// HasClaimed reports whether a member's opening of a tally has been counted.
func HasClaimed(progress *wire.Progress, member uint32) bool {
	return slices.ContainsFunc(progress.Claims, func(c *wire.Claim) bool { return slices.Contains(c.Members, member) })
}

// vouchDecryption counts a member's word on a tally's plaintext. Any t good shares give the same one,
// so honest members agree whichever shares reached them first.
func (s *step) vouchDecryption(member uint32, opening *wire.Decryption) bool {
	t := s.opening(opening.Tally)
	if t == nil || len(opening.ShareSet) != wire.HashSize || len(opening.Counts) != s.opened(t) {
		return false
	}
	if hasCoin := len(opening.Coin) > 0; hasCoin != (t.NoiseWidth != 0) || hasCoin && len(opening.Coin) != tally.CoinSize {
		return false
	}
	progress := progresses.edit(s.View, numberID(t.Number))
	sharings := keys.must(s.View, numberID(s.keyEpochOf(t))).Sharings
	if HasClaimed(progress, member) || opening.Sharing != sharings[len(sharings)-1] {
		return false
	}
	i := slices.IndexFunc(progress.Claims, func(c *wire.Claim) bool {
		return slices.Equal(c.Counts, opening.Counts) && bytes.Equal(c.Coin, opening.Coin)
	})
	if i < 0 {
		i = len(progress.Claims)
		progress.Claims = append(progress.Claims, &wire.Claim{Counts: opening.Counts, Coin: opening.Coin})
	}
	claim := progress.Claims[i]
	claim.Members = append(claim.Members, member)
	if !slices.ContainsFunc(claim.ShareSets, func(hash []byte) bool { return string(hash) == string(opening.ShareSet) }) {
		claim.ShareSets = append(claim.ShareSets, opening.ShareSet)
	}
	if len(claim.Members) >= s.quorum {
		t.Result = &wire.Result{At: s.now(), Counts: claim.Counts, ShareSets: claim.ShareSets, Sharing: opening.Sharing, Coin: claim.Coin}
		s.endProgress(t.Number, progress)
		remove(&s.agenda.Decrypting, t.Number)
		if job := s.jobOf(t); job != nil {
			s.finishRound(job, t)
		} else {
			s.addRow(t)
		}
	}
	return true
}

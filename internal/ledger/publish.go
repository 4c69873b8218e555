package ledger

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// decrypting returns a tally that is sealed and not published, or nil.
func (s *step) decrypting(number uint64) *wire.Tally {
	if t := state.Tallies.Get(s.View, state.NumberID(number)); t.GetSeal() != nil && t.Result == nil {
		return t
	}
	return nil
}

func (s *step) noteShare(member uint32, number uint64) bool {
	return s.decrypting(number) != nil && add(&state.Progresses.Edit(s.View, state.NumberID(number)).Shared, member)
}

// HasClaimed reports whether a member's decryption of a tally has been counted.
func HasClaimed(progress *wire.Progress, member uint32) bool {
	return slices.ContainsFunc(progress.Claims, func(c *wire.Claim) bool { return slices.Contains(c.Members, member) })
}

// vouchDecryption counts a member's word on a tally's plaintext. Any t good shares give the same one,
// so honest members agree whichever shares reached them first.
func (s *step) vouchDecryption(member uint32, decryption *wire.Decryption) bool {
	t := s.decrypting(decryption.Tally)
	if t == nil || len(decryption.ShareSet) != wire.HashSize || len(decryption.Counts) != s.Decrypted(t) || !form.FitsCarried(t, decryption.Carried) {
		return false
	}
	if hasCoin := len(decryption.Coin) > 0; hasCoin != (t.NoiseWidth != 0) || (hasCoin && len(decryption.Coin) != tally.CoinSize) {
		return false
	}
	progress := state.Progresses.Edit(s.View, state.NumberID(t.Number))
	sharings := state.Keys.Must(s.View, state.NumberID(s.KeyEpochOf(t))).Sharings
	if HasClaimed(progress, member) || decryption.Sharing != sharings[len(sharings)-1] {
		return false
	}
	i := slices.IndexFunc(progress.Claims, func(c *wire.Claim) bool {
		return slices.Equal(c.Counts, decryption.Counts) && bytes.Equal(c.Coin, decryption.Coin) && proto.Equal(c.Carried, decryption.Carried)
	})
	if i < 0 {
		i = len(progress.Claims)
		progress.Claims = append(progress.Claims, &wire.Claim{Counts: decryption.Counts, Coin: decryption.Coin, Carried: decryption.Carried})
	}
	claim := progress.Claims[i]
	claim.Members, claim.Merits = append(claim.Members, member), append(claim.Merits, decryption.Merit)
	if !slices.ContainsFunc(claim.ShareSets, func(hash []byte) bool { return string(hash) == string(decryption.ShareSet) }) {
		claim.ShareSets = append(claim.ShareSets, decryption.ShareSet)
	}
	if len(claim.Members) >= s.quorum {
		t.Result = &wire.Result{At: s.now(), Counts: claim.Counts, ShareSets: claim.ShareSets, Sharing: decryption.Sharing, Coin: claim.Coin, Carried: claim.Carried}
		if s.takesMerit(t) {
			s.noteScore(t, progress, median(claim.Merits))
		}
		s.endProgress(t.Number, progress)
		remove(&s.agenda.Decrypting, t.Number)
		if job := s.JobOf(t); job != nil {
			s.finishRound(job, t)
		} else if t.Step == nil {
			s.addRow(t)
		}
		if t.Carries || t.Step != nil {
			s.goOnCentred(t)
		}
	}
	return true
}

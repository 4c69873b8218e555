package form

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// DrawNoise returns a hospital's noise for a tally, given the true counts that it is for. The last of those are sums, if any widths are given for such.
//
// It follows from the identity key, the tally, the width and those counts. So a hospital that restarts, or comes back on an
// old disk or none, reports the same noise again, and never the same noise over different counts.
func DrawNoise(hospital *identity.Key, consortium, tallyID []byte, width privacy.Width, noised []uint64, ofSums ...privacy.Width) []uint64 {
	return width.Draw(hospital.Derive("score noise", consortium, tallyID, binary.BigEndian.AppendUint32(nil, uint32(width)), training.Bytes(noised)), len(noised), ofSums...)
}

// Noise returns what ends a hospital's report on a submission: any spare noise and then that of its counts, or nil if the tally has none.
// A round of training gets its noise from [training.Plan.Counts].
func (f *Form) Noise(hospital *identity.Key, counts []uint64) []uint64 {
	if f.Tally.NoiseWidth == 0 || f.Job != nil {
		return nil
	}
	if f.Tally.Step != nil {
		return DrawNoise(hospital, f.Consortium, f.Tally.Id, WidthOf(f.Spec, f.Tally), counts[len(counts)-RoundOf(f.Spec, f.Tally).Totals():])
	}
	layout, width := ShapeOf(f.Spec, f.Tally), WidthOf(f.Spec, f.Tally)
	own := layout.SumWidths(width)
	if layout.IsPair() {
		own = layout.NoiseWidths(width)
	}
	noise := DrawNoise(hospital, f.Consortium, f.Tally.Id, width, layout.Remaining(counts), own...)
	if f.Tally.Carries {
		loss, _ := lossOf(f.Spec, f.Tally)
		return append(DrawNoise(hospital, f.Consortium, wire.Digest("spare", f.Tally.Id), SpareWidth(f.Spec, f.Tally), layout.Remaining(counts)[loss:][:1]), noise...)
	}
	return noise
}

// CheckWidth refuses a score's tally that lacks the noise which its challenge calls for, or has noise which that does not.
func CheckWidth(spec *wire.ChallengeSpec, width uint32) error {
	if noisy := spec.Noise != nil; noisy && width < leastWidth(spec) || !noisy && width != 0 {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "a tally has noise exactly if its challenge does, and then a width of at least %d", leastWidth(spec))
	}
	return nil
}

// NoiseToss names the coin that decides how a sealed tally's noise is added. Members give their shares of it only once
// their own ledger shows the seal, so no hospital can foresee it while it can still choose its noise, or withhold its report.
// Resharing keeps the key, so new members get the same coin.
func NoiseToss(consortium []byte, key *tally.Key, t *wire.Tally) *coin.Toss {
	return coin.New(key, "noise", SumContext(consortium, t))
}

// CheckCoin checks the proof of the coin that a published tally names. Without noise there is neither.
func CheckCoin(consortium []byte, key *tally.Key, t *wire.Tally, proof []byte) error {
	if t.NoiseWidth == 0 {
		if len(proof)+len(t.Result.Coin) > 0 {
			return errors.New("a tally without noise has no coin")
		}
		return nil
	}
	values, errs := coin.Verify([]coin.Claim{{Toss: NoiseToss(consortium, key, t), Proof: proof}})
	if errs[0] != nil {
		return fmt.Errorf("the noise's coin: %w", errs[0])
	}
	if !bytes.Equal(values[0][:], t.Result.Coin) {
		return errors.New("the ledger names another coin for the noise than the one that the members tossed")
	}
	return nil
}

// SignedCounts returns the counts of a score with noise: each plaintext, less the mean of the cohort's noise and the offsets of any adjustments.
// It is nil if the row does not fit the layout.
func SignedCounts(layout counts.Layout, row *wire.Row) []int64 {
	widths := layout.NoiseWidths(layout.Width(row.NoiseWidth))
	if len(widths) != len(row.Counts) {
		return nil
	}
	signed, offsets := make([]int64, len(row.Counts)), layout.Offsets()
	for i, count := range row.Counts {
		signed[i] = widths[i].Signed(count, len(row.Cohort)) - int64(offsets[i])*int64(len(row.Cohort))
	}
	return signed
}

// SumAsSigned returns the sum that a share is judged against when its signer is accused, given the sum of the sealed
// reports. It has the noise added with the coin that the signer names, so judging needs no toss: a share
// that fails for its own coin is false whatever the true one is. The result must never be shared.
func SumAsSigned(reports *tally.Sum, signed *wire.Signed) (*tally.Sum, error) {
	share, err := wire.Decode[wire.Share](signed.GetPayload())
	if err != nil {
		return nil, err
	}
	sum, err := reports.WithNoise(share.Coin)
	if err != nil {
		return nil, err
	}
	return sum.Unshareable(), nil
}

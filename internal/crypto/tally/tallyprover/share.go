package tallyprover

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// Share returns the member's decryption share of sum, with its proof. The same
// sum always gives the same bytes, across restarts too.
func Share(s *tally.KeyShare, sum *tally.Sum) ([]byte, error) {
	a, err := sum.ToShare(s)
	if err != nil {
		return nil, err
	}
	d := group.ScalarMultAll(s.Secret(), a)
	return proveShare(s.Member(), s.Secret(), sum, a, group.AppendPoints(make([]byte, 0, tally.ShareSize(len(d))), d)), nil
}

// proveShare appends the proof to the encodings of the D_j.
func proveShare(member uint32, secret *group.Scalar, sum *tally.Sum, halves []group.Point, d []byte) []byte {
	t, e := sum.StartProof(member, d)
	k := nonce(member, secret, sum, d)
	a := new(group.Point).VarTimeMultiScalarMult(e, halves)
	commitments := group.AppendPoints(nil, []group.Point{*new(group.Point).ScalarBaseMult(k), *a.ScalarMult(k, a)})
	z := k.MultiplyAdd(tally.FinishProof(t, commitments), secret, k)
	return append(append(d, commitments...), z.Bytes()...)
}

// nonce hashes the secret with all that the challenge depends on, as Ed25519
// does, so that no nonce can meet two challenges.
func nonce(member uint32, secret *group.Scalar, sum *tally.Sum, d []byte) *group.Scalar {
	t, digest := transcript.New("share-nonce"), sum.Digest()
	t.Append("secret", secret.Bytes())
	t.Append("sum", digest[:])
	t.AppendUint64("member", uint64(member))
	t.Append("D", d)
	return t.Challenge("k")
}

// Package coin is a threshold coin: a random value that nobody can foresee or
// influence until t members have helped to toss it, and that anyone can check
// afterwards. It is the coin of Cachin, Kursawe and Shoup ("Random oracles in
// Constantinople", 2000), on the key that members already share for decryption.
// It has no disk, network or clock.
//
//  1. Everyone names the same toss with [New], which hashes its purpose and
//     context to a point P.
//  2. Each member publishes coinprover.Share: its key share times P, with a proof.
//  3. Whoever collects the shares checks them with [Toss.CheckShares], which
//     names any member that lied, and joins t of them with [Toss.Combine].
//  4. Anyone checks the resulting proofs, many at once, with [Verify].
//
// A toss has one value, whichever members take part, and resharing the key does
// not change it. When a member may give its share is for the caller to decide:
// the value is known to anyone who has t shares.
//
// docs/reference/protocol/keys.md gives every encoding and equation.
package coin

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// A Value is the outcome of a toss. Draw from it with a transcript.
type Value [32]byte

// A Toss is one coin, under one sharing of a key. It is safe for concurrent use.
type Toss struct {
	key   *tally.Key
	name  []byte      // a digest of the collective key, the purpose and the context
	point group.Point // P
	need  int         // how many shares a proof holds
	good  *goodPieces
}

// New names a toss. Each use of the coin has a purpose of its own, and the
// context tells its tosses apart.
//
// P is always hashed from these, and no function takes a point from its caller.
// A member that multiplied its key share into the first half of a ciphertext
// would be decrypting it.
func New(key *tally.Key, purpose string, context ...[]byte) *Toss {
	collective := key.Collective()
	t := transcript.New("coin")
	t.Append("key", collective[:])
	t.Append("purpose", []byte(purpose))
	for _, part := range context {
		t.Append("context", part)
	}
	name := t.Bytes("name", 32)
	return &Toss{key: key, name: name, point: *group.HashToPoint("coin", name), need: key.Threshold(), good: new(goodPieces)}
}

// Key returns the sharing under which the coin is tossed.
func (t *Toss) Key() *tally.Key { return t.key }

// Point returns a copy of P.
func (t *Toss) Point() *group.Point { return new(t.point) }

// Needing returns the same toss, with proofs that hold n shares if that is more than t.
// The value is the same, and a proof then also shows that n members took part.
func (t *Toss) Needing(n int) *Toss {
	stricter := *t
	stricter.need = max(n, t.key.Threshold())
	return &stricter
}

// ValueOf hashes the encoding of V, the secret key times P. Nothing else of the
// shares may go in, or whoever collects them could choose among many values.
func (t *Toss) ValueOf(v []byte) Value {
	h := transcript.New("coin-value")
	h.Append("name", t.name)
	h.Append("V", v)
	return Value(h.Bytes("value", len(Value{})))
}

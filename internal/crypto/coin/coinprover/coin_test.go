package coinprover

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// deal shares a secret among n members.
func deal(secret *group.Scalar, epoch uint64, threshold, n int) (holders []*tally.KeyShare) {
	f := shamir.NewPolynomial(secret, threshold)
	var members []uint32
	for id := range uint32(n) {
		members = append(members, id)
	}
	key := must(tally.NewKey(epoch, members, f.Commit()))
	for _, id := range members {
		holders = append(holders, must(tally.NewKeyShare(key, id, f.Share(id))))
	}
	return holders
}

func sharesOf(t *coin.Toss, holders []*tally.KeyShare) (sent []tally.SentShare) {
	for _, h := range holders {
		sent = append(sent, tally.SentShare{Member: h.Member(), Bytes: must(Share(t, h))})
	}
	return sent
}

func toss(t *coin.Toss, holders []*tally.KeyShare) (coin.Value, []byte) {
	shares, _ := t.CheckShares(sharesOf(t, holders))
	value, proof, err := t.Combine(shares)
	return value, must(proof, err)
}

func TestATossHasOneValue(t *testing.T) {
	secret := group.RandomScalar()
	holders, reshared := deal(secret, 1, 9, 12), deal(secret, 2, 5, 7)
	own := coin.New(holders[0].Key(), "test", []byte("a"))
	want := own.ValueOf(new(group.Point).ScalarMult(secret, own.Point()).Bytes())
	for name, holders := range map[string][]*tally.KeyShare{"the first nine": holders[:9], "the last nine": holders[3:], "after resharing": reshared} {
		own := coin.New(holders[0].Key(), "test", []byte("a"))
		got, proof := toss(own, holders)
		values, errs := coin.Verify([]coin.Claim{{Toss: own, Proof: proof}})
		if got != want || values[0] != want || errs[0] != nil {
			t.Errorf("%s: combined %x, verified %x (%v), want %x", name, got, values[0], errs[0], want)
		}
	}
}

func TestAProofCanNeedMoreThanTShares(t *testing.T) {
	holders := deal(group.RandomScalar(), 1, 7, 12)
	own := coin.New(holders[0].Key(), "test")
	want, ofSeven := toss(own, holders)
	_, ofNine := toss(own.Needing(9), holders)
	values, errs := coin.Verify([]coin.Claim{{Toss: own.Needing(9), Proof: ofNine}, {Toss: own.Needing(9), Proof: ofSeven}})
	if values[0] != want || errs[0] != nil || errs[1] == nil {
		t.Errorf("got %x, want %x; the verdicts are %v", values[0], want, errs)
	}
}

func TestEveryPartOfTheNameCounts(t *testing.T) {
	key, other := deal(group.RandomScalar(), 1, 2, 3)[0].Key(), deal(group.RandomScalar(), 1, 2, 3)[0].Key()
	seen := map[string]bool{}
	for i, own := range []*coin.Toss{
		coin.New(key, "a"), coin.New(other, "a"), coin.New(key, "b"), coin.New(key, "a", nil), coin.New(key, "ab"), coin.New(key, "a", []byte("b")),
		coin.New(key, "a", []byte("bc")), coin.New(key, "a", []byte("b"), []byte("c")),
	} {
		if seen[string(own.Point().Bytes())] {
			t.Errorf("toss %d has the point of an earlier one", i)
		}
		seen[string(own.Point().Bytes())] = true
	}
}

func TestLiarsAreNamedAndDelayNothing(t *testing.T) {
	holders := deal(group.RandomScalar(), 1, 9, 12)
	own := coin.New(holders[0].Key(), "test")
	want, _ := toss(own, holders)
	sent := sharesOf(own, holders)
	// The errors of members 0 and 1 cancel in a plain sum, and member 5 sends nonsense.
	for i, e := range []*group.Point{group.Generator(), new(group.Point).Neg(group.Generator())} {
		d := new(group.Point).ScalarMult(holders[i].Secret(), own.Point())
		sent[i].Bytes = prove(own, uint32(i), holders[i].Secret(), d.Add(d, e).Bytes(), group.Multiplier(own.Point()))
	}
	sent[5].Bytes = nil

	shares, errs := own.CheckShares(sent)
	for i, err := range errs {
		liar := i < 2 || i == 5
		if liar != (err != nil) || liar != (shares[i] == nil) || (liar && !strings.Contains(err.Error(), fmt.Sprint("member ", i))) {
			t.Errorf("member %d: %v", i, err)
		}
	}
	if got, _, err := own.Combine(shares); err != nil || got != want {
		t.Errorf("got %x (%v), want %x", got, err, want)
	}
	if _, _, err := own.Combine(append(shares[:11], shares[10])); !errors.Is(err, tally.ErrTooFewShares) {
		t.Errorf("eight members, one of them twice: %v", err)
	}
	if _, _, err := coin.New(holders[0].Key(), "other").Combine(shares); err == nil {
		t.Error("the shares of one toss made another")
	}
}

type vector struct {
	Name    string      `json:"name"`
	Reason  string      `json:"reason,omitempty"`
	Key     vectors.Hex `json:"key"`
	Purpose string      `json:"purpose"`
	Context []string    `json:"context"`
	Proof   vectors.Hex `json:"proof"`
	Value   vectors.Hex `json:"value,omitempty"`
}

func (v vector) claim() coin.Claim {
	var context [][]byte
	for _, part := range v.Context {
		context = append(context, []byte(part))
	}
	return coin.Claim{Toss: coin.New(must(tally.ParseKey(v.Key)), v.Purpose, context...), Proof: v.Proof}
}

func TestVectors(t *testing.T) {
	const path = "../testdata/vectors.json"
	var file struct {
		Notes string   `json:"notes"`
		Cases []vector `json:"cases"`
	}
	if *vectors.Remake {
		file.Notes = "Check each proof against the toss that its key, purpose and context name, which are ASCII. A case with a " +
			"reason has one flaw and must be refused; any other must give its value. These keys protect nothing."
		file.Cases = makeVectors()
		vectors.Write(t, path, file)
	}
	vectors.Read(t, path, &file)
	var claims []coin.Claim
	for _, v := range file.Cases {
		claims = append(claims, v.claim())
	}
	together, verdicts := coin.Verify(claims)
	for i, v := range file.Cases {
		values, errs := coin.Verify(claims[i : i+1])
		switch err := errs[0]; {
		case values[0] != together[i] || fmt.Sprint(err) != fmt.Sprint(verdicts[i]):
			t.Errorf("%s: alone %v, and in a batch %v", v.Name, err, verdicts[i])
		case v.Reason == "" && (err != nil || !bytes.Equal(values[0][:], v.Value)):
			t.Errorf("%s: got %x (%v)", v.Name, values[0], err)
		case v.Reason != "" && (err == nil || !strings.Contains(err.Error(), v.Reason)):
			t.Errorf("%s: got %v, want a refusal for %q", v.Name, err, v.Reason)
		}
	}
}

func makeVectors() []vector {
	good := func(name string, holders []*tally.KeyShare) vector {
		v := vector{Name: name, Key: holders[0].Key().Bytes(), Purpose: "test", Context: []string{"tally 1", "seat 2"}}
		value, proof := toss(v.claim().Toss, holders)
		v.Value, v.Proof = value[:], proof
		return v
	}
	secret := group.RandomScalar()
	holders := deal(secret, 1, 2, 3)
	base := good("two of three", holders)
	bad := func(name, reason string, proof []byte) vector {
		v := base
		v.Name, v.Reason, v.Proof, v.Value = name, reason, proof, nil
		return v
	}
	const fails, id, d, r1, r2, z, second = "is not what", 32, 36, 68, 100, 132, 164
	own, proof, point := base.claim().Toss, base.Proof, group.Generator().Bytes()
	otherContext, otherPurpose, otherSharing := bad("another context", fails, proof), bad("another purpose", fails, proof), bad("another sharing", fails, proof)
	otherContext.Context, otherPurpose.Purpose, otherSharing.Key = []string{"tally 1", "seat 3"}, "tests", deal(secret, 2, 2, 3)[0].Key().Bytes()
	cases := []vector{
		base, good("the last nine of twelve", deal(group.RandomScalar(), 1, 9, 12)[3:]), otherContext, otherPurpose, otherSharing,
		bad("a share too few", "wrong length", proof[:second]),
		bad("a byte after the proof", "wrong length", append(slices.Clone(proof), 0)),
		bad("one member twice", "must rise", slices.Concat(proof[:second], proof[id:second])),
		bad("members out of order", "must rise", slices.Concat(proof[:id], proof[second:], proof[id:second])),
		bad("a stranger", "holds no share", vectors.Replace(proof, second, 7)),
		bad("another member's share", fails, vectors.Replace(proof, second, 2)),
		bad("a V that is no point", "ristretto255", vectors.Replace(proof, 0, vectors.NoPoint...)),
		bad("a z that is not reduced", "of a scalar", vectors.Replace(proof, z, vectors.PlusOrder(proof[z:])...)),
		bad("a wrong V", fails, vectors.Replace(proof, 0, point...)),
		bad("a wrong R1", fails, vectors.Replace(proof, r1, point...)),
		bad("a wrong R2", fails, vectors.Replace(proof, r2, point...)),
		bad("a wrong z", fails, vectors.Replace(proof, z, group.RandomScalar().Bytes()...)),
	}
	for name, share := range forgeries(own, holders[0]) {
		cases = append(cases, bad(name, fails, withFirstShare(share, proof[second+4:])))
	}
	slices.SortStableFunc(cases[2:], func(a, b vector) int { return strings.Compare(a.Name, b.Name) })
	return cases
}

// withFirstShare returns a proof from members 0 and 1 whose V does fit their shares.
func withFirstShare(first, second []byte) []byte {
	d := make([]group.Point, 2)
	must(0, group.DecodePoints(d, slices.Concat(first[:32], second[:32])))
	v := shamir.Interpolator([]uint32{0, 1}).Points(d)
	return slices.Concat(v.Bytes(), make([]byte, 4), first, binary.LittleEndian.AppendUint32(nil, 1), second)
}

// forgeries returns shares with a wrong D, each of which would pass a verifier that lacked one check.
func forgeries(t *coin.Toss, holder *tally.KeyShare) map[string][]byte {
	x, wrong, k := holder.Secret(), group.RandomScalar(), group.RandomScalar()
	d, r1 := new(group.Point).ScalarMult(wrong, t.Point()), new(group.Point).ScalarBaseMult(k)
	c := t.Challenge(0, slices.Concat(d.Bytes(), r1.Bytes()))
	z := new(group.Scalar).MultiplyAdd(c, x, k)
	r2 := new(group.Point).ScalarMult(z, t.Point())
	r2.Sub(r2, new(group.Point).ScalarMult(c, d))
	return map[string][]byte{
		"a wrong D, proved with the right secret":       prove(t, 0, x, d.Bytes(), group.Multiplier(t.Point())),
		"a share under a secret of the member's choice": prove(t, 0, wrong, d.Bytes(), group.Multiplier(t.Point())),
		"a forgery for a challenge without R2":          slices.Concat(d.Bytes(), r1.Bytes(), r2.Bytes(), z.Bytes()),
	}
}

func FuzzVerify(f *testing.F) {
	holders := deal(group.ScalarFromUint64(7), 1, 1, 2)
	own := coin.New(holders[0].Key(), "fuzz")
	want, proof := toss(own, holders)
	f.Add(proof)
	f.Fuzz(func(t *testing.T, proof []byte) {
		if values, errs := coin.Verify([]coin.Claim{{Toss: own, Proof: proof}}); errs[0] == nil && values[0] != want {
			t.Fatal("a second value passed")
		}
	})
}

func BenchmarkCoin(b *testing.B) {
	holders := deal(group.RandomScalar(), 1, 9, 12)
	key := holders[0].Key()
	var proofs [][]byte
	for i := range byte(40) {
		_, proof := toss(coin.New(key, "bench", []byte{i}), holders)
		proofs = append(proofs, proof)
	}
	b.Run("share", func(b *testing.B) {
		for b.Loop() {
			must(Share(coin.New(key, "bench"), holders[0]))
		}
	})
	b.Run("combine", func(b *testing.B) {
		own := coin.New(key, "bench")
		sent := sharesOf(own, holders[:9])
		for b.Loop() {
			shares, _ := own.CheckShares(sent)
			_, _, err := own.Combine(shares)
			must(0, err)
		}
	})
	b.Run("verify40", func(b *testing.B) {
		for b.Loop() {
			var claims []coin.Claim
			for i, proof := range proofs {
				claims = append(claims, coin.Claim{Toss: coin.New(key, "bench", []byte{byte(i)}), Proof: proof})
			}
			_, errs := coin.Verify(claims)
			must(0, errors.Join(errs...))
		}
	})
}

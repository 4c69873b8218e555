package dkgprover

import (
	"bytes"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
)

const (
	forged   = "proof of knowledge"
	notSmall = "not proved small"
	notShare = "not proved to add up"
)

func (s *stage) sealAll(dealer uint32, f shamir.Polynomial) (shares []sealedShare) {
	for i, m := range s.config().Members {
		shares = append(shares, sealChunks(s.Ceremony, dealer, i, chunksOf(f.Share(m.ID))))
	}
	return shares
}

// spoilt returns a deal of f whose sealed shares were changed before everything that covers them was made.
func (s *stage) spoilt(dealer uint32, f shamir.Polynomial, spoil func([]sealedShare)) *Message {
	shares := s.sealAll(dealer, f)
	spoil(shares)
	return &Message{dealer, proveDeal(s.Ceremony, dealer, f.Commit(), &f[0], shares)}
}

// shift adds to the value inside one of a share's ciphertexts.
func shift(t fataler, share *sealedShare, chunk int, by *group.Scalar) {
	ciphertexts, err := group.DecodeCiphertexts(share.report[:dkg.SealedShareSize])
	if err != nil {
		t.Fatalf("%v", err)
	}
	ciphertexts[chunk].B.Add(&ciphertexts[chunk].B, public(by))
	copy(share.report, group.AppendCiphertexts(nil, ciphertexts))
}

func public(s *group.Scalar) *group.Point { return new(group.Point).ScalarBaseMult(s) }

func wantRefusal(t *testing.T, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Fatalf("got %v, want a refusal for %q", err, reason)
	}
}

// The last dealer subtracts the others' secrets, so that the key is one it knows.
func TestDealerCannotCancelOthers(t *testing.T) {
	s := start(t, configFor(upTo(4), 3)).speak(0, 1)
	f := s.polynomial(3)
	rogue := f.Commit()
	heads := recordOf(s.Ceremony)[len(s.config().Encode()):]
	for head := range slices.Chunk(heads, 4+dkg.HeadSize(3)) { // each follows its dealer's ID
		var secret group.Point
		s.must(secret.Decode(head[4:][:group.PointSize]))
		rogue[0].Sub(&rogue[0], &secret)
	}
	wantRefusal(t, s.AddDeal(3, proveDeal(s.Ceremony, 3, rogue, &f[0], s.sealAll(3, f))), forged)
	s.must(s.AddDeal(3, proveDeal(s.Ceremony, 3, f.Commit(), &f[0], s.sealAll(3, f))))
}

type lie struct {
	name, reason string
	deal         *Message
}

// lies returns deals by member 1 that each wrong member 2 in one way. The dealer makes every proof anew, as well as it can.
func (s *stage) lies() []lie {
	f := s.polynomial(1)
	own := chunksOf(f.Share(2))
	with := func(spoil func([]sealedShare)) *Message { return s.spoilt(1, f, spoil) }
	// Chunk 0 grows by 2^23 times what chunk 1 loses, so the weighted sum and its proof stay true.
	carry := func(by *group.Scalar) *Message {
		return with(func(shares []sealedShare) {
			shift(s.t, &shares[2], 0, new(group.Scalar).Multiply(by, &dkg.ChunkWeights[1]))
			shift(s.t, &shares[2], 1, new(group.Scalar).Negate(by))
		})
	}
	underBounds := func(bound uint64, values []uint64) *Message {
		return with(func(shares []sealedShare) {
			key, statement := s.ChunkClaim(1, 2)
			statement.Bounds = slices.Repeat([]uint64{bound}, dkg.Chunks)
			shares[2] = seal(key, statement, values)
			shares[2].report = append(shares[2].report, make([]byte, dkg.RowProofSize)...)[:dkg.SealedShareSize+dkg.RowProofSize]
		})
	}
	wide := slices.Clone(own)
	wide[0], wide[1] = wide[0]+wide[1]<<dkg.ChunkBits&(1<<31-1), wide[1]&^(1<<8-1)
	return []lie{
		{"a random share", notShare, s.badDeal(1, 2)},
		{"a share that is off by one", notShare, with(func(shares []sealedShare) {
			shares[2] = sealChunks(s.Ceremony, 1, 2, chunksOf(new(group.Scalar).Add(f.Share(2), group.ScalarFromUint64(1))))
		})},
		{"another member's share", notShare, with(func(shares []sealedShare) { shares[2] = sealChunks(s.Ceremony, 1, 2, chunksOf(f.Share(3))) })},
		{"the chunks in reverse", notShare, with(func(shares []sealedShare) {
			values := slices.Clone(own)
			slices.Reverse(values)
			shares[2] = sealChunks(s.Ceremony, 1, 2, values)
		})},
		{"two errors that cancel over the members", notShare, with(func(shares []sealedShare) {
			e := group.RandomScalar()
			shares[2] = sealChunks(s.Ceremony, 1, 2, chunksOf(new(group.Scalar).Add(f.Share(2), e)))
			shares[3] = sealChunks(s.Ceremony, 1, 3, chunksOf(new(group.Scalar).Subtract(f.Share(3), e)))
		})},
		{"ciphertexts of nothing but zero bytes", notShare, with(func(shares []sealedShare) {
			shares[2] = sealedShare{report: make([]byte, dkg.SealedShareSize+dkg.RowProofSize)}
		})},
		{"a chunk just out of its bound, with the right sum", notSmall, carry(group.ScalarFromUint64(1))},
		{"a chunk that no search finds, with the right sum", notSmall, carry(group.RandomScalar())},
		{"chunks proved under a wider bound, with the right sum", notSmall, underBounds(1<<32-1, wide)},
		{"a share encrypted to another key", notSmall, with(func(shares []sealedShare) {
			key, err := rowproof.NewKey(s.DealKey(3))
			s.must(err)
			_, statement := s.ChunkClaim(1, 2)
			shares[2] = seal(key, statement, own)
		})},
		{"two members' parts exchanged", notSmall, with(func(shares []sealedShare) { shares[2], shares[3] = shares[3], shares[2] })},
		// If this passed, what the victim did next would show something of another dealer's share.
		{"another dealer's ciphertexts and row proof", notSmall, with(func(shares []sealedShare) { shares[2] = sealChunks(s.Ceremony, 0, 2, own) })},
		{"a first half that hides other randomness", notSmall, with(func(shares []sealedShare) {
			copy(shares[2].report, public(group.RandomScalar()).Bytes())
		})},
	}
}

func TestADealerCannotWrongAMember(t *testing.T) {
	first := start(t, configFor(upTo(4), 3))
	for _, s := range []*stage{first, finished(t, upTo(4), 3).reshare(upTo(4), 3)} {
		for _, lie := range s.speak(0).lies() {
			t.Run(lie.name, func(t *testing.T) { wantRefusal(t, s.add(lie.deal), lie.reason) })
		}
	}
}

// A dealer that knows a member's secret key, as when both lie, can explain a wrong share by other randomness.
// Only the first equation of the proof then tells.
func TestADealerCannotChooseTheRandomnessThatFitsAWrongShare(t *testing.T) {
	s := start(t, configFor(upTo(4), 3))
	f, e := s.polynomial(1), group.RandomScalar()
	wantRefusal(t, s.add(s.spoilt(1, f, func(shares []sealedShare) {
		shares[2] = sealChunks(s.Ceremony, 1, 2, chunksOf(new(group.Scalar).Add(f.Share(2), e)))
		shares[2].randomness.MultiplyAdd(e, new(group.Scalar).Invert(dealSecretOf(2)), &shares[2].randomness)
	})), notShare)
}

// Each word of a good deal is replaced in turn: by the same word of another good deal, by a point, and by a scalar.
func TestADealerCannotChangeAnyWordOfItsDeal(t *testing.T) {
	s := start(t, configFor(upTo(2), 2))
	f := s.polynomial(1)
	deal, twin := MakeDeal(s.Ceremony, 1, f, f.Share), MakeDeal(s.Ceremony, 1, f, f.Share)
	for at := 0; at < len(deal); at += 32 {
		for _, word := range [][]byte{twin[at:][:32], public(group.RandomScalar()).Bytes(), group.RandomScalar().Bytes(), make([]byte, 32)} {
			if changed := vectors.Replace(deal, at, word...); !bytes.Equal(changed, deal) && s.CheckDeal(1, changed) == nil {
				t.Fatalf("word %d can be %x", at/32, word)
			}
		}
	}
	s.must(s.CheckDeal(1, deal))
}

// Whatever chunks the proofs allow are opened: the least, the greatest, and those of a share plus the group's order.
func TestEveryShareThatIsProvedCanBeOpened(t *testing.T) {
	order := new(big.Int).SetBytes(reversed(group.ScalarFromInt64(-1).Bytes()))
	var pastOrder []uint64
	for rest := order.Add(order, big.NewInt(6)); len(pastOrder) < dkg.Chunks; rest.Rsh(rest, dkg.ChunkBits) {
		pastOrder = append(pastOrder, new(big.Int).And(rest, big.NewInt(dkg.ChunkBound)).Uint64())
	}
	for _, values := range [][]uint64{make([]uint64, dkg.Chunks), slices.Repeat([]uint64{dkg.ChunkBound}, dkg.Chunks), pastOrder} {
		s := start(t, configFor(upTo(4), 3)).speak(0, 3)
		f := s.polynomial(1)
		f[0].Subtract(&f[0], f.Share(2))
		for j, value := range values {
			f[0].MultiplyAdd(&dkg.ChunkWeights[j], group.ScalarFromUint64(value), &f[0])
		}
		s.must(s.add(s.spoilt(1, f, func(shares []sealedShare) { shares[2] = sealChunks(s.Ceremony, 1, 2, values) })))
		for range 20 { // each opening draws other addends
			_, err := s.Share(keyOf(2))
			s.must(err)
		}
	}
}

func reversed(b []byte) []byte {
	slices.Reverse(b)
	return b
}

// A record whose deals no ledger has checked may hold anything. Opening it fails, after the same bounded search.
func TestAChunkOutOfBoundsEndsTheSearch(t *testing.T) {
	s := start(t, configFor(upTo(1), 1))
	share := sealChunks(s.Ceremony, 0, 0, make([]uint64, dkg.Chunks))
	shift(t, &share, 4, group.RandomScalar())
	_, err := dkg.OpenShares(keyOf(0), share.report[:dkg.SealedShareSize])
	wantRefusal(t, err, "out of its bound")
}

// The last dealer knows what the others dealt to it, and can make its own key
// share 0. Refusing the identity as a public share would let it stop everyone.
func TestZeroShareStopsNobody(t *testing.T) {
	s := start(t, configFor(upTo(4), 3)).speak(0, 1)
	f := s.polynomial(3)
	f[0].Subtract(&f[0], f.Share(3))
	for _, dealer := range s.Dealt() {
		dealt, err := dkg.OpenShares(keyOf(3), s.Sealed(dealer)[3*dkg.SealedShareSize:])
		s.must(err)
		f[0].Subtract(&f[0], &dealt[0])
	}
	s.must(s.AddDeal(3, MakeDeal(s.Ceremony, 3, f, f.Share)))
	key, err := tally.ParseKey(s.Key().Bytes())
	s.must(err)
	if x, _ := key.PublicShare(3); !x.IsIdentity() {
		t.Fatal("the attack did not make a zero share")
	}
	if next := s.reshare(upTo(4), 3).speak(3, 2, 1); !holdKey(next.shares(), []uint32{1, 2, 3}) {
		t.Fatal("a zero share cannot be reshared")
	}
}

func TestDealersWhoAllColludeCauseNoPanic(t *testing.T) {
	s := start(t, configFor(upTo(1), 1))
	zero := make(shamir.Polynomial, 1)
	s.must(s.AddDeal(0, MakeDeal(s.Ceremony, 0, zero, zero.Share)))
	if s.speak(0).Round() != dkg.Failed {
		t.Fatalf("with the secret 0, the round is %v", s.Round())
	}
}

package dkg

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// handMade returns a deal of any commitment and ephemeral key, with junk for
// shares, proved as well as a dealer who knows a0 and e can.
func (s *stage) handMade(dealer uint32, commitment shamir.Commitment, ephemeral *group.Point, a0, e *group.Scalar) *Message {
	body := ephemeral.AppendTo(commitment.AppendTo(nil))
	for range s.config.Members {
		body = appendScalars(body, group.RandomScalar())
	}
	return &Message{Sender: dealer, Deal: s.proveDeal(dealer, body, a0, e)}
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
	s := start(t, configFor(upTo(4), 3)).speak(0, 1, 2)
	f, e := s.polynomial(3), group.RandomScalar()
	rogue := f.Commit()
	for _, d := range s.deals {
		rogue[0].Sub(&rogue[0], &d.commitment[0])
	}
	wantRefusal(t, s.add(s.handMade(3, rogue, public(e), &f[0], e)), "proof of knowledge")
	s.must(s.add(s.handMade(3, f.Commit(), public(e), &f[0], e)))
}

// A liar deals junk under an honest deal's ephemeral key, shifted by a known
// amount. The complaints that follow would unpad the honest deal for everyone.
func TestComplaintIsNoDecryptionOracle(t *testing.T) {
	s := start(t, configFor(upTo(4), 3)).speak(0)
	target, shift, f := s.dealOf(0), group.RandomScalar(), s.polynomial(3)
	shifted := new(group.Point).Add(&target.ephemeral, public(shift))

	revealed := s.makeComplaint(&deal{dealer: 3, ephemeral: *shifted}, 1, keyOf(1)).shared
	revealed.Sub(&revealed, new(group.Point).ScalarMult(shift, &s.dealKeys[1]))
	if !target.commitment.Matches(1, s.unpad(target, 1, &revealed)) {
		t.Fatal("the attack would not work even if the deal were accepted")
	}
	wantRefusal(t, s.add(s.handMade(3, f.Commit(), shifted, &f[0], shift)), "proof of knowledge")
}

// With a made-up Diffie-Hellman point, a good share unpads to a bad one.
func TestComplaintCannotFrameDealer(t *testing.T) {
	s := start(t, configFor(upTo(4), 3)).speak(upTo(4)...)
	d, key := s.dealOf(0), keyOf(3)
	wrongKey := s.makeComplaint(d, 2, keyOf(9))

	// Member 3 answers with its real key, so only the second equation can tell.
	k := group.RandomScalar()
	wrongPoint := &complaint{deal: d, shared: *public(group.RandomScalar())}
	wrongPoint.challenge = *s.complaintChallenge(3, wrongPoint, public(k), new(group.Point).ScalarMult(k, &d.ephemeral))
	wrongPoint.response.MultiplyAdd(&wrongPoint.challenge, key.secret, k)

	s.must(s.AddReview(2, s.encodeReview([]*complaint{wrongKey})))
	s.must(s.AddReview(3, s.encodeReview([]*complaint{wrongPoint})))
	if want := []Fault{{2, FalseComplaint, 0}, {3, FalseComplaint, 0}}; !slices.Equal(s.Faults(), want) || d.disqualified {
		t.Fatalf("faults are %v, want %v", s.Faults(), want)
	}
}

// The last dealer knows what the others dealt to it, and can make its own key
// share 0. Refusing the identity as a public share would let it stop everyone.
func TestZeroShareStopsNobody(t *testing.T) {
	s := start(t, configFor(upTo(4), 3)).speak(0, 1, 2)
	f := s.polynomial(3)
	f[0].Subtract(&f[0], f.Share(3))
	for _, d := range s.deals {
		f[0].Subtract(&f[0], s.unpad(d, 3, keyOf(3).sharedWith(d)))
	}
	s.must(s.AddDeal(3, s.makeDeal(3, f, f.Share)))
	key, err := tally.ParseKey(s.speak(upTo(4)...).Key().Bytes())
	s.must(err)
	if x, _ := key.PublicShare(3); !x.IsIdentity() {
		t.Fatal("the attack did not make a zero share")
	}
	if next := s.reshare(upTo(4), 3).speak(upTo(4)...).speak(upTo(4)...); !holdKey(next.shares(), []uint32{1, 2, 3}) {
		t.Fatal("a zero share cannot be reshared")
	}
}

func TestDealersWhoAllColludeCauseNoPanic(t *testing.T) {
	s := start(t, configFor(upTo(1), 1))
	zero := make(shamir.Polynomial, 1)
	s.must(s.AddDeal(0, s.makeDeal(0, zero, zero.Share)))
	if s.speak(0).Round() != Failed {
		t.Fatalf("with the secret 0, the round is %v", s.Round())
	}
}

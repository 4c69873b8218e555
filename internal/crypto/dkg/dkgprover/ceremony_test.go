package dkgprover

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// TestAnyMinorityOfFaults lets f members do anything, in any order, through a key generation and then a
// resharing. Every member ends with a share, though it be away from first to last.
func TestAnyMinorityOfFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		members := rapid.SliceOfNDistinct(rapid.Uint32Range(0, 300), 1, 7, rapid.ID).Draw(t, "members")
		slices.Sort(members)
		f := (len(members) - 1) / 3
		faulty := rapid.Permutation(members).Draw(t, "faulty")[:f]
		threshold := rapid.IntRange(f+1, len(members)-f)

		s := start(t, configFor(members, threshold.Draw(t, "threshold")))
		underAttack(t, s, faulty)
		if rapid.Bool().Draw(t, "reshare") {
			next := s.reshare(members, threshold.Draw(t, "new threshold"))
			underAttack(t, next, faulty)
			if _, err := dkg.Verify(recordOf(s.Ceremony), recordOf(next.Ceremony)); err != nil || next.Key().Collective() != s.Key().Collective() {
				t.Fatalf("resharing lost the key: %v", err)
			}
		}
	})
}

func underAttack(t *rapid.T, s *stage, faulty []uint32) {
	members := s.config().MemberIDs()
	for _, member := range rapid.Permutation(members).Draw(t, "order") {
		if slices.Contains(faulty, member) {
			misbehave(t, s, member)
		} else {
			s.speak(member)
		}
	}
	if s.Round() != dkg.Finished {
		t.Fatalf("every honest member has spoken, and the round is still %v", s.Round())
	}
	s.reload()
	shares := s.shares()
	holders := rapid.Permutation(slices.Sorted(maps.Keys(shares))).Draw(t, "holders")
	if threshold := s.Key().Threshold(); !holdKey(shares, holders[:threshold]) || threshold > 1 && holdKey(shares, holders[:threshold-1]) {
		t.Fatalf("the threshold is not %d", threshold)
	}
}

func misbehave(t *rapid.T, s *stage, member uint32) {
	honest := s.next(member)
	switch how := rapid.SampledFrom([]string{"silence", "honesty", "lie", "lie"}).Draw(t, "behaviour"); {
	case how == "silence" || honest == nil:
	case how == "honesty":
		s.must(s.add(honest))
	default:
		victims := rapid.SliceOfN(rapid.SampledFrom(s.config().MemberIDs()), 1, 3).Draw(t, "victims")
		if err := s.add(s.badDeal(member, victims...)); err == nil || errors.Is(err, dkg.ErrStale) {
			t.Fatalf("a bad deal gets %v", err)
		}
	}
}

func TestNewRefuses(t *testing.T) {
	previous := finished(t, upTo(1), 1).Key()
	for name, spoil := range map[string]func(*dkg.Config){
		"no members":       func(c *dkg.Config) { c.Members = nil },
		"too many members": func(c *dkg.Config) { *c = configFor(upTo(tally.MaxMembers+1), 100) },
		"a long context":   func(c *dkg.Config) { c.Context = make([]byte, dkg.MaxContextBytes+1) },
		"an old epoch":     func(c *dkg.Config) { c.Previous = previous },
	} {
		config := configFor(upTo(4), 3)
		spoil(&config)
		if _, err := dkg.New(config); err == nil {
			t.Errorf("New accepts %s", name)
		}
	}
}

func TestShareRefuses(t *testing.T) {
	s := start(t, configFor(upTo(4), 3)).speak(0, 1)
	if _, err := s.Share(keyOf(0)); err == nil || s.Key() != nil {
		t.Error("there is a key before enough deals")
	}
	if s.next(9) != nil {
		t.Error("a stranger has something to send")
	}
	if _, err := s.speak(upTo(4)...).Share(keyOf(9)); err == nil {
		t.Error("a stranger has a share")
	}
	parsed, err := dkg.Parse(s.bytes())
	s.must(err)
	if _, err := parsed.Share(keyOf(0)); err == nil {
		t.Error("a record gives a share without the sealed shares")
	}
	for name, err := range map[string]error{
		"another dealer's":        parsed.Restore(0, s.Sealed(1)),
		"too few":                 parsed.Restore(0, s.Sealed(0)[1:]),
		"one who has not dealt's": parsed.Restore(3, s.Sealed(0)),
	} {
		if err == nil {
			t.Errorf("%s sealed shares are restored", name)
		}
	}
	// A share of any other key must never be dealt.
	next := s.reshare(upTo(4), 3)
	if Next(next.Ceremony, keyOf(0), finished(t, upTo(4), 3).shares()[0]) != nil {
		t.Error("a member would deal its share of another key")
	}
}

func TestChunksAddUpToTheirShare(t *testing.T) {
	last := group.ScalarFromInt64(-1)
	for _, share := range []*group.Scalar{new(group.Scalar), last, group.RandomScalar(), group.RandomScalar()} {
		sum := new(group.Scalar)
		for j, value := range chunksOf(share) {
			sum.MultiplyAdd(&dkg.ChunkWeights[j], group.ScalarFromUint64(value), sum)
		}
		if sum.Equal(share) != 1 {
			t.Errorf("%x is cut into %v", share.Bytes(), chunksOf(share))
		}
	}
	_, statement := start(t, configFor(upTo(1), 1)).ChunkClaim(0, 0)
	if size, err := statement.ReportSize(); err != nil || size != dkg.SealedShareSize+dkg.RowProofSize {
		t.Errorf("a report has %d bytes: %v", size, err)
	}
}

package dkg

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// TestAnyMinorityOfFaults lets f members do anything, in any order and with
// deadlines at any time, through a key generation and then a resharing.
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
			if _, err := Verify(s.record, next.record); err != nil || next.Key().Collective() != s.Key().Collective() {
				t.Fatalf("resharing lost the key: %v", err)
			}
		}
	})
}

func underAttack(t *rapid.T, s *stage, faulty []uint32) {
	members := s.config.memberIDs()
	for turn := 0; s.Round() != Finished; turn++ {
		round := s.Round()
		if round == Failed || turn > 2*len(members) {
			t.Fatalf("no key after %d rounds: %v", turn, s.Faults())
		}
		for _, member := range rapid.Permutation(members).Draw(t, "order") {
			if s.Round() != round {
				break
			}
			if slices.Contains(faulty, member) {
				misbehave(t, s, member)
			} else {
				s.speak(member)
			}
			// An honest member may be too slow to deal. One that is too slow to
			// review would be one more fault.
			if s.Round() == Dealing && rapid.Bool().Draw(t, "early deadline") {
				s.Deadline()
			}
		}
		if s.Round() == round && !s.Deadline() {
			t.Fatalf("every honest member has spoken, and the round is still %v", round)
		}
	}
	s.reload()
	for _, fault := range s.Faults() {
		if fault.Reason != NoDeal && !slices.Contains(faulty, fault.Member) {
			t.Fatalf("an honest member is blamed: %v", fault)
		}
	}
	shares := s.shares()
	for _, member := range members {
		if shares[member] == nil && !slices.Contains(faulty, member) {
			t.Fatalf("honest member %d has no share", member)
		}
	}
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
	case honest.Deal != nil:
		victims := rapid.SliceOfN(rapid.SampledFrom(s.config.memberIDs()), 1, 3).Draw(t, "victims")
		s.must(s.add(s.badDeal(member, victims...)))
	default:
		s.must(s.add(s.accusation(member, rapid.SampledFrom(s.deals).Draw(t, "accused").dealer)))
	}
}

func TestNewRefuses(t *testing.T) {
	previous := finished(t, upTo(1), 1).Key()
	for name, spoil := range map[string]func(*Config){
		"no members":       func(c *Config) { c.Members = nil },
		"too many members": func(c *Config) { *c = configFor(upTo(tally.MaxMembers+1), 100) },
		"a long context":   func(c *Config) { c.Context = make([]byte, MaxContextBytes+1) },
		"an old epoch":     func(c *Config) { c.Previous = previous },
	} {
		config := configFor(upTo(4), 3)
		spoil(&config)
		if _, err := New(config); err == nil {
			t.Errorf("New accepts %s", name)
		}
	}
}

func TestShareRefuses(t *testing.T) {
	s := start(t, configFor(upTo(4), 3)).speak(upTo(4)...)
	if _, err := s.Share(keyOf(0)); err == nil || s.Key() != nil {
		t.Error("there is a key before the review")
	}
	if s.next(9) != nil {
		t.Error("a stranger has something to send")
	}
	if _, err := s.speak(upTo(4)...).Share(keyOf(9)); err == nil {
		t.Error("a stranger has a share")
	}
	// A share of any other key must never be dealt.
	next := s.reshare(upTo(4), 3)
	if next.Next(keyOf(0), finished(t, upTo(4), 3).shares()[0]) != nil {
		t.Error("a member would deal its share of another key")
	}
}

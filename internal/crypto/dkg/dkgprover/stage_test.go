package dkgprover

import (
	"bytes"
	"errors"
	"flag"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// This saves rewriting the scenarios by hand. It is off because it accepts any output, so give it only after a change that was meant, and read the
// difference. No gain was measured, and no journal entry covers it.
var update = flag.Bool("update", false, "rewrite the scenarios' expected output")

// A stage plays every member of a ceremony, the liars too.
type stage struct {
	*dkg.Ceremony
	t        fataler
	previous map[uint32]*tally.KeyShare
	sent     []*Message // the deals that were taken
}

type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

func seedOf(member uint32) [32]byte { return [32]byte{byte(member), byte(member >> 8), 31: 0x7b} }

func keyOf(member uint32) *dkg.PrivateKey { return dkg.NewPrivateKey(seedOf(member)) }

func upTo(n int) []uint32 {
	ids := make([]uint32, n)
	for i := range ids {
		ids[i] = uint32(i)
	}
	return ids
}

func configFor(members []uint32, threshold int) dkg.Config {
	c := dkg.Config{Context: []byte("test consortium"), Epoch: 1, Threshold: threshold, Quorum: 2*len(members)/3 + 1}
	for _, id := range members {
		c.Members = append(c.Members, dkg.Member{ID: id, DealKey: keyOf(id).Public()})
	}
	return c
}

func start(t fataler, config dkg.Config) *stage {
	s := &stage{t: t}
	var err error
	s.Ceremony, err = dkg.New(config)
	s.must(err)
	return s
}

// finished runs a ceremony in which everyone is honest and on time.
func finished(t fataler, members []uint32, threshold int) *stage {
	return start(t, configFor(members, threshold)).speak(members...)
}

// reshare starts the resharing of s's key.
func (s *stage) reshare(members []uint32, threshold int) *stage {
	config := configFor(members, threshold)
	config.Epoch, config.Previous = s.config().Epoch+1, s.Key()
	next := start(s.t, config)
	next.previous = s.shares()
	return next
}

func (s *stage) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatalf("%v", err)
	}
}

func (s *stage) next(member uint32) *Message {
	return Next(s.Ceremony, keyOf(member), s.previous[member])
}

// add also checks that a refusal leaves no trace, and that CheckDeal agrees with it.
func (s *stage) add(m *Message) error {
	before, checked := s.bytes(), s.CheckDeal(m.Sender, m.Deal)
	err := s.AddDeal(m.Sender, m.Deal)
	if err != nil && !bytes.Equal(before, recordOf(s.Ceremony)) {
		s.t.Fatalf("a refused message changed the record: %v", err)
	}
	if !errors.Is(err, dkg.ErrStale) && (err == nil) != (checked == nil) {
		s.t.Fatalf("AddDeal says %v, and CheckDeal %v", err, checked)
	}
	if err == nil {
		s.sent = append(s.sent, m)
	}
	return err
}

// speak has each member send what an honest one would.
func (s *stage) speak(members ...uint32) *stage {
	s.t.Helper()
	for _, member := range members {
		if m := s.next(member); m != nil {
			s.must(s.add(m))
		}
	}
	return s
}

func (s *stage) polynomial(dealer uint32) shamir.Polynomial {
	_, f := polynomialToDeal(s.Ceremony, keyOf(dealer), s.previous[dealer])
	return f
}

// badDeal gives the victims random shares, and is right in all else.
func (s *stage) badDeal(dealer uint32, victims ...uint32) *Message {
	f := s.polynomial(dealer)
	return &Message{Sender: dealer, Deal: MakeDeal(s.Ceremony, dealer, f, func(member uint32) *group.Scalar {
		for _, victim := range victims {
			if member == victim {
				return group.RandomScalar()
			}
		}
		return f.Share(member)
	})}
}

func (s *stage) bytes() []byte {
	b, err := s.MarshalBinary()
	s.must(err)
	return b
}

// reload goes on from the record's bytes, as the ledger does.
func (s *stage) reload() {
	c, err := dkg.Parse(s.bytes())
	s.must(err)
	if c.Round() != s.Round() || !bytes.Equal(recordOf(c), recordOf(s.Ceremony)) || c.Key() != nil && !c.Key().Equal(s.Key()) {
		s.t.Fatalf("the record replays to another ceremony")
	}
	for _, dealer := range c.Dealt() {
		s.must(c.Restore(dealer, s.Sealed(dealer)))
	}
	s.Ceremony = c
}

// shares returns the key share of every member.
func (s *stage) shares() map[uint32]*tally.KeyShare {
	shares := map[uint32]*tally.KeyShare{}
	for _, m := range s.config().Members {
		share, err := s.Share(keyOf(m.ID))
		s.must(err)
		shares[m.ID] = share
	}
	return shares
}

func secretOf(share *tally.KeyShare) *group.Scalar { return &share.Reshare(1)[0] }

// holdKey reports whether these members' shares interpolate to the collective key.
func holdKey(shares map[uint32]*tally.KeyShare, members []uint32) bool {
	secrets := make([]group.Scalar, len(members))
	for i, member := range members {
		secrets[i] = *secretOf(shares[member])
	}
	collective := shares[members[0]].Key().Collective()
	return bytes.Equal(new(group.Point).ScalarBaseMult(shamir.Interpolator(members).Scalars(secrets)).Bytes(), collective[:])
}

func BenchmarkVerify(b *testing.B) {
	for name, n := range map[string]int{"9 of 12": 12, "67 of 100": 100} {
		b.Run(name, func(b *testing.B) {
			s := finished(b, upTo(n), 2*n/3+1)
			for b.Loop() {
				c, err := dkg.Verify(recordOf(s.Ceremony))
				s.must(err)
				_, err = c.Key().PublicShare(0) // works out every member's
				s.must(err)
			}
			b.ReportMetric(float64(len(recordOf(s.Ceremony))), "bytes")
		})
	}
}

func BenchmarkDeal(b *testing.B) {
	for name, n := range map[string]int{"9 of 12": 12, "67 of 100": 100} {
		s := start(b, configFor(upTo(n), 2*n/3+1))
		deal := s.next(0).Deal
		b.Run("make/"+name, func(b *testing.B) {
			for b.Loop() {
				s.next(0)
			}
			b.ReportMetric(float64(len(deal)), "bytes")
		})
		b.Run("check/"+name, func(b *testing.B) {
			for b.Loop() {
				s.must(s.CheckDeal(0, deal))
			}
		})
		b.Run("open/"+name, func(b *testing.B) {
			s.speak(upTo(n)...)
			for b.Loop() {
				_, err := s.Share(keyOf(0))
				s.must(err)
			}
		})
	}
}

func (s *stage) config() *dkg.Config { return new(s.Config()) }

func recordOf(c *dkg.Ceremony) []byte {
	record, _ := c.MarshalBinary()
	return record
}

// dealSecretOf returns the logarithm of a member's deal key.
func dealSecretOf(member uint32) *group.Scalar {
	t := transcript.New("dkg-deal-key")
	t.Append("seed", new(seedOf(member))[:])
	return t.Challenge("secret")
}

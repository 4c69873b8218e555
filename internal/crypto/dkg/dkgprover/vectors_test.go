package dkgprover

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
)

const vectorsPath = "../testdata/vectors.json"

type vectorFile struct {
	Notes string   `json:"notes"`
	Cases []vector `json:"cases"`
}

type vector struct {
	Name    string        `json:"name"`
	Records []vectors.Hex `json:"records"`
	Deals   []vectorDeal  `json:"deals,omitempty"`
	Reason  string        `json:"reason,omitempty"`
	Key     vectors.Hex   `json:"key,omitempty"`
	Shares  []vectorShare `json:"shares,omitempty"`
}

type vectorDeal struct {
	Dealer uint32      `json:"dealer"`
	Deal   vectors.Hex `json:"deal"`
}

type vectorShare struct {
	Member uint32      `json:"member"`
	Seed   vectors.Hex `json:"seed"`
	Share  vectors.Hex `json:"share"`
}

func readVectors(tb testing.TB) (file vectorFile) {
	vectors.Read(tb, vectorsPath, &file)
	return file
}

func (f vectorFile) named(tb testing.TB, name string) vector {
	i := slices.IndexFunc(f.Cases, func(v vector) bool { return v.Name == name })
	if i < 0 {
		tb.Fatalf("no vector is named %q", name)
	}
	return f.Cases[i]
}

func TestVectors(t *testing.T) {
	if *vectors.Remake {
		vectors.Write(t, vectorsPath, vectorFile{
			Notes: "Each case is the history of a key: the record of its generation, then any resharings. " +
				"If it has deals, they are added in order to a new ceremony with the terms of its last record, and must give that record. " +
				"A case with a reason has one flaw, and must be refused with an error that contains the reason. " +
				"The others must give the key shown, and each seed must give its share. These keys protect nothing.",
			Cases: slices.Concat(goodVectors(t), badConfigs(t), badRecords(t), badDeals(t), badHistories(t)),
		})
	}
	for _, v := range readVectors(t).Cases {
		t.Run(v.Name, func(t *testing.T) {
			var records [][]byte
			for _, record := range v.Records {
				records = append(records, record)
			}
			c, err := dkg.Verify(records...)
			s, last := &stage{t: t}, records[len(records)-1]
			if len(v.Deals) > 0 {
				var dealErr error
				s, dealErr = replayDeals(t, last, v.Deals)
				err = cmp.Or(dealErr, err)
			}
			if v.Reason != "" {
				wantRefusal(t, err, v.Reason)
				return
			}
			s.must(err)
			if !bytes.Equal(c.Key().Bytes(), v.Key) {
				t.Fatalf("key %x", c.Key().Bytes())
			}
			if len(v.Deals) > 0 && !bytes.Equal(recordOf(s.Ceremony), last) {
				t.Fatal("the deals give another record")
			}
			for _, want := range v.Shares {
				share, err := s.Share(dkg.NewPrivateKey([32]byte(want.Seed)))
				s.must(err)
				if share.Member() != want.Member || !bytes.Equal(secretOf(share).Bytes(), want.Share) {
					t.Errorf("member %d gets another share", want.Member)
				}
			}
		})
	}
}

// replayDeals adds deals to a new ceremony with the terms of a record.
func replayDeals(t *testing.T, record []byte, deals []vectorDeal) (*stage, error) {
	config, err := dkg.ConfigOf(record)
	if err != nil {
		t.Fatal(err)
	}
	s := start(t, config)
	for _, d := range deals {
		if err := s.add(&Message{d.Dealer, d.Deal}); err != nil {
			return s, err
		}
	}
	return s, nil
}

// The rest of this file makes the vectors.

func good(name string, history ...*stage) vector {
	last := history[len(history)-1]
	v := vector{Name: name, Key: last.Key().Bytes()}
	for _, s := range history {
		v.Records = append(v.Records, s.bytes())
	}
	for _, m := range last.sent {
		v.Deals = append(v.Deals, vectorDeal{m.Sender, m.Deal})
	}
	shares := last.shares()
	for _, m := range last.config().Members {
		seed := seedOf(m.ID)
		v.Shares = append(v.Shares, vectorShare{m.ID, seed[:], secretOf(shares[m.ID]).Bytes()})
	}
	return v
}

func bad(name, reason string, records ...vectors.Hex) vector {
	return vector{Name: name, Reason: reason, Records: records}
}

// followedBy returns the record with the head of one more deal, unchecked.
func (s *stage) followedBy(dealer uint32, deal []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(s.bytes(), dealer), deal[:dkg.HeadSize(s.config().Threshold)]...)
}

func goodVectors(t *testing.T) []vector {
	four, twelve := start(t, configFor(upTo(4), 3)).speak(3, 0, 2), finished(t, upTo(12), 9)
	sparse := []uint32{0, 3, 9, 1<<32 - 1}
	return []vector{
		good("one member", finished(t, upTo(1), 1)),
		good("three of four", four),
		{Name: "nine of twelve, by its record alone", Records: []vectors.Hex{twelve.bytes()}, Key: twelve.Key().Bytes()},
		good("a resharing to sparse IDs and a lower threshold", four, four.reshare(sparse, 2).speak(1, 2, 3)),
	}
}

func badConfigs(t *testing.T) []vector {
	spoilt := func(spoil func(*dkg.Config)) []byte {
		c := configFor(upTo(4), 3)
		spoil(&c)
		return c.Encode()
	}
	whole := spoilt(func(*dkg.Config) {})
	membersAt := len(whole) - 4 - 4*36 - 4
	return []vector{
		bad("another version", "version 1", vectors.Replace(whole, len("tallyboard/v"), '2')),
		bad("a config cut short", "cut short", whole[:len(whole)-1]),
		bad("a context of 4 GB", "cut short", vectors.Replace(whole, len("tallyboard/v1/dkg\n"), 255, 255, 255, 255)),
		bad("four billion members", "members are more than", vectors.Replace(whole, membersAt, 255, 255, 255, 255)),
		bad("a threshold that f liars reach", "threshold 1", spoilt(func(c *dkg.Config) { c.Threshold = 1 })),
		bad("a threshold above the quorum", "threshold 4", spoilt(func(c *dkg.Config) { c.Threshold = 4 })),
		bad("a quorum of half", "quorum 2", spoilt(func(c *dkg.Config) { c.Quorum = 2 })),
		bad("a quorum above the members", "quorum 5", spoilt(func(c *dkg.Config) { c.Quorum = 5 })),
		bad("one ID twice", "IDs must rise", spoilt(func(c *dkg.Config) { c.Members[1].ID = 0 })),
		bad("one deal key twice", "same deal key", spoilt(func(c *dkg.Config) { c.Members[1].DealKey = c.Members[0].DealKey })),
		bad("the identity as a deal key", "identity", spoilt(func(c *dkg.Config) { c.Members[1].DealKey = dkg.DealKey{} })),
		bad("a deal key that is no point", "ristretto255", spoilt(func(c *dkg.Config) { c.Members[1].DealKey = dkg.DealKey{1} })),
	}
}

func badRecords(t *testing.T) []vector {
	s := start(t, configFor(upTo(4), 3)).speak(0)
	whole, f := s.next(1).Deal, s.polynomial(1)
	changed := func(word int, to []byte) []byte { return s.followedBy(1, vectors.Replace(whole, 32*word, to...)) }
	const digest, challenge, z = 3, 4, 5
	point, scalar := group.Generator().Bytes(), group.RandomScalar().Bytes()
	otherEpoch := configFor(upTo(4), 3)
	otherEpoch.Epoch++
	entry := s.followedBy(1, whole)
	return []vector{
		bad("a head cut short", "cut short", entry[:len(entry)-1]),
		bad("a commitment that is no point", "ristretto255", changed(1, vectors.NoPoint)),
		bad("a response that is not reduced", "of a scalar", changed(z, vectors.PlusOrder(whole[32*z:]))),
		bad("a commitment changed after the proof", forged, changed(2, point)),
		bad("a digest changed after the proof", forged, changed(digest, scalar)),
		bad("a wrong challenge", forged, changed(challenge, scalar)),
		bad("a wrong response for the secret", forged, changed(z, scalar)),
		bad("another dealer's deal", forged, s.followedBy(2, whole)),
		bad("a deal from another epoch", forged, s.followedBy(1, start(t, otherEpoch).next(1).Deal)),
		bad("a deal by a stranger", "not a dealer", s.followedBy(9, MakeDeal(s.Ceremony, 9, f, f.Share))),
		bad("a second deal", "dealt already", s.followedBy(0, MakeDeal(s.Ceremony, 0, f, f.Share))),
		bad("an unfinished ceremony", "not finished", entry),
		bad("a deal after the end", "round is finished", s.speak(2, 3).followedBy(1, whole)),
	}
}

func badDeals(t *testing.T) (cases []vector) {
	s := start(t, configFor(upTo(4), 3))
	whole, f := s.next(1).Deal, shamir.NewPolynomial(group.RandomScalar(), 4)
	changed := func(at int, to []byte) *Message { return &Message{1, vectors.Replace(whole, at, to...)} }
	z := len(whole) - group.ScalarSize
	for _, lie := range append(s.lies(),
		lie{"a deal cut short", "wrong length", &Message{1, whole[:len(whole)-1]}},
		lie{"a deal of too high a degree", "wrong length", &Message{1, MakeDeal(s.Ceremony, 1, f, f.Share)}},
		lie{"a ciphertext changed after its digest", "not the ones that it names", changed(dkg.HeadSize(3), group.Generator().Bytes())},
		lie{"a ciphertext that is no point", "malformed point", s.spoilt(1, f[:3], func(shares []sealedShare) { copy(shares[0].report, vectors.NoPoint) })},
		lie{"a share's response that is not reduced", "of a scalar", changed(z, vectors.PlusOrder(whole[z:]))},
		lie{"a wrong response for a share", notShare, changed(z, group.RandomScalar().Bytes())},
	) {
		v := bad(lie.name, lie.reason, s.bytes())
		v.Deals = []vectorDeal{{lie.deal.Sender, lie.deal.Deal}}
		cases = append(cases, v)
	}
	return cases
}

func badHistories(t *testing.T) []vector {
	pair := upTo(2)
	first, other := finished(t, pair, 2), finished(t, pair, 2)
	begun := first.reshare(pair, 2)
	f := shamir.NewPolynomial(group.RandomScalar(), 2)
	done := first.reshare(pair, 2).speak(pair...)
	return []vector{
		bad("a resharing of a new secret", "does not deal its share", first.bytes(), begun.followedBy(0, MakeDeal(begun.Ceremony, 0, f, f.Share))),
		bad("a resharing with no generation", "generation is missing", done.bytes()),
		bad("a resharing of another key", "does not reshare", other.bytes(), done.bytes()),
		bad("a second generation", "does not reshare", first.bytes(), other.bytes()),
	}
}

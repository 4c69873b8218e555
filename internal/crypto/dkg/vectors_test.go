package dkg

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
)

const vectorsPath = "testdata/vectors.json"

type vectorFile struct {
	Notes string   `json:"notes"`
	Cases []vector `json:"cases"`
}

type vector struct {
	Name    string        `json:"name"`
	Records []vectors.Hex `json:"records"`
	Reason  string        `json:"reason,omitempty"`
	Key     vectors.Hex   `json:"key,omitempty"`
	Faults  []string      `json:"faults,omitempty"`
	Shares  []vectorShare `json:"shares,omitempty"`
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
				"A case with a reason has one flaw, and must be refused with an error that contains the reason. " +
				"The others must give the key and faults shown, and each seed must give its share. These keys protect nothing.",
			Cases: slices.Concat(goodVectors(t), badConfigs(t), badDeals(t), badReviews(t), badHistories(t)),
		})
	}
	for _, v := range readVectors(t).Cases {
		t.Run(v.Name, func(t *testing.T) {
			var records [][]byte
			for _, record := range v.Records {
				records = append(records, record)
			}
			c, err := Verify(records...)
			if v.Reason != "" {
				wantRefusal(t, err, v.Reason)
				return
			}
			s := &stage{Ceremony: c, t: t}
			s.must(err)
			if !bytes.Equal(c.Key().Bytes(), v.Key) || !slices.Equal(faultLines(c), v.Faults) {
				t.Fatalf("key %x, faults %v", c.Key().Bytes(), c.Faults())
			}
			for _, want := range v.Shares {
				share, err := c.Share(NewPrivateKey([32]byte(want.Seed)))
				s.must(err)
				if share.Member() != want.Member || !bytes.Equal(secretOf(share).Bytes(), want.Share) {
					t.Errorf("member %d gets another share", want.Member)
				}
			}
		})
	}
}

func faultLines(c *Ceremony) (lines []string) {
	for _, fault := range c.Faults() {
		lines = append(lines, fmt.Sprint(fault))
	}
	return lines
}

// The rest of this file makes the vectors.

func good(name string, history ...*stage) vector {
	last := history[len(history)-1]
	v := vector{Name: name, Key: last.Key().Bytes(), Faults: faultLines(last.Ceremony)}
	for _, s := range history {
		v.Records = append(v.Records, s.bytes())
	}
	shares := last.shares()
	for _, m := range last.config.Members {
		if seed := seedOf(m.ID); shares[m.ID] != nil {
			v.Shares = append(v.Shares, vectorShare{m.ID, seed[:], secretOf(shares[m.ID]).Bytes()})
		}
	}
	return v
}

func bad(name, reason string, records ...vectors.Hex) vector {
	return vector{Name: name, Reason: reason, Records: records}
}

// followedBy returns the record with one more entry, unchecked.
func (s *stage) followedBy(kind byte, sender uint32, message []byte) []byte {
	c := Ceremony{record: s.bytes()}
	c.appendMessage(kind, sender, message)
	return c.record
}

func goodVectors(t *testing.T) []vector {
	four := upTo(4)
	lies := start(t, configFor(four, 2)).speak(0, 1)
	lies.must(lies.add(lies.badDeal(2, 0)))
	lies.speak(3).speak(0, 1, 2).must(lies.add(lies.accusation(3, 1)))

	again := start(t, configFor(four, 3)).speak(0, 1)
	again.must(again.add(again.badDeal(2, 1)))
	again.Deadline()
	again.speak(four...).speak(3).speak(0, 1, 3).Deadline()

	late := start(t, configFor(four, 3))
	late.must(late.add(late.badDeal(1, 3)))
	late.speak(0, 2, 3).speak(0, 1, 2).Deadline()
	late.speak(3)

	sparse := []uint32{0, 3, 9, 1<<32 - 1}
	reshared := late.reshare(sparse, 2).speak(0, 1, 2)
	reshared.Deadline()
	return []vector{
		good("one member", finished(t, upTo(1), 1)),
		good("nine of twelve", finished(t, upTo(12), 9)),
		good("a bad deal and a false complaint", lies),
		good("a second round of deals", again),
		good("a late complaint", late),
		good("a resharing to sparse IDs and a lower threshold", late, reshared.speak(sparse...)),
	}
}

func badConfigs(t *testing.T) []vector {
	spoilt := func(spoil func(*Config)) []byte {
		c := configFor(upTo(4), 3)
		spoil(&c)
		return c.encode()
	}
	whole := spoilt(func(*Config) {})
	membersAt := len(whole) - 4 - 4*36 - 4
	return []vector{
		bad("another version", "version 1", vectors.Replace(whole, len("tallyboard/v"), '2')),
		bad("a config cut short", "cut short", whole[:len(whole)-1]),
		bad("a context of 4 GB", "cut short", vectors.Replace(whole, len(header), 255, 255, 255, 255)),
		bad("four billion members", "members are more than", vectors.Replace(whole, membersAt, 255, 255, 255, 255)),
		bad("a threshold that f liars reach", "threshold 1", spoilt(func(c *Config) { c.Threshold = 1 })),
		bad("a threshold above the quorum", "threshold 4", spoilt(func(c *Config) { c.Threshold = 4 })),
		bad("a quorum of half", "quorum 2", spoilt(func(c *Config) { c.Quorum = 2 })),
		bad("a quorum above the members", "quorum 5", spoilt(func(c *Config) { c.Quorum = 5 })),
		bad("one ID twice", "IDs must rise", spoilt(func(c *Config) { c.Members[1].ID = 0 })),
		bad("one deal key twice", "same deal key", spoilt(func(c *Config) { c.Members[1].DealKey = c.Members[0].DealKey })),
		bad("the identity as a deal key", "identity", spoilt(func(c *Config) { c.Members[1].DealKey = DealKey{} })),
		bad("a deal key that is no point", "ristretto255", spoilt(func(c *Config) { c.Members[1].DealKey = DealKey{1} })),
		bad("an unknown entry", "unknown kind", append(slices.Clone(whole), 4)),
		bad("a deadline before enough deals", "deadline cannot", append(start(t, configFor(upTo(4), 3)).speak(0, 1).bytes(), entryDeadline)),
	}
}

func badDeals(t *testing.T) []vector {
	s := start(t, configFor(upTo(4), 3)).speak(0)
	whole, f, e := s.next(1).Deal, s.polynomial(1), group.RandomScalar()
	with := func(deal []byte) []byte { return s.followedBy(entryDeal, 1, deal) }
	changed := func(word int, to []byte) []byte { return with(vectors.Replace(whole, 32*word, to...)) }
	const ephemeral, firstShare, za, ze = 3, 4, 9, 10
	point, scalar := group.Generator().Bytes(), e.Bytes()
	otherEpoch := configFor(upTo(4), 3)
	otherEpoch.Epoch++
	const forged = "proof of knowledge"
	return []vector{
		bad("a deal cut short", "wrong length", with(whole[:len(whole)-1])),
		bad("a deal of too high a degree", "wrong length", with(s.handMade(1, shamir.NewPolynomial(e, 4).Commit(), public(e), e, e).Deal)),
		bad("an entry longer than the record", "cut short", binary.LittleEndian.AppendUint32(append(s.bytes(), entryDeal, 1, 0, 0, 0), 1<<32-1)),
		bad("a commitment that is no point", "ristretto255", changed(1, vectors.NoPoint)),
		bad("a padded share that is not reduced", "of a scalar", changed(firstShare, vectors.PlusOrder(whole[32*firstShare:]))),
		bad("a response that is not reduced", "of a scalar", changed(za, vectors.PlusOrder(whole[32*za:]))),
		bad("the identity as ephemeral key", "identity", with(s.handMade(1, f.Commit(), new(group.Point), &f[0], new(group.Scalar)).Deal)),
		bad("a commitment changed after the proof", forged, changed(2, point)),
		bad("an ephemeral key changed after the proof", forged, changed(ephemeral, point)),
		bad("a padded share changed after the proof", forged, changed(firstShare, scalar)),
		bad("a wrong response for the secret", forged, changed(za, scalar)),
		bad("a wrong response for the ephemeral key", forged, changed(ze, scalar)),
		bad("a copied ephemeral key", forged, with(s.handMade(1, f.Commit(), &s.dealOf(0).ephemeral, &f[0], e).Deal)),
		bad("another dealer's deal", forged, s.followedBy(entryDeal, 2, whole)),
		bad("a deal from another epoch", forged, with(start(t, otherEpoch).next(1).Deal)),
		bad("a deal by a stranger", "not a dealer", s.followedBy(entryDeal, 9, s.makeDeal(9, f, f.Share))),
		bad("a second deal", "dealt already", s.followedBy(entryDeal, 0, s.makeDeal(0, f, f.Share))),
		bad("a review among the deals", "round is dealing", s.followedBy(entryReview, 0, s.reviewHeading())),
	}
}

func badReviews(t *testing.T) []vector {
	s := start(t, configFor(upTo(4), 2)).speak(0, 1)
	early := s.reviewHeading()
	lateDeal := s.next(3).Deal
	s.speak(2).Deadline()
	s.speak(0)
	with := func(review []byte) []byte { return s.followedBy(entryReview, 1, review) }
	whole := s.accusation(1, 0).Review
	return []vector{
		bad("a deal among the reviews", "round is reviewing", s.followedBy(entryDeal, 3, lateDeal)),
		bad("a review of fewer deals", "other deals", with(early)),
		bad("half a complaint", "wrong length", with(whole[:len(whole)-50])),
		bad("a complaint of one who has not dealt", "has not dealt", with(vectors.Replace(whole, 32, 3))),
		bad("a complaint whose point is none", "ristretto255", with(vectors.Replace(whole, 36, vectors.NoPoint...))),
		bad("a complaint whose response is not reduced", "of a scalar", with(vectors.Replace(whole, 100, vectors.PlusOrder(whole[100:])...))),
		bad("one complaint twice", "rising order", with(s.accusation(1, 0, 0).Review)),
		bad("a second review", "reviewed already", s.followedBy(entryReview, 0, s.reviewHeading())),
		bad("a review by a stranger", "not a member", s.followedBy(entryReview, 9, s.reviewHeading())),
		bad("a deadline before a quorum of reviews", "deadline cannot", append(s.speak(1).bytes(), entryDeadline)),
		bad("an unfinished ceremony", "not finished", s.speak(2).bytes()),
	}
}

func badHistories(t *testing.T) []vector {
	pair := upTo(2)
	first, other := finished(t, pair, 2), finished(t, pair, 2)
	begun := first.reshare(pair, 2)
	f := shamir.NewPolynomial(group.RandomScalar(), 2)
	done := first.reshare(pair, 2).speak(pair...).speak(pair...)
	return []vector{
		bad("a deadline after the end", "deadline cannot", append(first.bytes(), entryDeadline)),
		bad("a resharing of a new secret", "does not deal its share", first.bytes(), begun.followedBy(entryDeal, 0, begun.makeDeal(0, f, f.Share))),
		bad("a resharing with no generation", "generation is missing", done.bytes()),
		bad("a resharing of another key", "does not reshare", other.bytes(), done.bytes()),
		bad("a second generation", "does not reshare", first.bytes(), other.bytes()),
	}
}

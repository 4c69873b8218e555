package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// live is a consortium with something at every stage: tally 1 is published, 2 sealed and 3
// collecting; stroke is not open; h10 is admitted and has not enrolled.
type live struct {
	*ledgertest.Consortium
	// samples are entries that would count, for the fuzzer to start from.
	samples []*wire.Entry
}

var authors = []string{"m0", "m1", "m2", "m3", "h0", "h9", "h10", ledgertest.Organiser, "ada", "stranger"}

var theLive = sync.OnceValue(func() *live {
	c := ledgertest.New(4)
	spec := c.Spec("sepsis")
	spec.SilenceMs, spec.StallMs = 2000, 3000
	spec.PatienceMs = 5 * spec.StallMs
	c.Launch(spec, slices.Repeat([]uint64{10}, 10), "ada")
	c.Pass(ledgertest.ChallengeMotion(c.Spec("stroke")), c.HospitalMotion("h10"))
	c.Pretend("ada", "sepsis", "1")
	c.Collect(c.Save("ada", "sepsis", "2"))
	c.Save("ada", "sepsis", "3")
	c.Key("stranger")
	vouch := &wire.Vouch{
		Offers:       []*wire.OfferRef{{Submission: c.Submission("ada", "sepsis", "4", ledger.Day(c.At.TimeMs))}},
		FalseReports: []*wire.ReportRef{ledgertest.MadeUp(3, 9, "false")},
		Shared:       []uint64{2},
		Decryptions:  []*wire.Decryption{{Tally: 2, Counts: []uint64{1, 2, 3, 4}, ShareSet: wire.Hash(nil), Sharing: 1}},
		FalseShares:  []*wire.ShareRef{{Tally: 2, Member: 3, Hash: wire.Hash(nil)}},
	}
	for seat := range uint32(9) {
		vouch.Reports = append(vouch.Reports, ledgertest.MadeUp(3, seat, ""))
	}
	l := &live{Consortium: c}
	for _, entry := range slices.Concat([][]byte{
		c.Vouch(0, vouch), c.Approve(0, c.HospitalMotion("h11")), c.Approve(0, ledgertest.ChallengeMotion(c.Spec("asthma"))),
		c.Enrol("h10", "sepsis", 10, 0), c.Enrol("h0", "stroke", 10, 0), c.Working("h9"), c.Invite("stroke", "ada"), c.Open("stroke"),
	}, c.Blocks[0].Entries[:1], c.Blocks[1].Entries[:1]) {
		l.samples = append(l.samples, ledgertest.Must(wire.Decode[wire.Entry](ledgertest.Must(wire.Decode[wire.Signed](entry)).Payload)))
	}
	return l
})

// FuzzEntries signs whatever the fuzzer makes with the keys of every role. The seed bends the
// samples field by field, since the keys in them differ from run to run; raw is an entry as it comes.
// Run it with -fuzzminimizetime 1x: fresh nonces make coverage vary, so minimising never ends early.
func FuzzEntries(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed, wire.Encode(theLive().samples[seed%10]))
	}
	f.Fuzz(func(t *testing.T, seed uint64, raw []byte) {
		c, random := theLive().Clone(), rand.New(rand.NewPCG(seed, 0))
		for range 6 {
			entry := proto.CloneOf(theLive().samples[max(random.IntN(15)-5, 0)])
			if random.IntN(6) == 0 && wire.Unmarshal(raw, entry) != nil {
				entry.Reset()
			}
			if random.IntN(4) > 0 {
				bend(random, entry.ProtoReflect())
			}
			entries := [][]byte{raw}
			for _, author := range authors {
				if random.IntN(4) > 0 {
					entries = append(entries, c.Entry(author, entry))
				}
			}
			checkBlock(t, c, c.At.TimeMs+random.Int64N(2000)-500, entries)
		}
		checkComesToRest(t, c)
	})
}

// bend clears, repeats or changes a few fields, mostly to values near those that mean something.
func bend(random *rand.Rand, m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.ContainingOneof() != nil && !m.Has(field):
		case random.IntN(25) == 0:
			m.Clear(field)
		case field.IsList():
			list := m.Mutable(field).List()
			if random.IntN(5) == 0 {
				list.Append(list.NewElement())
			}
			for j := range list.Len() {
				list.Set(j, bent(random, list.Get(j)))
			}
		case field.Message() != nil:
			bend(random, m.Mutable(field).Message())
		default:
			m.Set(field, bent(random, m.Get(field)))
		}
	}
}

func bent(random *rand.Rand, value protoreflect.Value) protoreflect.Value {
	if m, ok := value.Interface().(protoreflect.Message); ok {
		bend(random, m)
		return value
	}
	if random.IntN(8) > 0 {
		return value
	}
	n := []uint64{0, 1, 2, 3, 4, 9, 10, 11, 1 << 31, 1<<32 - 1, 1 << 63, 1<<64 - 1}[random.IntN(12)]
	switch old := value.Interface().(type) {
	case uint32:
		return protoreflect.ValueOf(uint32(n))
	case uint64:
		return protoreflect.ValueOf(n)
	case int64:
		return protoreflect.ValueOf(int64(n))
	case bool:
		return protoreflect.ValueOf(!old)
	case string:
		return protoreflect.ValueOf([]string{"", "sepsis", "stroke", "sepsis/test", "stroke/test", "h0", "ada", "/", "\x00"}[random.IntN(9)])
	case []byte:
		changed := append(bytes.Clone(old), 0)
		changed[random.IntN(len(changed))]++
		return protoreflect.ValueOf(changed[:[]int{0, len(old), len(old), len(old) + 1}[random.IntN(4)]])
	}
	return value
}

// checkBlock runs a block on two replicas, and on a third without its refused entries.
func checkBlock(t *testing.T, c *ledgertest.Consortium, timeMs int64, entries [][]byte) {
	twin, without, proposer := c.Clone(), c.Clone(), c.NextProposer()
	outcome := c.BlockAt(timeMs, proposer, entries...)
	if other := twin.BlockAt(timeMs, proposer, entries...); !proto.Equal(outcome.Checkpoint, other.Checkpoint) {
		t.Fatal("two replicas disagree")
	}
	var accepted [][]byte
	for i, verdict := range outcome.Verdicts {
		if verdict == nil {
			accepted = append(accepted, entries[i])
		} else if wire.ReasonOf(verdict) == wire.Reason_REASON_UNSPECIFIED {
			t.Fatalf("a verdict is not a refusal: %v", verdict)
		}
	}
	if !bytes.Equal(without.BlockAt(timeMs, proposer, accepted...).Checkpoint.Root, c.At.Root) {
		t.Fatalf("a refused entry changed the state: %v", outcome.Verdicts)
	}
}

func checkComesToRest(t *testing.T, c *ledgertest.Consortium) {
	for range 60 { // 30 s, which outlasts every timer here
		root := c.At.Root
		c.BlockAt(c.At.TimeMs+500, c.NextProposer())
		if !bytes.Equal(root, c.At.Root) {
			continue
		}
		if calls := ledgertest.Must(c.View().Agenda()).RollCalls; len(calls) > 0 { // an idle ledger still makes a block every few minutes
			c.BlockAt(calls[0].DueMs, c.NextProposer())
			continue
		}
		for range c.Everyone() {
			c.BlockAt(c.At.TimeMs+3_600_000, c.NextProposer())
			if !bytes.Equal(root, c.At.Root) {
				t.Fatal("the ledger stopped with a timer still to run, and consensus would make no more blocks")
			}
		}
		return
	}
	t.Fatal("the ledger does not come to rest")
}

// TestALiarCannotGrowTheStateForEver sends ever new entries until one is refused.
func TestALiarCannotGrowTheStateForEver(t *testing.T) {
	type consortium = *ledgertest.Consortium
	hash := func(i int) []byte { return wire.Hash(fmt.Append(nil, i)) }
	card := func(i int) *wire.Card { return &wire.Card{Name: fmt.Sprint("x", i), Key: hash(i)} }
	for name, test := range map[string]struct {
		most  int
		entry func(c consortium, i int) []byte
	}{
		"motions": {4096, func(c consortium, i int) []byte {
			return c.Approve(3, &wire.Motion{To: &wire.Motion_AdmitHospital{AdmitHospital: card(i)}})
		}},
		"withdrawals": {4096, func(c consortium, i int) []byte {
			return c.Withdraw(3, &wire.Motion{To: &wire.Motion_AdmitHospital{AdmitHospital: card(i)}})
		}},
		"offers": {40, func(c consortium, i int) []byte {
			return c.Vouch(3, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: c.Submission("ada", "sepsis", "x", 1<<20+uint32(i))}}})
		}},
		"candidates": {1, func(c consortium, i int) []byte {
			return c.Vouch(3, &wire.Vouch{Reports: []*wire.ReportRef{{Tally: 3, Hash: hash(i)}}})
		}},
		"accusations of a hospital": {1, func(c consortium, i int) []byte {
			return c.Vouch(3, &wire.Vouch{FalseReports: []*wire.ReportRef{{Tally: 3, Hash: hash(i)}}})
		}},
		"accusations of a member": {1, func(c consortium, i int) []byte {
			return c.Vouch(3, &wire.Vouch{FalseShares: []*wire.ShareRef{{Tally: 2, Hash: hash(i)}}})
		}},
		"claims": {1, func(c consortium, i int) []byte {
			return c.Vouch(3, &wire.Vouch{Decryptions: []*wire.Decryption{{Tally: 2, Counts: []uint64{uint64(i), 0, 0, 0}, ShareSet: hash(i), Sharing: 1}}})
		}},
	} {
		c := theLive().Clone()
		var entries [][]byte
		for i := range test.most + 1 {
			entries = append(entries, test.entry(c, i))
		}
		if refused := slices.IndexFunc(c.Block(entries...).Verdicts, func(err error) bool { return err != nil }); refused != test.most {
			t.Errorf("%s: the first to be refused is number %d, want %d", name, refused, test.most)
		}
		if name == "motions" { // one that passes makes room
			c.Accept(c.Approve(0, &wire.Motion{To: &wire.Motion_AdmitHospital{AdmitHospital: card(0)}}), entries[test.most])
		}
	}

	c := theLive().Clone()
	ledgertest.Forge(c, "challenge/stroke", func(challenge *wire.Challenge) { challenge.Teams = 9_999 })
	if verdicts := c.Block(c.Invite("stroke", "ada"), c.Invite("stroke", "bob")).Verdicts; verdicts[0] != nil || verdicts[1] == nil {
		t.Errorf("the 10,000th and 10,001st teams got %v", verdicts)
	}
}

func TestTryChangesNothingAndAgreesWithApply(t *testing.T) {
	c := theLive().Clone()
	for _, sample := range theLive().samples {
		for _, author := range authors {
			entry := c.Entry(author, proto.CloneOf(sample))
			tried := ledger.Try(c.Store, c.At, entry)
			if applied := c.Clone().Block(entry).Verdicts[0]; fmt.Sprint(tried) != fmt.Sprint(applied) {
				t.Errorf("Try says %v, and Apply %v", tried, applied)
			}
		}
	}
}

// failingStore fails its nth read.
type failingStore struct {
	*ledgertest.Consortium
	n int
}

func (s *failingStore) Get(key []byte) ([]byte, error) {
	s.n--
	if s.n == -1 {
		return nil, fmt.Errorf("the disk failed at %q", key)
	}
	return s.Store.Get(key)
}

// A member whose disk fails must stop. If the failure became a verdict, it would fork instead.
func TestAFailedReadIsNeverAVerdict(t *testing.T) {
	c := theLive().Clone()
	for i, author := range []string{"m0", "m0", "m0", "h10", "h0", "h9", ledgertest.Organiser, ledgertest.Organiser, "m0", "m0"} {
		block := &wire.Block{Height: c.At.Height + 1, Entries: [][]byte{c.Entry(author, proto.CloneOf(theLive().samples[i]))}}
		for n := 0; n < 40; n++ { // the rules' own reads come first; the rest are the tree's
			store := &failingStore{c, n}
			if _, err := ledger.Apply(store, c.At, block); store.n < 0 && err == nil {
				t.Fatalf("sample %d: read %d failed, and Apply did not", i, n)
			}
		}
	}
}

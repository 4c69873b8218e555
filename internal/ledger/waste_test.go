package ledger_test

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func pendingTally() (*lt.Consortium, uint64) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+72*3_600_000, spec.StallMs
	c.Launch(spec, equalSets(5, 10), "ada")
	number := c.Save("ada", "sepsis", "model")
	c.Block()
	return c, number
}

func TestALyingProposerLeavesNoJunkInTheHistory(t *testing.T) {
	c, number := pendingTally()
	good := c.Vouch(3, &wire.Vouch{Reports: []*wire.ReportRef{{Tally: number, Hash: wire.Hash(nil)}}})
	clean := c.Clone().Block(good)
	outcome := c.Block([]byte(rand.Text()), good, good, c.Entry("stranger", new(wire.Entry)))
	if !proto.Equal(outcome.Checkpoint, clean.Checkpoint) || len(outcome.Block.Entries) != 1 || len(outcome.Verdicts) != 4 {
		t.Errorf("the block keeps %d entries, with the verdicts %v", len(outcome.Block.Entries), outcome.Verdicts)
	}
}

func TestOneGoodItemCarriesNoPadding(t *testing.T) {
	c, number := pendingTally()
	good := &wire.ReportRef{Tally: number, Hash: wire.Hash(nil)}
	copies := func(n int) []*wire.ReportRef { return slices.Repeat([]*wire.ReportRef{good}, n) }
	working := func(claims int) []byte {
		return c.Entry("h0", &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: c.At.Height, Overruns: make([]uint64, claims)}}})
	}
	unreachable := func(names ...string) []byte {
		return c.Entry("m3", &wire.Entry{Step: &wire.Entry_Unreachable{Unreachable: &wire.Unreachable{SeenHeight: c.At.Height, Hospitals: names}}})
	}
	for name, pair := range map[string][2][]byte{
		"copies of it": {c.Vouch(3, &wire.Vouch{Reports: copies(8)}), c.Vouch(3, &wire.Vouch{Reports: copies(16)})},
		"a long hash": {
			c.Vouch(3, &wire.Vouch{Reports: copies(1)}),
			c.Vouch(3, &wire.Vouch{Reports: copies(1), FalseShares: []*wire.ShareRef{{Hash: make([]byte, 1000)}}}),
		},
		"claims of overruns": {working(ledger.MaxClaims), working(ledger.MaxClaims + 1)},
		"a long name":        {unreachable("h0", "nobody"), unreachable("h0", strings.Repeat("x", 1000))},
		"one name often":     {unreachable("h0", "h0"), unreachable(slices.Repeat([]string{"h0"}, 200)...)},
	} {
		// The padded one comes first, so the other shows too that it changed nothing.
		if verdicts := c.Clone().Block(pair[1], pair[0]).Verdicts; verdicts[0] == nil || verdicts[1] != nil {
			t.Errorf("with %s the verdict is %v, and without it %v", name, verdicts[0], verdicts[1])
		}
	}
	trimmed := lt.Must(c.View().Trim(3, &wire.Vouch{Reports: copies(100), Shared: []uint64{number}}))
	if !proto.Equal(trimmed, &wire.Vouch{Reports: copies(1)}) {
		t.Errorf("a vouch is trimmed to %v", trimmed)
	}
}

func TestWhatCanBeRepeatedForEverHasADailyAllowance(t *testing.T) {
	c, number := pendingTally()
	large := &wire.Motion{To: &wire.Motion_AdmitHospital{AdmitHospital: &wire.Card{Key: make([]byte, 250<<10)}}}
	policy := new(wire.Policy)
	for i := range 512 {
		policy.Teams = append(policy.Teams, fmt.Sprintf("team-%025d", i))
	}
	for name, kind := range map[string]struct {
		most  int
		entry func(revision uint32) []byte
	}{
		"withdrawals": {16 << 20, func(uint32) []byte { return c.Withdraw(3, large) }},
		"consents": {16 << 20, func(revision uint32) []byte {
			return c.Entry("h0", &wire.Entry{Step: &wire.Entry_Consent{Consent: &wire.Consent{Panel: "sepsis/test", Revision: revision, Policy: policy}}})
		}},
		"choices": {64 << 10, func(revision uint32) []byte {
			return c.Entry("ada", &wire.Entry{Step: &wire.Entry_Choose{Choose: &wire.Choose{Submission: c.Tally(number).Id, Revision: revision}}})
		}},
	} {
		before := c
		c = c.Clone()
		taken, revision := 0, uint32(1)
		for ; taken <= kind.most; revision++ {
			entry := kind.entry(revision)
			if err := c.Block(entry).Verdicts[0]; err != nil {
				break
			}
			taken += len(entry)
		}
		if taken > kind.most || taken < kind.most*9/10 {
			t.Errorf("%d bytes of %s were taken in one day", taken, name)
		}
		// What a score waits for is never held up.
		c.Accept(c.Vouch(3, &wire.Vouch{Reports: []*wire.ReportRef{{Tally: number, Hash: wire.Hash(nil)}}}))
		c.Accept(c.Entry("h0", &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: c.At.Height}}}))
		c.BlockAt(c.At.TimeMs+24*3_600_000, 0)
		c.Accept(kind.entry(revision))
		c = before
	}
}

// A liar with a team's key makes up submissions whose models nobody has. Each is dropped after 20 s, which makes room for the next.
func TestOneMemberCannotBringInOffersForEver(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), equalSets(5, 10), "ada", "eve")
	taken := 0
	for round := range 110 {
		vouch := &wire.Vouch{ClockMs: c.At.TimeMs}
		for i := range 40 {
			vouch.Offers = append(vouch.Offers, &wire.OfferRef{Submission: c.Submission("eve", "sepsis", fmt.Sprint(round, "-", i), ledger.Day(c.At.TimeMs))})
		}
		c.Block(c.Vouch(3, vouch))
		taken += len(lt.Must(c.View().Agenda()).Offers)
		runFor(c, 20_500)
	}
	if taken != 4096 {
		t.Errorf("one member has brought in %d offers", taken)
	}
	// Its vouch for an offer that another has brought in still counts.
	offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", "model", ledger.Day(c.At.TimeMs))}
	c.Accept(c.Vouches([]uint32{0, 3, 1}, &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	c.Tally(1)
}

// A team's submissions expire as one member takes them, so no other joins. That member is honest, and so are all four.
func TestOneTeamCannotUseUpTheMembersOffersForTheOthers(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), equalSets(5, 10), "ada", "eve")
	for round := range 110 {
		var vouches [][]byte
		for member := range uint32(4) {
			vouch := &wire.Vouch{ClockMs: c.At.TimeMs}
			for i := range 40 {
				vouch.Offers = append(vouch.Offers, &wire.OfferRef{Submission: c.Submission("eve", "sepsis", fmt.Sprint(round, member, i), ledger.Day(c.At.TimeMs))})
			}
			vouches = append(vouches, c.Vouch(member, vouch))
		}
		c.Block(vouches...)
		runFor(c, 20_500)
	}
	for i := range ledger.DailyQuota {
		offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", fmt.Sprint(i), ledger.Day(c.At.TimeMs))}
		c.Block(c.Vouches([]uint32{0, 1, 2}, &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	}
	if saved := lt.Must(c.View().Agenda()).Tallies; saved != ledger.DailyQuota {
		t.Errorf("another team has had %d submissions saved", saved)
	}
}

// The rules find most vouches unpadded without trying them. [ledger.View.Trim] tries every item.
func TestAVouchIsPaddedExactlyIfTooLittleOfItCounts(t *testing.T) {
	const seats = 20
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), equalSets(seats, 10), "ada")
	first, random := c.Save("ada", "sepsis", "a"), mathrand.New(mathrand.NewPCG(1, 2))
	c.Save("ada", "sepsis", "b")
	draw := func(most int) *wire.Vouch {
		vouch := new(wire.Vouch)
		for range random.IntN(most) + 1 {
			ref := &wire.ReportRef{Tally: first + random.Uint64N(3), Seat: random.Uint32N(seats + 1), Hash: wire.Hash([]byte{byte(random.IntN(8) / 7)})}
			vouch.Reports = append(vouch.Reports, ref)
		}
		if random.IntN(2) == 0 {
			vouch.Offers = []*wire.OfferRef{{Submission: c.Submission("ada", "sepsis", "c", ledger.Day(c.At.TimeMs))}}
		}
		return vouch
	}
	verdicts := map[wire.Reason]int{}
	for range 30 {
		trial := c.Clone()
		for range 20 {
			member, vouch := random.Uint32N(4), draw(60)
			counted, want := proto.Size(lt.Must(trial.View().Trim(member, vouch))), wire.Reason_REASON_UNSPECIFIED
			if counted == 0 {
				want = wire.Reason_REASON_REPLAYED
			} else if proto.Size(vouch) > 8*counted+256 {
				want = wire.Reason_REASON_QUOTA
			}
			if got := wire.ReasonOf(trial.Block(trial.Vouch(member, vouch)).Verdicts[0]); got != want {
				t.Fatalf("%d of its %d bytes count, and the verdict is %v", counted, proto.Size(vouch), got)
			}
			verdicts[want]++
		}
	}
	if len(verdicts) < 3 {
		t.Errorf("the verdicts were only %v", verdicts)
	}
}

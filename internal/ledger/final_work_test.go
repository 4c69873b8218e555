package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A block in which every hospital's report on one finalist counts.
func BenchmarkABlockOfAFinal(b *testing.B) {
	for _, size := range [][2]int{{300, 40}, {2000, 40}, {2000, 160}} {
		finalists, hospitals := size[0], size[1]
		b.Run(fmt.Sprintf("%d finalists at %d hospitals", finalists, hospitals), func(b *testing.B) {
			s := newStage(hospitals, func(spec *wire.ChallengeSpec) {
				closesInAnHour(spec)
				spec.FinalPatienceMs = spec.StallMs
			})
			all := firstSeats(uint32(hospitals))
			for batch := range slices.Chunk(firstSeats(uint32(finalists)), 20) {
				var numbers []uint64
				offers := &wire.Vouch{ClockMs: s.At.TimeMs}
				s.Accept(lt.Each(batch, func(i uint32) []byte {
					team := fmt.Sprint("team", i)
					numbers = append(numbers, uint64(i)+1)
					offers.Offers = append(offers.Offers, &wire.OfferRef{Submission: s.Submission(team, "sepsis", team, ledger.Day(s.At.TimeMs))})
					return s.Invite("sepsis", team)
				})...)
				s.Accept(s.Vouches(s.Quorum(), offers)...)
				countReports(s.Consortium, all, numbers...)
			}
			s.close()
			vouch := new(wire.Vouch)
			for _, seat := range all {
				vouch.Reports = append(vouch.Reports, lt.MadeUp(lt.Must(s.View().Final("sepsis")).Tallies[0], seat, ""))
			}
			block := &wire.Block{Height: s.At.Height + 1, TimeMs: s.At.TimeMs + 100, Entries: s.Vouches(s.Quorum(), vouch)}
			for b.Loop() {
				lt.Must(ledger.Apply(s.Store, s.At, block))
			}
		})
	}
}

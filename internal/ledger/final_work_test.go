package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// beforeALargeFinal has one sealed submission from each of so many teams.
func beforeALargeFinal(finalists, hospitals int) *stage {
	s := newStage(hospitals, func(spec *wire.ChallengeSpec) {
		closesInAnHour(spec)
		spec.FinalPatienceMs = spec.StallMs
	})
	for batch := range slices.Chunk(firstSeats(uint32(finalists)), min(20, 4000/hospitals)) {
		var numbers []uint64
		offers := &wire.Vouch{ClockMs: s.At.TimeMs}
		s.Accept(lt.Each(batch, func(i uint32) []byte {
			team := fmt.Sprint("team", i)
			numbers = append(numbers, uint64(i)+1)
			offers.Offers = append(offers.Offers, &wire.OfferRef{Submission: s.Submission(team, "sepsis", team, ledger.Day(s.At.TimeMs))})
			return s.Invite("sepsis", team)
		})...)
		s.Accept(s.Vouches(s.Quorum(), offers)...)
		countReports(s.Consortium, firstSeats(uint32(hospitals)), numbers...)
	}
	return s
}

func (s *stage) dutyInFinal(seat uint32) *wire.Duty {
	return ledger.DutyOn(lt.Must(s.View().Hospital(lt.HospitalName(seat))), "sepsis/final")
}

// Hospitals report only on what they owe, each at its own pace and in its own order. One claims overruns on more than it may owe at once,
// one is dead, one is revoked, and a finalist that nobody has been asked for yet is set aside.
func TestAFinalAsksForAFewFinalistsAtATimeAndInTheEndForAll(t *testing.T) {
	const finalists, hospitals, claimant, dead, revoked = 400, 9, 6, 7, 8
	s, rng := beforeALargeFinal(finalists, hospitals), rand.New(rand.NewPCG(1, 2))
	s.close()
	numbers := lt.Must(s.View().Final("sepsis")).Tallies
	aside := s.Tally(numbers[300])
	s.Accept(lt.Each(s.Quorum()[:s.Faulty()+1], func(member uint32) []byte {
		return s.Approve(member, lt.SetAsideMotion(aside.Id, wire.Grounds_GROUNDS_REQUESTED))
	})...)
	s.Accept(renouncing(s.Consortium, lt.HospitalName(revoked)))
	for round := 0; lt.Must(s.View().Final("sepsis")).Sealed == nil; round++ {
		if round == 200 {
			t.Fatal("the final is never sealed")
		}
		for _, seat := range firstSeats(hospitals, dead) {
			duty := s.dutyInFinal(seat)
			if due := len(duty.Owed) - len(duty.Overruns); due > 128 || (seat == revoked && due > 0) {
				t.Fatalf("seat %d owes %d finalists at once", seat, due)
			}
			owed := duty.Owed
			rng.Shuffle(len(owed), func(i, j int) { owed[i], owed[j] = owed[j], owed[i] })
			if seat == claimant && round < 6 {
				s.claim(seat, owed[:min(len(owed), ledger.MaxClaims, 60)]...)
			} else {
				countReports(s.Consortium, []uint32{seat}, owed[:min(len(owed), 10+25*int(seat))]...)
			}
		}
		runFor(s.Consortium, 1000)
	}
	for _, number := range numbers {
		if cohort := s.Tally(number).Seal.GetCohort(); number != aside.Number && !slices.Equal(cohort, firstSeats(dead)) {
			t.Fatalf("finalist %d is sealed over %v", number, cohort)
		}
	}
	if agenda := lt.Must(s.View().Agenda()); len(agenda.Owing) > 0 || s.dutyInFinal(dead).DeferredFrom != 0 {
		t.Errorf("%v still owe reports, and the dead hospital has %v", agenda.Owing, s.dutyInFinal(dead))
	}
}

// The block of the close, and one in which every hospital's report on one finalist counts.
func BenchmarkABlockOfAFinal(b *testing.B) {
	for _, size := range [][2]int{{300, 40}, {2000, 40}, {9000, 40}, {2000, 250}} {
		finalists, hospitals := size[0], size[1]
		b.Run(fmt.Sprintf("%d finalists at %d hospitals", finalists, hospitals), func(b *testing.B) {
			s := beforeALargeFinal(finalists, hospitals)
			apply := func(name string, timeMs int64, entries [][]byte) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						lt.Must(ledger.Apply(s.Store, s.At, &wire.Block{Height: s.At.Height + 1, TimeMs: timeMs, Entries: entries}))
					}
				})
			}
			apply("close", lt.Must(s.View().Challenge("sepsis")).Spec.ClosesMs, nil)
			s.close()
			vouch := new(wire.Vouch)
			for seat := range uint32(hospitals) {
				vouch.Reports = append(vouch.Reports, lt.MadeUp(uint64(finalists)+1, seat, ""))
			}
			apply("reports", s.At.TimeMs+100, s.Vouches(s.Quorum(), vouch))
		})
	}
}

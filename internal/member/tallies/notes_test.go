package tallies_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// R101. One hospital is slow, and no total fits. The others' reports count, and are then sent again, as are second good ones.
func TestATallyWhoseTotalHasGivenWayKeepsNoNotesOnCountedReports(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.NoisySpec("sepsis", 1, 20), slices.Repeat([]uint64{1000}, hospitals), "ada")
	fair.Memory.Limit(1, 0)
	t.Cleanup(func() { fair.Memory.Limit(math.MaxInt, 0) })
	b := backlog{rig: startRig(t, c), reports: map[uint64][][]byte{}}
	early, last := new(wire.Vouch), new(wire.Vouch)
	for i := range 3 {
		number := c.Save("ada", "sepsis", fmt.Sprint("model ", i))
		b.numbers = append(b.numbers, number)
		for seat := range uint32(hospitals) {
			report, vouch := c.Report(number, seat), early
			if seat == hospitals-1 {
				vouch = last
			}
			b.reports[number], vouch.Reports = append(b.reports[number], report), append(vouch.Reports, b.Keep(number, seat, report))
		}
	}
	b.CatchUp()
	b.deliverAll(hospitals-1, b.numbers...)
	if notes := b.Notes(); notes != len(early.Reports) {
		t.Fatalf("it has notes on %d of the %d reports that have yet to count", notes, len(early.Reports))
	}
	c.Accept(c.Vouches([]uint32{1, 2, 3}, early)...)
	b.Await("its notes to go", func() bool { return b.Notes() == 0 })

	b.deliverAll(hospitals-1, b.numbers...)
	if err := b.deliver(0, c.Report(b.numbers[0], 0)); err != nil || b.Notes() != 0 {
		t.Fatalf("it took %d reports that it has no use for: %v", b.Notes(), err)
	}
	b.deliverAll(hospitals, b.numbers...)
	c.Accept(c.Vouches([]uint32{1, 2, 3}, last)...)
	b.learnOfSeals(b.numbers...) // no peer gives any report, so the sums come from its own disk
	for _, number := range b.numbers {
		b.decryptWith(number, 1, 2)
	}
}

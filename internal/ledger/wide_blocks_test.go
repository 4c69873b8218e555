package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// widePanel returns 12 members with so many sampled tallies pending on so many hospitals, none of which has reported.
func widePanel(hospitals, pending int) *lt.Consortium {
	c := lt.New(12)
	teams := []string{"ada", "bob", "cy", "di"}
	c.Launch(samplingSpec(c, "sepsis", 300), slices.Repeat([]uint64{100}, hospitals), teams...)
	var entries [][]byte
	for i := range pending {
		entries = append(entries, offerBy(c, teams[1+i%3], fmt.Sprint(i))...)
	}
	c.Accept(entries...)
	c.Block()
	return c
}

func offerBy(c *lt.Consortium, team, model string) [][]byte {
	ref := &wire.OfferRef{Submission: c.Submission(team, "sepsis", model, ledger.Day(c.At.TimeMs)), Proof: roomFor(5000)}
	return c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{ref}, ClockMs: c.At.TimeMs})
}

// vouchesOnFirst returns every member's vouch for some seats' reports on tally 1.
func vouchesOnFirst(c *lt.Consortium, from, to int) [][]byte {
	vouch := new(wire.Vouch)
	for seat := from; seat < to; seat++ {
		vouch.Reports = append(vouch.Reports, lt.MadeUp(1, uint32(seat), ""))
	}
	return c.Vouches(c.Everyone(), vouch)
}

func tryBlock(c *lt.Consortium, entries [][]byte) *ledger.Outcome {
	return lt.Must(ledger.Apply(c.Store, c.At, &wire.Block{Height: c.At.Height + 1, TimeMs: c.At.TimeMs + lt.StepMs, Entries: entries}))
}

// hospitalsWritten returns how many hospitals' records a block has changed.
func hospitalsWritten(outcome *ledger.Outcome) int {
	return lists.Count(outcome.Writes, func(w merkle.Write) bool { return bytes.HasPrefix(w.Key, []byte(merkletree.ValuePrefix+"hospital/")) })
}

// readCounter counts the hospitals' records that are read from a store.
type readCounter struct {
	merkle.Reader
	hospitals int
}

func (r *readCounter) Get(key []byte) ([]byte, error) {
	if bytes.HasPrefix(key, []byte(merkletree.ValuePrefix+"hospital/")) {
		r.hospitals++
	}
	return r.Reader.Get(key)
}

func TestABlockReadsAndWritesOnlyTheHospitalsOfItsEntries(t *testing.T) {
	c := widePanel(60, 3)
	for name, block := range map[string]struct {
		entries       [][]byte
		read, written int
	}{"no entry": {}, "four reports": {vouchesOnFirst(c, 20, 24), 5, 4}} {
		store := &readCounter{Reader: c.Store}
		outcome := lt.Must(ledger.Apply(store, c.At, &wire.Block{Height: c.At.Height + 1, TimeMs: c.At.TimeMs + lt.StepMs, Entries: block.entries}))
		if written := hospitalsWritten(outcome); store.hospitals != block.read || written != block.written {
			t.Errorf("a block with %s read %d hospitals and wrote %d, and should have had %d and %d", name, store.hospitals, written, block.read, block.written)
		}
		if bytes.Equal(outcome.Checkpoint.Root, c.At.Root) {
			t.Errorf("a block with %s left the state as it was, so the ledger would rest while leases run", name)
		}
	}
}

// The twin adds every block to every timer. Signs of life that are refused make the rules look at hospitals, and [lt.Consortium.BlockAt] holds those to leave no trace.
func TestTimersThatAreRoundedDownLoseAndGainNoTime(t *testing.T) {
	const hospitals, stepMs = 6, 2500
	rng := rand.New(rand.NewPCG(1, 2))
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.SilenceMs, spec.StallMs = 13_000, 31_000
	c.Launch(spec, slices.Repeat([]uint64{100}, hospitals), "ada")
	c.Save("ada", "sepsis", "model")
	var silentMs [hospitals]uint32
	for idleMs, marked := uint32(0), 0; idleMs < spec.StallMs; {
		var entries [][]byte
		elapsedMs := 2 + rng.Uint32N(499)
		idleMs += elapsedMs
		for seat := range uint32(hospitals) {
			silentMs[seat] += elapsedMs
			working := &wire.Working{SeenHeight: c.At.Height}
			if silentMs[seat] > 1000*seat+2000 {
				silentMs[seat] = 0
			} else if rng.IntN(2) == 0 {
				working.SeenHeight++
			} else {
				continue
			}
			entries = append(entries, c.Entry(lt.HospitalName(seat), &wire.Entry{Step: &wire.Entry_Working{Working: working}}))
		}
		c.BlockAt(c.At.TimeMs+int64(elapsedMs), c.NextProposer(), entries...)
		for seat := range uint32(hospitals) {
			record, want := lt.Must(c.View().Hospital(lt.HospitalName(seat))), [2]uint32{silentMs[seat], idleMs}
			if want[0] < ledger.SignOfLifeMs(spec) && idleMs < spec.StallMs {
				want, marked = [2]uint32{want[0] / stepMs * stepMs, idleMs / stepMs * stepMs}, marked+1
			}
			if got := [2]uint32{record.SilentMs, record.Duties[0].IdleMs}; got != want {
				t.Fatalf("after %d ms, and %d records that were rounded, the timers of seat %d are %v, and should be %v", idleMs, marked, seat, got, want)
			}
		}
	}
}

// Each kind of block in a tally's life, with what it writes to the state and what the archive keeps of it.
func BenchmarkABlockOnAWidePanel(b *testing.B) {
	for _, size := range [][2]int{{40, 1}, {250, 1}, {1000, 1}, {1000, 60}} {
		hospitals, pending := size[0], size[1]
		b.Run(fmt.Sprintf("%d pending at %d hospitals", pending, hospitals), func(b *testing.B) {
			c := widePanel(hospitals, pending)
			apply := func(name string, entries [][]byte) {
				b.Run(name, func(b *testing.B) {
					b.ReportAllocs()
					for b.Loop() {
						tryBlock(c, entries)
					}
					outcome, written := tryBlock(c, entries), 0
					for _, w := range outcome.Writes {
						written += len(w.Key) + len(w.Value)
					}
					b.ReportMetric(float64(written)/1000, "kB-written")
					b.ReportMetric(float64(len(wire.Encode(outcome.Block)))/1000, "kB-kept")
				})
				c.Block(entries...)
			}
			apply("empty", nil)
			apply("save", offerBy(c, "ada", "model"))
			var seats []uint32
			for seat := range uint32(hospitals) {
				seats = append(seats, seat)
			}
			apply("commitments", [][]byte{commitmentsOf(c, someResults, formsOn(c, c.Tally(1), seats...)...)})
			apply("most reports", vouchesOnFirst(c, 0, hospitals-32))
			apply("16 reports", vouchesOnFirst(c, hospitals-32, hospitals-16))
			apply("seal", vouchesOnFirst(c, hospitals-16, hospitals))
		})
	}
}

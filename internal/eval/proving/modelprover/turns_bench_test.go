package modelprover_test

import (
	"bufio"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
)

// A score is one model's reports from all of a panel's hospitals.
type score struct {
	model  *proving.Model
	fresh  func() *proving.Model // with nothing kept from earlier checks
	blobs  [][]byte
	shares []tally.SentShare
}

// smallPanel has 40 hospitals of 200 to 4,000 records, and so a stride of 3 for a sample of 14,000.
func smallPanel(b *testing.B, classes int) *rush {
	var sizes []int
	for rank := range 40 {
		sizes = append(sizes, 4000/(1+rank*19/39))
	}
	return newRushAt(b, classes, 3, sizes)
}

// BenchmarkInTurns lets several builds take turns, a report or a score at a time, so that a busy machine slows them all alike.
// It reads lines of "hospital MODEL RANK" or "member MODEL BATCH", and answers each with the processor's ms, the bytes
// of the reports, and the bytes allocated. tools/inturns.py drives it.
func BenchmarkInTurns(b *testing.B) {
	var r *rush
	switch os.Getenv("IN_TURNS") {
	case "rush":
		r = newRush(b, 10, rushSizes()...)
	case "two-classes":
		r = newRush(b, 2, rushSizes()...)
	case "small":
		r = smallPanel(b, 10)
	default:
		b.Skip("tools/inturns.py runs this")
	}
	scores := r.scores(b)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runtime.GC()
	if path := os.Getenv("PROFILE"); path != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(path))))
		defer pprof.StopCPUProfile()
	}
	fmt.Println("TURN ready")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var party string
		var arrival, n, size int
		var before, after runtime.MemStats
		must(fmt.Sscan(lines.Text(), &party, &arrival, &n))
		s, watch := &scores[arrival], stopwatch{}
		m := s.model
		if party == "member" {
			m = s.fresh()
		}
		runtime.ReadMemStats(&before)
		if party == "member" {
			sum := r.take(b, m, s.blobs, n, watch)
			watch.time("shares", func() { r.open(sum, s.shares) })
			size = len(slices.Concat(s.blobs...))
		} else {
			size = len(r.send(b, r.hospitals[n], m, watch))
		}
		runtime.ReadMemStats(&after)
		fmt.Println("TURN", watch["all"].Seconds()*1000, size, after.TotalAlloc-before.TotalAlloc)
	}
}

// scores returns one of a linear model, a network and a forest. That also makes every table.
func (r *rush) scores(b *testing.B) []score {
	scores := make([]score, 3)
	for arrival := range scores {
		entry, s := must(prepare.InBins(r.spec, r.Model(arrival), nil)), &scores[arrival]
		s.model, s.fresh = entry.Proved, func() *proving.Model { return must(admission.Admit(r.spec, entry.File, entry.Bins)).Proved }
		s.blobs = r.sendAll(b, s.model)
		sum := r.take(b, s.model, s.blobs, 8, stopwatch{})
		for _, share := range r.Shares[:rushQuorum] {
			s.shares = append(s.shares, tally.SentShare{Member: share.Member(), Bytes: must(tallyprover.Share(share, sum))})
		}
		r.open(sum, s.shares)
	}
	return scores
}

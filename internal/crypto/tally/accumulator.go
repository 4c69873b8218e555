package tally

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"unsafe"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// An Accumulator is a running total of checked reports. Without noise it is about the size of one
// report however many it holds, so a member can keep one for each of thousands of pending tallies.
// With noise it also keeps 64 bytes for each count of each report, since every hospital gets signs
// of its own. It is for one goroutine, and an error leaves it unchanged.
type Accumulator struct {
	key    *Key
	a, b   []group.Point
	bounds []uint64
	noisy  bool                       // as in each of its reports
	held   map[[sha256.Size]byte]held // by context
}

// held is what an accumulator remembers of one report.
type held struct {
	digest group.Scalar
	noise  *noise
}

// NewAccumulator returns an empty accumulator for reports checked under k.
func (k *Key) NewAccumulator() *Accumulator {
	return &Accumulator{key: k, held: map[[sha256.Size]byte]held{}}
}

// AccumulatorBytes returns about what an accumulator of so many reports takes in memory.
func AccumulatorBytes(counts, reports int, noisy bool) int {
	const total, eachNoise = 2*int(unsafe.Sizeof(group.Point{})) + 8, group.CiphertextSize + 8
	if noisy {
		return counts * (2*total + reports*eachNoise)
	}
	return counts * total
}

// Add puts a report on the accumulator.
func (p *Accumulator) Add(report *Report) error {
	switch {
	case report == nil || len(report.bounds) == 0:
		return errors.New("the report has not been checked")
	case report.collective != p.key.Collective():
		return errors.New("the report was checked under another key")
	case p.bounds != nil && len(report.bounds) != len(p.bounds):
		return fmt.Errorf("the report has %d counts to decrypt, and the others have %d", len(report.bounds), len(p.bounds))
	case p.bounds != nil && (report.noise != nil) != p.noisy:
		return errors.New("reports with and without noise cannot be summed together")
	}
	if _, twice := p.held[report.context]; twice {
		return errors.New("two reports have the same context: a hospital counts once, and a context must name it")
	}
	if p.bounds == nil {
		n := len(report.bounds)
		p.a, p.b, p.bounds = make([]group.Point, n), make([]group.Point, n), make([]uint64, n)
		p.noisy = report.noise != nil
	}
	p.held[report.context] = held{report.digest, report.noise}
	for j := range report.ciphertexts {
		p.bounds[j] += report.bounds[j]
	}
	group.AddHalves(p.a, p.b, report.ciphertexts)
	return nil
}

// Remove takes a report off the accumulator, for when a seal leaves it out.
func (p *Accumulator) Remove(report *Report) error {
	if report == nil || p.held[report.context].digest != report.digest || len(report.bounds) != len(p.bounds) || report.collective != p.key.Collective() {
		return errors.New("the report is not on the accumulator")
	}
	delete(p.held, report.context)
	for j := range report.ciphertexts {
		p.bounds[j] -= report.bounds[j]
		p.a[j].Sub(&p.a[j], &report.ciphertexts[j].A)
		p.b[j].Sub(&p.b[j], &report.ciphertexts[j].B)
	}
	return nil
}

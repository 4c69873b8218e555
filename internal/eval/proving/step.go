package proving

import (
	"errors"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A step of a centred round has a model of its own, whose features are a record's bins under the finalists.
// Both steps work out the record's class from those. So the sums need nothing of the report on the lengths, and no two finalists can have other weights.

// StepModel returns the model of one hospital's report on a step. It depends on the hospital, whose pages it takes.
func StepModel(f *form.Form) (*Model, error) {
	losses, err := f.Losses()
	if err != nil {
		return nil, err
	}
	pages, err := form.Schema(f.Spec).Paginate(int(f.Enrolment.Records))
	if err != nil {
		return nil, err
	}
	r := form.RoundOf(f.Spec, f.Tally)
	m := &Model{Due: f.Tally.Proof, Program: stepProgram(r, losses), ProvedCounts: r.Totals(), Losses: losses}
	m.bytes = 52*m.Program.Terms() + 100*len(m.Program.Wires)
	m.Assigning, m.Running = func() int { return 8 * r.Finalists }, func() time.Duration { return inference.Each(r.Finalists+centred.Classes, 6) }

	counts, kinds := make([]inference.Count, r.Totals()), lists.UpTo[int](pages.Schema.Rows[0])
	for i := range counts {
		counts[i] = inference.Count{Rows: kinds, Outcomes: []int{i}}
		if r.Weighed {
			counts[i].Table, counts[i].Outcomes = i, lists.UpTo[int](m.Program.Outcomes[i].Values)
			for _, kind := range kinds {
				counts[i].Weights = append(counts[i].Weights, lists.Map(counts[i].Outcomes, func(outcome int) int64 { return losses.Weighed(i, kind, outcome) })...)
			}
		}
	}
	m.Circuit, err = inference.NewModel(pages.OverOutcomes(r.Finalists, losses.Bins(), r.Tables()), m.Program, counts)
	return m, err
}

var errOtherBins = errors.New("its commitments to the finalists' bins are not those of the finalists' own reports")

// derivedFeatures returns the enrolment on which a step's report is proved.
func (s *Sent) derivedFeatures() (*inference.Enrolment, error) {
	for i, finalist := range s.Form.Finalists {
		if i >= len(s.Report.Outcomes) || !s.Form.OfFinalist(finalist).IsCarried(s.Report.Outcomes[i]) {
			return nil, errOtherBins
		}
	}
	return s.Features.Derive(s.Model.Circuit.Schema, s.Report.Outcomes)
}

// stepProgram returns the circuit of [centred.Round.Outcomes].
//
// A record has a bit for each of each finalist's bins, and for each class. Each of its two spreads falls short of the class's cut by some
// slack, which is not negative. One of them also lies above the cut before that, and a further bit says which. No term passes 2^62.
func stepProgram(r centred.Round, losses centred.Losses) *circuit.Program {
	bins := losses.Bins()
	c := circuit.New(slices.Repeat([]int64{int64(bins - 1)}, r.Finalists))
	encoding := []uint64{uint64(r.Finalists), r.Steps, uint64(r.Tables()), uint64(r.Top)}
	var (
		firstBin        []circuit.Wire
		totals, squares [2]circuit.Sum
	)
	for finalist, own := range losses {
		inBin := c.Choice(bins)
		firstBin = append(firstBin, inBin[0])
		c.Require(weighed(inBin, func(bin int) int64 { return int64(bin) }).Plus(-1, circuit.Feature(finalist)))
		for bin, both := range own {
			for truth, loss := range both {
				totals[truth], squares[truth] = totals[truth].Plus(loss, inBin[bin]), squares[truth].Plus(int64(r.Finalists)*loss*loss, inBin[bin])
				encoding = append(encoding, uint64(loss))
			}
		}
	}
	spanOf := func(class int) int64 {
		if class == 0 {
			return r.Cut(0)
		}
		return r.Cut(class) - r.Cut(class-1) - 1
	}
	inClass, most := c.Choice(centred.Classes), r.Cut(centred.Classes-1)
	slack, isSecond, rest := [2]circuit.Wire{c.UpTo(most), c.UpTo(most)}, c.Number(1), c.UpTo(most)
	for truth := range slack {
		total := circuit.Total(c.Define(totals[truth]))
		c.Require(squares[truth].PlusSum(-1, c.Multiply(total, total)).Plus(1, slack[truth]).PlusSum(-1, weighed(inClass, r.Cut)))
	}
	chosen := c.Multiply(circuit.Total(slack[1]).Plus(-1, slack[0]), circuit.Total(isSecond)).Plus(1, slack[0])
	c.Require(chosen.Plus(1, rest).PlusSum(-1, weighed(inClass, spanOf)))

	if r.Weighed {
		halvings := c.Define(weighed(inClass, func(class int) int64 { return int64(r.Halvings(class)) }))
		for finalist := range losses {
			outcome := c.Define(circuit.Total(circuit.Feature(finalist)).Plus(int64(bins), halvings))
			c.Outcomes = append(c.Outcomes, circuit.Outcome{Wire: outcome, Values: bins * (1 + r.Halvings(centred.Classes-1))})
		}
	} else {
		c.Outcomes = []circuit.Outcome{{Wire: c.Define(weighed(inClass, func(class int) int64 { return int64(class) })), Values: centred.Classes}}
	}
	assign := func(features []int32, wires []int64) {
		for finalist, bin := range features {
			wires[firstBin[finalist]+circuit.Wire(bin)] = 1
		}
		spreads := losses.Spreads(features)
		class := r.Class(spreads)
		wires[inClass[class]], wires[slack[0]], wires[slack[1]] = 1, r.Cut(class)-spreads[0], r.Cut(class)-spreads[1]
		wires[isSecond], wires[rest] = int64(uint64(spreads[0]-spreads[1])>>63), spanOf(class)-min(wires[slack[0]], wires[slack[1]])
	}
	return &circuit.Program{
		Circuit: c, Encoding: wire.Digest("centred step", training.Bytes(encoding)),
		Evaluate: func(features []int32, outcomes []uint16) { r.Outcomes(losses, features, outcomes) },
		Assigner: func() func([]int32, []int64) { return assign },
	}
}

// weighed returns the sum that has a value for each of the bits, of which one is set.
func weighed(bits []circuit.Wire, valueOf func(int) int64) (sum circuit.Sum) {
	for i, bit := range bits {
		sum = sum.Plus(valueOf(i), bit)
	}
	return sum
}

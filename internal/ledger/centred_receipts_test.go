package ledger_test

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// The finalists follow six entries, of which the last has no bins and so no figure. The spare follows a step of lengths that was dropped.
const firstFinalist, droppedLengths, spare = 7, 13, 14

// withSpare has real reports and decryptions. Their proofs of inference are any bytes, since no model is given to check them.
var withSpare = sync.OnceValue(func() *lt.Consortium {
	c := lt.New(4)
	finalists := beginFinal(c, centredSpec(c, "sepsis"), []uint64{300, 310, 320, 330, 340}, 5, 0, 1)
	vouch, carried := new(wire.Vouch), map[uint64]*wire.Carried{}
	for _, number := range finalists {
		carried[number] = new(wire.Carried)
		for seat := range uint32(5) {
			key, counts := c.Key(lt.HospitalName(seat)), c.Counts(number, seat)
			f := lt.Must(c.View().Form(c.Tally(number), lt.HospitalName(seat)))
			proved := lt.Must(tallyprover.Report(f.Key, lt.Must(f.Statement()), f.Plaintext(counts, f.Noise(key, counts)), c.Anchors(number, seat)))
			report := &wire.Report{Proved: proved, Inference: bytes.Repeat([]byte{byte(number), byte(seat)}, 500)}
			lt.Must(0, f.Carry(carried[number], report))
			vouch.Reports = append(vouch.Reports, c.Keep(number, seat, f.Blob(key, proved, report.Inference, nil, nil)))
		}
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
	for _, number := range finalists {
		decryption := c.Decryption(number)
		decryption.Carried = carried[number]
		c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Decryptions: []*wire.Decryption{decryption}})...)
	}
	for roundOf(c).Last() == nil {
		c.BlockAt(c.At.TimeMs+500, c.NextProposer())
	}
	c.Publish(spare)
	return c
})

func TestTheSpareIsEachFinalistsLossWithOtherAndLessNoise(t *testing.T) {
	c := withSpare()
	proved, err := receipt.NewVerifier(c.Trust).Verify(wire.Encode(c.Receipt(spare)))
	if err != nil || proved.Score != nil || len(proved.Step.Ranking) != 5 {
		t.Fatalf("%+v, %v", proved, err)
	}
	spec, last := roundOf(c).Spec, c.Tally(spare)
	width := form.WidthOf(spec, last)
	for i, number := range last.Step.Finalists {
		layout, loss := form.ShapeOf(spec, c.Tally(number)), int64(0)
		for seat := range uint32(5) {
			loss += int64(layout.Remaining(c.Counts(number, seat))[4] + layout.Offsets()[4])
		}
		own := layout.SumWidths(form.WidthOf(spec, c.Tally(number)))[0]
		noise, first := width.Signed(last.Result.Counts[i], 5)-loss, own.Signed(c.Tally(number).Result.Counts[4], 5)-loss
		if ratio := width.Sigma(5) / own.Sigma(5); noise == 0 || noise == first || math.Abs(float64(noise)) > 6*width.Sigma(5) || math.Abs(ratio-math.Sqrt(22.5/70)) > 0.001 {
			t.Errorf("finalist %d has spare noise of %d, with %.3f of the σ of its first, which is %d", number, noise, ratio, first)
		}
		if _, err := receipt.NewVerifier(c.Trust).Verify(wire.Encode(c.Receipt(number))); err != nil {
			t.Error(err)
		}
	}
}

// Each is what a quorum that lied could have signed.
func TestForgedStepsOfACentredRound(t *testing.T) {
	tally := func(number uint64, change func(*wire.Tally)) func(*lt.Consortium) {
		return func(c *lt.Consortium) { lt.Forge(c, "tally/"+state.NumberID(number), change) }
	}
	carried := func(change func(*wire.Carried)) func(*lt.Consortium) {
		return tally(firstFinalist, func(t *wire.Tally) { change(t.Result.Carried) })
	}
	for name, test := range map[string]struct {
		number      uint64
		forge       func(*lt.Consortium)
		step, words string
	}{
		"another commitment":       {firstFinalist, carried(func(c *wire.Carried) { c.Outcomes[2] = c.Outcomes[1] }), "reports", "carries other"},
		"another sum":              {firstFinalist, carried(func(c *wire.Carried) { c.Sum = c.SpareNoise[0] }), "reports", "carries other"},
		"another hospital's noise": {firstFinalist, carried(func(c *wire.Carried) { slices.Reverse(c.SpareNoise) }), "reports", "carries other"},
		"no spare noise":           {firstFinalist, tally(firstFinalist, func(t *wire.Tally) { t.Carries = false }), "submission", "spare noise"},
		"a spare of another sum":   {spare, carried(func(c *wire.Carried) { c.Sum = c.SpareNoise[0] }), "shares", "another sum"},
		"a spare with less noise":  {spare, carried(func(c *wire.Carried) { c.SpareNoise = c.SpareNoise[1:] }), "reports", "no spare noise"},
		"a finalist left out":      {spare, tally(spare, func(t *wire.Tally) { t.Step.Finalists = t.Step.Finalists[1:] }), "ledger", "other finalists"},
		"another weight":           {spare, tally(spare, func(t *wire.Tally) { t.Step.Weight-- }), "ledger", "other finalists or weights"},
		"another width":            {spare, tally(spare, func(t *wire.Tally) { t.NoiseWidth++ }), "step", "other noise"},
		"a smaller charge":         {spare, tally(spare, func(t *wire.Tally) { t.Seal.Cost-- }), "noise", "not charged"},
		"other counts":             {spare, tally(spare, func(t *wire.Tally) { t.Result.Counts[0]++ }), "counts", ""},
		"beside a sealed step":     {spare, tally(droppedLengths, func(t *wire.Tally) { t.Seal = &wire.Seal{} }), "ledger", "no further step"},
		"a finalist over others":   {spare, tally(firstFinalist, func(t *wire.Tally) { t.Seal.Cohort[4] = 9 }), "ledger", "no further step"},
		"in no round":              {spare, func(c *lt.Consortium) { lt.Forge(c, "final/sepsis", func(f *wire.Final) { f.Centred = nil }) }, "ledger", "no step"},
	} {
		c := withSpare().Clone()
		test.forge(c)
		_, err := receipt.NewVerifier(c.Trust).Verify(wire.Encode(c.Receipt(test.number)))
		if failure, _ := errors.AsType[*receipt.Failure](err); failure == nil || failure.Step != test.step || !strings.Contains(err.Error(), test.words) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

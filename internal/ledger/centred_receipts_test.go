package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/board"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
	"github.com/tallyboard/tallyboard/internal/verify/score"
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
	if err != nil || proved.Score != nil || len(proved.Ranking) != 5 {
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
		"a spare with less noise":  {spare, carried(func(c *wire.Carried) { c.SpareNoise = c.SpareNoise[1:] }), "reports", "are not 6 ciphertexts"},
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

// withSums has six finalists on 7,000 records, whose Brier scores in the first round are 0.100, 0.101 and so on, but 0.3 for the last.
// The centred sums have the other five in the opposite order, 0.0005 apart. It calls check before each stage.
func withSums(classes map[int]uint64, check func(*lt.Consortium)) *lt.Consortium {
	c := lt.New(4)
	spec := centredSpec(c, "sepsis")
	finalists := beginFinal(c, spec, equalSets(7, 1000), 6, 0, 0)
	countReports(c, firstSeats(7), finalists...)
	for i, brier := range []uint64{1000, 1010, 1020, 1030, 1040, 3000} {
		layout, counts := form.ShapeOf(spec, c.Tally(finalists[i])), map[int]uint64{}
		for place, total := range []uint64{3000, 500, 500, 3000, 7000 * brier, 7000 * 6000} {
			width := layout.NoiseWidths(form.WidthOf(spec, c.Tally(finalists[i])))[place]
			counts[place] = (total+7*layout.Offsets()[place])*width.Unit() + 7*width.Mean()
		}
		check(c)
		publishAs(c, finalists[i], counts)
	}
	lengths := roundOf(c).Steps[0]
	countReports(c, firstSeats(7), lengths.Number)
	publishLengths(c, lengths, classes)
	sums := roundOf(c).Steps[1].Number
	countReports(c, firstSeats(7), sums)
	check(c)
	publishAs(c, sums, map[int]uint64{0: 7000 * 1020, 1: 7000 * 1015, 2: 7000 * 1010, 3: 7000 * 1005, 4: 7000 * 1000})
	return c
}

func TestACentredRoundRanksByBothRoundsOnceItHasEnded(t *testing.T) {
	boardOf := func(c *lt.Consortium) *board.Board {
		round, v := roundOf(c), c.View()
		var scores []*score.Score
		for n := range lt.Must(v.Board("sepsis/final")).Rows {
			row := lt.Must(wire.Decode[wire.Row](lt.Must(v.EncodedRow("sepsis/final", n))))
			scores = append(scores, lt.Must(score.Of(round.Spec, lt.Must(v.Panel("sepsis/test")), row)))
		}
		return lt.Must(board.New(round.Spec, scores, true).After(round))
	}
	c := withSums(map[int]uint64{20: 7000}, func(c *lt.Consortium) {
		for _, group := range boardOf(c).Groups {
			if slices.ContainsFunc(group.Scores, func(r board.Ranked) bool { return r.Rank != 0 || r.NotRanked == "" }) {
				t.Errorf("before the round has ended, the board has %+v", group.Scores)
			}
		}
	})
	b, round := boardOf(c), roundOf(c)
	first := form.ShapeOf(round.Spec, c.Tally(round.Tallies[0])).SumWidths(form.WidthOf(round.Spec, c.Tally(round.Tallies[0])))[0].Sigma(7) / 7000 / 10_000
	second := float64(round.Last().NoiseWidth) * math.Sqrt(7) / 7000 / 10_000
	for i, r := range b.Groups[0].Scores[:5] {
		want := 0.102 + (0.001*float64(2-i)/first/first+0.0005*float64(i-2)/second/second)/(1/first/first+1/second/second)
		if r.Team != fmt.Sprint("team-", 4-i) || r.Rank != i+1 || math.Abs(*r.RankedAs()-want) > 1e-5 || math.Abs(r.Centred.Deviation*math.Hypot(1/first, 1/second)-1) > 0.01 {
			t.Errorf("%s has the rank %d as %+v, where place %d has %v", r.Team, r.Rank, r.Centred, i+1, want)
		}
	}
	// Fair noise tells them apart, and that of a hospital which cheats does not.
	if top := b.Groups[0].Scores[0]; !top.TiedIfFair.IsZero() || top.Tied[0] != 1 || top.Tied[1] > 4 {
		t.Errorf("the first is tied for %v, or if fair for %v", top.Tied, top.TiedIfFair)
	}
	if last := b.Groups[0].Scores[5]; last.Rank != 6 || last.Centred != nil || math.Abs(*last.RankedAs()-0.3) > 1e-6 || b.Privacy.ShareSpent < 0.99 {
		t.Errorf("the one that was not kept has the rank %d, as %v; %s", last.Rank, *last.RankedAs(), b.Privacy)
	}
	// R3401. 400 patients, whose losses spread by up to 0.289, keep a quarter of their weight. That is worth more than the noise.
	c = withSums(map[int]uint64{20: 6600, 28: 400}, func(*lt.Consortium) {})
	top, bias := boardOf(c).Groups[0].Scores[0], math.Sqrt(400)*0.75*0.289/6700
	if math.Abs(top.Centred.Deviation/bias-1) > 0.03 || top.TiedIfFair[1] < 3 {
		t.Errorf("with lost weight, the first has %+v, and is tied if fair for %v", top.Centred, top.TiedIfFair)
	}
}

// Each case follows an honest history with a write that broken rules might make.
func TestTheAuditFindsAFalseStep(t *testing.T) {
	c := withSums(map[int]uint64{20: 7000}, func(*lt.Consortium) {})
	lengths, sums := roundOf(c).Steps[0], roundOf(c).Steps[1]
	for name, test := range map[string]struct {
		of      *wire.Tally
		change  func(*wire.Tally)
		finding string
	}{
		"nothing":           {sums, func(*wire.Tally) {}, ""},
		"a wild one kept":   {lengths, func(t *wire.Tally) { t.Step.Finalists = roundOf(c).Tallies }, "other finalists"},
		"a lower top":       {sums, func(t *wire.Tally) { t.Step.Top-- }, "or weights"},
		"less noise":        {sums, func(t *wire.Tally) { t.NoiseWidth-- }, "not charged"},
		"cheaper lengths":   {lengths, func(t *wire.Tally) { t.Seal.Cost-- }, "not charged"},
		"another cohort":    {sums, func(t *wire.Tally) { t.Seal.Cohort = t.Seal.Cohort[1:] }, "another cohort"},
		"the sums again":    {sums, func(t *wire.Tally) { t.Number++ }, "out of order"},
		"a spare beside it": {sums, func(t *wire.Tally) { t.Number, t.Step.Kind = t.Number+1, spareStep }, "spare beside"},
	} {
		store, record, outcome := new(merkletree.Memory), audit.NewRecord(), lt.Must(ledger.Genesis(c.Trust))
		for _, block := range c.Blocks {
			store.Apply(outcome.Writes)
			lt.Must(0, record.Observe(outcome.Checkpoint, outcome.Writes))
			outcome = lt.Must(ledger.Apply(store, outcome.Checkpoint, block))
		}
		forged := proto.CloneOf(test.of)
		test.change(forged)
		lt.Must(0, record.Observe(c.At, append(outcome.Writes, merkle.Write{Key: fmt.Append(nil, merkletree.ValuePrefix, "tally/", forged.Number), Value: wire.Encode(forged)})))
		findings := lists.Find(record.Check(), func(c audit.Check) bool { return c.Name == "centred" }).Findings
		if (len(findings) == 0) != (test.finding == "") || !strings.Contains(fmt.Sprint(findings), test.finding) {
			t.Errorf("%s: the findings are %q", name, findings)
		}
	}
}

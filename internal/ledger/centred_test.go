package ledger_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	lengthsStep, sumsStep, spareStep = wire.Step_KIND_LENGTHS, wire.Step_KIND_SUMS, wire.Step_KIND_SPARE
	// lossPlace follows the two rows of two bins.
	lossPlace = 4
)

// decryptionOf makes one up, with these counts at these places.
func decryptionOf(c *lt.Consortium, number uint64, counts map[int]uint64) *wire.Decryption {
	t := c.Tally(number)
	terms := lt.Must(c.View().Terms(t))
	d := &wire.Decryption{Tally: number, Counts: make([]uint64, terms.Decrypted), ShareSet: wire.Hash(nil), Sharing: form.Sharing(terms.Key), Coin: make([]byte, tally.CoinSize)}
	for place, count := range counts {
		d.Counts[place] = count
	}
	if t.Carries {
		d.Carried = carriedOf(len(t.Seal.GetCohort()), 0)
	}
	return d
}

func carriedOf(hospitals int, variant byte) *wire.Carried {
	ciphertext := bytes.Repeat([]byte{variant}, 64)
	return &wire.Carried{Sum: ciphertext, Outcomes: slices.Repeat([][]byte{wire.Hash(nil)}, hospitals), SpareNoise: slices.Repeat([][]byte{ciphertext}, hospitals)}
}

func publishAs(c *lt.Consortium, number uint64, counts map[int]uint64) {
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Decryptions: []*wire.Decryption{decryptionOf(c, number, counts)}})...)
}

// publishLengths has so many records in each of some classes.
func publishLengths(c *lt.Consortium, t *wire.Tally, records map[int]uint64) {
	counts := map[int]uint64{}
	for class := range centred.Classes {
		counts[class] = uint64(len(c.Tally(t.Number).Seal.Cohort))*privacy.Tail*uint64(t.NoiseWidth) + records[class]*privacy.StudyUnit
	}
	publishAs(c, t.Number, counts)
}

// afterFirstRound has seven hospitals of 1,000 records, and six finalists with equal losses.
func afterFirstRound() (*lt.Consortium, []uint64) {
	c := lt.New(4)
	finalists := beginFinal(c, centredSpec(c, "sepsis"), equalSets(7, 1000), 6, 0, 0)
	countReports(c, firstSeats(7), finalists...)
	for _, number := range finalists {
		publishAs(c, number, nil)
	}
	return c, finalists
}

// wantSteps returns the last. Each is sealed, but for those that are dropped and one that is collecting.
func wantSteps(t *testing.T, c *lt.Consortium, kinds ...wire.Step_Kind) *wire.Tally {
	t.Helper()
	steps := roundOf(c).Steps
	if got := lists.Map(steps, func(t *wire.Tally) wire.Step_Kind { return t.Step.Kind }); !slices.Equal(got, kinds) {
		t.Fatalf("the steps are %v, and not %v", got, kinds)
	}
	if len(steps) == 0 {
		return nil
	}
	return steps[len(steps)-1]
}

func wantSpent(t *testing.T, c *lt.Consortium, percent uint64) {
	t.Helper()
	account, budget := lt.Must(c.View().Account("sepsis/test")), roundOf(c).Spec.Noise.Budget
	if 100*account.Spent > percent*budget || 100*account.Spent < (percent-1)*budget || account.Reserved != 0 {
		t.Errorf("the account is %v, and not %d%% of %d", account, percent, budget)
	}
	wantCleanAudit(t, c)
}

func TestACentredRoundKeepsAllButTheFarWorseAndSpendsTheWholeBudget(t *testing.T) {
	c := lt.New(4)
	finalists := beginFinal(c, centredSpec(c, "sepsis"), equalSets(7, 1000), 7, 1, 1)
	countReports(c, firstSeats(7), finalists...)
	// The median is 7,300,000 and the lower quartile 7,150,000, so the limit is 8,200,000. The last two, with no proof and no bins, have no say.
	for i, loss := range []uint64{7_000_000, 8_200_001, 7_100_000, 8_200_000, 7_200_000, 7_300_000, 7_400_000, 0, 0} {
		wantSteps(t, c)
		publishAs(c, finalists[i], map[int]uint64{lossPlace: loss})
	}
	lengths, kept := wantSteps(t, c, lengthsStep), slices.Concat(finalists[:1], finalists[2:7])
	if !slices.Equal(lengths.Step.Finalists, kept) {
		t.Fatalf("it keeps %v of %v", lengths.Step.Finalists, finalists)
	}
	countReports(c, firstSeats(6), lengths.Number)
	if c.Tally(lengths.Number).Seal != nil {
		t.Fatal("the lengths are sealed without a hospital of the cohort")
	}
	countReports(c, []uint32{6}, lengths.Number)
	// With 11 as the top, 400 records would lose a half and 300 three quarters. With 12, all of those lose a half, which is 5%.
	publishLengths(c, lengths, map[int]uint64{10: 6300, 15: 400, 16: 300})
	sums := wantSteps(t, c, lengthsStep, sumsStep)
	if sums.Step.Top != 12 || sums.Step.Weight != 6650 || !slices.Equal(sums.Step.Finalists, kept) {
		t.Fatalf("the sums are %v", sums.Step)
	}
	countReports(c, firstSeats(7), sums.Number)
	// Once they are sealed, nothing brings the spare.
	revokeParty(c, "h0")
	runFor(c, 200_000)
	if roundOf(c).HasEnded() {
		t.Error("the round has ended before its sums are decrypted")
	}
	publishAs(c, sums.Number, nil)
	wantSteps(t, c, lengthsStep, sumsStep)
	if agenda := lt.Must(c.View().Agenda()); !roundOf(c).HasEnded() || len(agenda.Collecting)+len(agenda.Decrypting)+len(agenda.Owing) > 0 || lt.Must(c.View().Board("sepsis/final")).Rows != 9 {
		t.Errorf("the round has not ended, or its board has other rows than the finalists'; the agenda is %v", agenda)
	}
	wantSpent(t, c, 100)
}

// R3400. All the true losses are the same, and one hospital does its worst to the first finalist.
func TestOneHospitalCannotPutAFinalistOutOfACentredRound(t *testing.T) {
	c := lt.New(4)
	spec := centredSpec(c, "sepsis")
	finalists := beginFinal(c, spec, equalSets(5, 1000), 7, 0, 0)
	countReports(c, firstSeats(5), finalists...)
	width := form.ShapeOf(spec, c.Tally(finalists[0])).SumWidths(form.WidthOf(spec, c.Tally(finalists[0])))[0]
	worst := width.Mean() + uint64(spec.Noise.Withdrawals)*10_000
	for i, loss := range []uint64{worst + uint64(3.99*width.Sigma(5)), worst + uint64(4.01*width.Sigma(5)), 0, 0, 0, 0, 0} {
		publishAs(c, finalists[i], map[int]uint64{lossPlace: 7_000_000 + loss})
	}
	if kept := wantSteps(t, c, lengthsStep).Step.Finalists; !slices.Equal(kept, slices.Concat(finalists[:1], finalists[2:])) {
		t.Errorf("it keeps %v of %v", kept, finalists)
	}
	wantCleanAudit(t, c)
}

func TestTheSpareTakesThePlaceOfAStepThatAHospitalDoesNotFinish(t *testing.T) {
	for name, fail := range map[string]func(c *lt.Consortium, step uint64){
		"silent":  func(c *lt.Consortium, _ uint64) { runFor(c, 70_000) },
		"stalls":  func(c *lt.Consortium, _ uint64) { runFor(c, 70_000, "h6") },
		"revoked": func(c *lt.Consortium, _ uint64) { revokeParty(c, "h6") },
		"lies": func(c *lt.Consortium, step uint64) {
			c.Block(c.Vouches(c.Quorum(), &wire.Vouch{FalseReports: []*wire.ReportRef{lt.MadeUp(step, 6, "false")}})...)
		},
		"claims a failure": func(c *lt.Consortium, step uint64) {
			c.Accept(c.Entry("h6", &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: c.At.Height, Failures: []uint64{step}}}}))
			runFor(c, 70_000, "h6")
		},
	} {
		for _, kinds := range [][]wire.Step_Kind{{lengthsStep}, {lengthsStep, sumsStep}} {
			t.Run(name+" at "+kinds[len(kinds)-1].String(), func(t *testing.T) {
				c, finalists := afterFirstRound()
				if lengths := wantSteps(t, c, lengthsStep); len(kinds) == 2 {
					countReports(c, firstSeats(7), lengths.Number)
					publishLengths(c, lengths, map[int]uint64{20: 7000})
				}
				step := wantSteps(t, c, kinds...).Number
				countReports(c, firstSeats(6), step)
				fail(c, step)
				spare := wantSteps(t, c, append(kinds, spareStep)...)
				if spare.Seal == nil || !slices.Equal(spare.Step.Finalists, finalists) {
					t.Fatalf("the spare is %v", spare)
				}
				// The missing report comes after all, and members vouch for a sum that they could not have had.
				countReports(c, firstSeats(7), step, spare.Number)
				c.Block(c.Vouches(c.Quorum(), &wire.Vouch{Decryptions: []*wire.Decryption{decryptionOf(c, step, nil)}})...)
				if dropped := c.Tally(step); dropped.Dropped == nil || dropped.Seal != nil || dropped.Result != nil {
					t.Fatalf("beside the spare, the step is %v", dropped)
				}
				publishAs(c, spare.Number, nil)
				wantSteps(t, c, append(kinds, spareStep)...)
				wantSpent(t, c, uint64(90+5*len(kinds)))
			})
		}
	}
}

func TestACentredRoundHasTheCohortOfItsFirstRound(t *testing.T) {
	c := lt.New(4)
	finalists := beginFinal(c, centredSpec(c, "sepsis"), equalSets(7, 1000), 5, 0, 0)
	countReports(c, firstSeats(5), finalists...)
	runFor(c, 70_000)
	countReports(c, firstSeats(5), finalists...) // with wider noise
	for _, number := range finalists {
		publishAs(c, number, nil)
	}
	lengths := wantSteps(t, c, lengthsStep)
	countReports(c, firstSeats(7), lengths.Number)
	publishLengths(c, lengths, map[int]uint64{20: 5000})
	sums := wantSteps(t, c, lengthsStep, sumsStep).Number
	countReports(c, firstSeats(7), sums)
	if cohort := c.Tally(sums).Seal.GetCohort(); !slices.Equal(cohort, firstSeats(5)) {
		t.Errorf("the sums are over %v", cohort)
	}
	wantSpent(t, c, 100)
}

func TestAFinalWithFewProvedFinalistsGivesThemTheWholeBudget(t *testing.T) {
	for _, field := range [][3]int{{1, 0, 0}, {4, 0, 0}, {4, 3, 0}, {4, 0, 1}, {5, 3, 2}} {
		c := lt.New(4)
		spec := centredSpec(c, "sepsis")
		finalists := beginFinal(c, spec, equalSets(5, 1000), field[0], field[1], field[2])
		countReports(c, firstSeats(5), finalists...)
		for _, number := range finalists {
			publishAs(c, number, nil)
		}
		if roundOf(c) != nil || c.Tally(finalists[0]).Carries {
			t.Errorf("%v get a centred round", field)
		}
		wantWholeBudget(t, c, spec, finalists, 5)
		wantCleanAudit(t, c)
	}
}

func TestIfTooFewFinalistsAreLeftToCentreTheSpareRanksThem(t *testing.T) {
	c := lt.New(4)
	finalists := beginFinal(c, centredSpec(c, "sepsis"), equalSets(5, 1000), 5, 0, 0)
	c.Pass(lt.SetAsideMotion(c.Tally(finalists[4]).Id, wire.Grounds_GROUNDS_OVERRUN))
	countReports(c, firstSeats(5), finalists[:4]...)
	for _, number := range finalists[:4] {
		publishAs(c, number, nil)
	}
	wantSteps(t, c, spareStep)
	wantSpent(t, c, 76)
}

func TestAPostponedFinalistNeitherHoldsNorJoinsACentredRound(t *testing.T) {
	c := lt.New(4)
	finalists := beginFinal(c, centredSpec(c, "sepsis"), equalSets(5, 1000), 6, 0, 0)
	countReports(c, firstSeats(5), finalists[:5]...)
	runFor(c, 70_000, "h0", "h1", "h2", "h3", "h4") // each runs out of time on the last
	for _, number := range finalists[:5] {
		publishAs(c, number, nil)
	}
	lengths := wantSteps(t, c, lengthsStep)
	runFor(c, 5_000)
	countReports(c, firstSeats(5), lengths.Number, finalists[5])
	publishAs(c, finalists[5], nil)
	wantSteps(t, c, lengthsStep)
	publishLengths(c, lengths, map[int]uint64{20: 5000})
	sums := wantSteps(t, c, lengthsStep, sumsStep)
	countReports(c, firstSeats(5), sums.Number)
	if !slices.Equal(sums.Step.Finalists, finalists[:5]) {
		t.Errorf("the sums are of %v", sums.Step.Finalists)
	}
	wantSpent(t, c, 100)
}

func TestNobodyCanSetAStepAsideOrChangeWhatAFinalistCarries(t *testing.T) {
	c := lt.New(4)
	finalists := beginFinal(c, centredSpec(c, "sepsis"), equalSets(5, 1000), 5, 0, 0)
	countReports(c, firstSeats(5), finalists...)
	vouch := func(member uint32, carried *wire.Carried) {
		d := decryptionOf(c, finalists[0], nil)
		d.Carried = carried
		c.Block(c.Vouch(member, &wire.Vouch{Decryptions: []*wire.Decryption{d}}))
	}
	honest, longSum, longHash, longNoise := carriedOf(5, 0), carriedOf(5, 0), carriedOf(5, 0), carriedOf(5, 0)
	longSum.Sum, longHash.Outcomes[4], longNoise.SpareNoise[4] = make([]byte, 65), make([]byte, 33), make([]byte, 65)
	for _, misshapen := range []*wire.Carried{nil, {}, carriedOf(6, 0), longSum, longHash, longNoise} {
		vouch(1, misshapen)
	}
	if progress := lt.Must(c.View().Progress(finalists[0])); len(progress.Claims) > 0 {
		t.Fatalf("the ledger has taken %v", progress.Claims)
	}
	vouch(0, carriedOf(5, 1))
	vouch(2, honest)
	vouch(3, honest)
	if c.Tally(finalists[0]).Result != nil {
		t.Fatal("members who differ on what is carried have made a quorum")
	}
	vouch(1, honest)
	if carried := c.Tally(finalists[0]).Result.GetCarried(); !bytes.Equal(carried.GetSum(), honest.Sum) {
		t.Fatalf("it carries %v", carried)
	}
	for _, number := range finalists[1:] {
		publishAs(c, number, nil)
	}
	lengths := wantSteps(t, c, lengthsStep)
	err := c.Block(c.Approve(0, lt.SetAsideMotion(lengths.Id, wire.Grounds_GROUNDS_OVERRUN))).Verdicts[0]
	if wire.ReasonOf(err) != wire.Reason_REASON_NOT_ALLOWED {
		t.Errorf("a motion to set a step aside gets %v", err)
	}
}

func recoverLedger(c *lt.Consortium, mayHaveLost bool) {
	outcome := lt.Must(ledger.Apply(c.Store, c.At, &wire.Block{Height: c.At.Height + 1, TimeMs: c.At.TimeMs + 100, Recovered: true, MayHaveLost: mayHaveLost}))
	c.Store.Apply(outcome.Writes)
	c.At, c.Blocks = outcome.Checkpoint, append(c.Blocks, outcome.Block)
}

// Blocks that are given up may have sealed the sums, or the spare, from any point after the first round's seal.
func TestAfterARecoveryThatMayHaveLostBlocksNeitherSumsNorSpareAreSealed(t *testing.T) {
	for reached := range 6 {
		for _, mayHaveLost := range []bool{false, true} {
			c := lt.New(4)
			finalists := beginFinal(c, centredSpec(c, "sepsis"), equalSets(5, 1000), 5, 0, 0)
			countReports(c, firstSeats(5), finalists...)
			goOn := func() {
				agenda := lt.Must(c.View().Agenda())
				for _, number := range agenda.Decrypting {
					publishAs(c, number, nil)
				}
				for _, number := range agenda.Collecting {
					countReports(c, firstSeats(5), number)
				}
			}
			for range reached {
				goOn()
			}
			wasSealed := roundOf(c).Last() != nil
			recoverLedger(c, mayHaveLost)
			for range 6 {
				goOn()
			}
			runFor(c, 70_000)
			if round := roundOf(c); !round.HasEnded() || round.Spent < round.Spec.Noise.Budget/100*99 || (round.Last() != nil) != (wasSealed || !mayHaveLost) || form.IsSpare(round.Last()) {
				t.Errorf("after %d stages and a recovery that may have lost blocks (%v), the steps are %v", reached, mayHaveLost, round.Steps)
			}
			wantCleanAudit(t, c)
		}
	}
}

// The audit works those kept, the top class and every charge out by itself.
func TestTheAuditAgreesWithTheRulesOnDrawnCentredRounds(t *testing.T) {
	for seed := range uint64(12) {
		random, c := rand.New(rand.NewPCG(seed, 3400)), lt.New(4)
		spec, hospitals := centredSpec(c, "sepsis"), 5+random.IntN(4)
		spec.Noise.Budget, spec.Targets[0].Loss.Parts = 1e8+random.Uint64N(2e9), 1+random.Uint32N(19)
		finalists, spread := beginFinal(c, spec, equalSets(hospitals, 1000), 5+random.IntN(10), random.IntN(3), random.IntN(2)), uint64(1e4)<<random.IntN(8)
		countReports(c, firstSeats(uint32(hospitals)), finalists...)
		for _, number := range finalists {
			publishAs(c, number, map[int]uint64{lossPlace: random.Uint64N(spread) << (random.IntN(5) / 4 * 4)})
		}
		lengths, records := wantSteps(t, c, lengthsStep), map[int]uint64{}
		countReports(c, firstSeats(uint32(hospitals)), lengths.Number)
		for range 100 * hospitals {
			records[min(int(seed)+int(6*random.ExpFloat64()), centred.Classes-1)] += 10
		}
		publishLengths(c, lengths, records)
		if sums := wantSteps(t, c, lengthsStep, sumsStep); seed%3 > 0 {
			countReports(c, firstSeats(uint32(hospitals)), sums.Number)
		} else {
			runFor(c, 70_000)
		}
		if account := lt.Must(c.View().Account("sepsis/test")); roundOf(c).Last() == nil || account.Spent > spec.Noise.Budget {
			t.Errorf("seed %d: the round has no last step, or has spent %d of %d", seed, account.Spent, spec.Noise.Budget)
		}
		wantCleanAudit(t, c)
	}
}

// Hospitals report or not, lie and are revoked, finalists are set aside, members change and the ledger is recovered, in a drawn order.
func TestWhateverHappensACentredRoundEndsWithinItsBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("plays 150 finals")
	}
	ends := map[string]int{}
	for seed := range uint64(150) {
		random, c := rand.New(rand.NewPCG(seed, 3401)), lt.New(4)
		spec, hospitals := centredSpec(c, "sepsis"), uint32(5+random.IntN(4))
		spec.SilenceMs, spec.StallMs, spec.FinalPatienceMs = 2000, 4000, 4000
		finalists := beginFinal(c, spec, equalSets(int(hospitals), 1000), 5+random.IntN(3), random.IntN(2), random.IntN(2))
		agenda, seat := func() *wire.Agenda { return lt.Must(c.View().Agenda()) }, func() uint32 { return random.Uint32N(hospitals) }
		goOn := func(missOneIn int) {
			for _, number := range agenda().Decrypting {
				if random.IntN(missOneIn) > 0 {
					publishAs(c, number, map[int]uint64{0: random.Uint64N(1 << 22)})
				}
			}
			for _, number := range agenda().Collecting {
				if random.IntN(missOneIn) > 0 {
					countReports(c, slices.DeleteFunc(firstSeats(hospitals), func(uint32) bool { return random.IntN(3*missOneIn) == 0 }), number)
				}
			}
		}
		for range 16 {
			switch collecting := agenda().Collecting; random.IntN(40) {
			case 0:
				c.Block(renouncing(c, lt.HospitalName(seat())))
			case 1, 2:
				motion := lt.SetAsideMotion(c.Tally(finalists[random.IntN(len(finalists))]).Id, wire.Grounds_GROUNDS_OVERRUN)
				c.Block(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, motion) })...)
			case 3, 4:
				recoverLedger(c, random.IntN(2) == 0)
			case 5:
				c.Change(&wire.Change{Roster: c.Roster().Epoch, Threshold: c.Roster().Threshold})
			case 6, 7:
				if len(collecting) > 0 {
					c.Block(c.Vouches(c.Quorum(), &wire.Vouch{FalseReports: []*wire.ReportRef{lt.MadeUp(collecting[0], seat(), "false")}})...)
				}
			case 8, 9, 10, 11, 12:
				runFor(c, 8000, lists.Map(firstSeats(seat()+1), lt.HospitalName)...)
			default:
				goOn(8)
			}
		}
		for range 10 {
			goOn(1 << 30)
		}
		round, account := roundOf(c), lt.Must(c.View().Account("sepsis/test"))
		lasts := lists.Count(round.Steps, func(t *wire.Tally) bool { return t.Seal != nil && t.Step.Kind != lengthsStep })
		if lasts > 1 || account.Spent+account.Reserved > spec.Noise.Budget || (round.Sealed != nil && !round.HasEnded()) {
			t.Errorf("seed %d: the steps are %v, and the account %v", seed, round.Steps, account)
		}
		ends[round.Last().GetStep().GetKind().String()]++
		wantCleanAudit(t, c)
	}
	if len(ends) < 3 {
		t.Errorf("the rounds ended only as %v", ends)
	}
}

// C3700. The row proof lets a hospital take no more off a finalist than this, in deviations of the sums' noise at an epsilon of 8.
func TestWithdrawalsMoveACentredSumByUnderTwoDeviations(t *testing.T) {
	for _, hospitals := range []int{5, 7, 1000} {
		for top := range centred.Classes {
			r := centred.Round{Finalists: 60, Steps: 10_000, Weighed: true, Top: top}
			sigma := r.Sigma(1_052_000_000*centred.WeighedPercent/100, hospitals)
			statement, _ := r.Statement(nil, 1000, form.MaxCentredWithdrawals, sigma)
			most := slices.Max(statement.Bounds[r.Finalists:][:r.Finalists])
			if moved := float64(most) / float64(sigma) / math.Sqrt(float64(hospitals)); moved > 1.75 {
				t.Errorf("among %d hospitals, with the top class %d, it is %.2f", hospitals, top, moved)
			}
		}
	}
}

func TestTermsThatCannotHaveACentredRound(t *testing.T) {
	c := lt.New(4)
	for name, change := range map[string]func(*wire.ChallengeSpec){
		"no sealed final": func(s *wire.ChallengeSpec) { s.SealedFinal, s.NoBoard, s.Noise.ScoresPerTeam = false, false, 5 },
		"no noise":        func(s *wire.ChallengeSpec) { s.Noise = nil },
		"no proofs": func(s *wire.ChallengeSpec) {
			s.Inference, s.Scales, s.MaxProofCost = wire.Inference_INFERENCE_OFF, nil, 0
		},
		"no summed loss":    func(s *wire.ChallengeSpec) { s.Targets[0].Loss = nil },
		"another figure":    func(s *wire.ChallengeSpec) { s.RankBy = "auroc" },
		"three withdrawals": func(s *wire.ChallengeSpec) { s.Noise.Withdrawals = 3 }, // C3700
		"three classes":     func(s *wire.ChallengeSpec) { s.Targets[0].Classes = []string{"a", "b", "c"} },
	} {
		spec := centredSpec(c, "sepsis")
		change(spec)
		if err := c.Block(c.Approve(0, lt.ChallengeMotion(spec))).Verdicts[0]; err == nil || !strings.Contains(err.Error(), "centred_round") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

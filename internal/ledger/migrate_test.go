package ledger_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// These tests start from states that the released versions' own code made. ledgertest/testdata/scenes_test.go says what each scene holds.

// fromEachVersion runs a test on a scene as each version from the first one on left it.
func fromEachVersion(t *testing.T, first int, scene string, test func(*testing.T, *stage)) {
	for v := first; v <= 3; v++ {
		t.Run(fmt.Sprint(scene, " from ", v), func(t *testing.T) {
			t.Parallel()
			test(t, &stage{Consortium: lt.Stored(v, scene)})
		})
	}
}

func (s *stage) agenda() *wire.Agenda { return lt.Must(s.View().Agenda()) }

// earlierIsBetter gives the merits of scores.
func earlierIsBetter(t *wire.Tally) int64 { return -int64(cmp.Or(t.Rescores, t.Number)) }

// finish has every party do all that the ledger asks of it. Reports are real, unless their model is proved.
func (s *stage) finish() {
	for before := ""; before != string(s.At.Root); {
		before = string(s.At.Root)
		s.StateMerits(earlierIsBetter)
		if under := lt.Must(s.View().Reconfiguration()); under != nil {
			s.dealAll()
			s.Reshare()
			s.Block(lt.Each(s.Everyone(), func(m uint32) []byte { return s.HandOver(m, under.Change) })...)
		}
		s.dealAll()
		s.Block(s.Vouches(s.Quorum(), &wire.Vouch{Jobs: s.agenda().Jobs})...)
		for _, number := range s.agenda().Collecting {
			s.reportInFull(number)
		}
		for _, number := range s.agenda().Decrypting {
			if s.hasRealReports(number) {
				s.Block(s.Vouches(s.Quorum(), &wire.Vouch{Decryptions: []*wire.Decryption{s.Decryption(number)}})...)
			} else {
				s.PretendToPublish(number)
			}
		}
	}
}

func (s *stage) dealAll() {
	for s.agenda().Ceremony != 0 {
		s.Block(slices.DeleteFunc(lt.Each(s.Everyone(), s.Dealing), func(entry []byte) bool { return entry == nil })...)
	}
}

func (s *stage) reportInFull(number uint64) {
	t, vouch := s.Tally(number), new(wire.Vouch)
	for _, seat := range lt.Must(s.View().Asked(t)) {
		s.Block(s.Working(lt.HospitalName(seat)))
		if t.Proof == nil {
			vouch.Reports = append(vouch.Reports, s.Keep(number, seat, s.Report(number, seat)))
		} else {
			vouch.Reports = append(vouch.Reports, lt.MadeUp(number, seat, "anew"))
		}
	}
	s.Block(s.Vouches(s.Quorum(), vouch)...)
}

func (s *stage) hasRealReports(number uint64) bool {
	return s.Blobs[string(s.Tally(number).Seal.Reports[0])] != nil
}

// lasting describes what a migration must leave as it is: sealed tallies, rows, enrolments, keys, cells and budgets.
func (s *stage) lasting() (all []proto.Message) {
	v := s.View()
	for number := range s.agenda().Tallies {
		if t := s.Tally(number + 1); t.Seal != nil {
			all = append(all, t)
		}
	}
	for _, name := range lt.Must(v.Directory()).Challenges {
		challenge := lt.Must(v.Challenge(name))
		all = append(all, challenge, state.Keys.Must(v, state.NumberID(challenge.KeyEpoch)), lt.Must(v.Board(name)), lt.Must(v.Board(form.FinalPanel(name))))
		for _, name := range []string{form.TestPanel(name), form.FinalPanel(name), form.TrainingPanel(name)} {
			panel, account := state.Panels.Get(v, name), lt.Must(v.Account(name))
			all = append(all, &wire.Panel{Cells: panel.GetCells(), Patches: panel.GetPatches()}, &wire.Account{Spent: account.Spent, Reserved: account.Reserved})
			for _, seat := range panel.GetSeats() {
				all = append(all, lt.Must(v.Enrolment(name, seat.Hospital)))
			}
		}
	}
	return all
}

func TestEveryKindOfPendingWorkEndsAfterAMigration(t *testing.T) {
	for scene, first := range map[string]int{
		"scores": 1, "second": 1, "final": 1, "proved": 1, "training": 1, "founding": 1, "resharing": 1, "handover": 1, "pairs": 2,
	} {
		fromEachVersion(t, first, scene, func(t *testing.T, s *stage) {
			was, pending, base := s.lasting(), s.agenda(), s.At
			if len(pending.Collecting)+len(pending.Decrypting) == 0 && pending.Ceremony == 0 {
				t.Fatal("the scene has nothing pending")
			}
			s.Migrate()
			if !slices.EqualFunc(was, s.lasting(), proto.Equal) || !proto.Equal(state.Bases.Get(s.View().View, state.Only), base) || s.At.Rules != version.Rules {
				t.Fatal("the migration has changed what must last, or names another base")
			}
			s.finish()
			left := s.agenda()
			if len(left.Collecting)+len(left.Decrypting)+len(left.Jobs)+len(left.Owing)+len(left.Rescoring) > 0 || left.Ceremony != 0 || lt.Must(s.View().Reconfiguration()) != nil {
				t.Fatalf("this is left: %v", left)
			}
			if roster := lt.Must(s.View().Roster()); roster.KeyEpoch == 0 || roster.KeyIsInherited || (roster.Epoch == 1) != (scene == "resharing" || scene == "handover") {
				t.Errorf("the members are %v", roster)
			}
			for _, id := range pending.Jobs {
				if job := s.Job(id); job.Stopped != nil || job.Finished != job.Spec.Rounds+1 {
					t.Errorf("the job of %s ended after %d rounds", job.Team, job.Finished)
				}
			}
			for number := uint64(1); number <= left.Tallies; number++ {
				s.checkEnded(t, number, number > pending.Tallies || slices.Contains(pending.Collecting, number))
			}
		})
	}
}

func (s *stage) checkEnded(t *testing.T, number uint64, wasUnsealed bool) {
	tally := s.Tally(number)
	if tally.Result == nil || (wasUnsealed && tally.ReportFormat != version.Reports.Newest()) {
		t.Fatalf("tally %d is %v", number, tally)
	}
	if wasUnsealed && len(tally.Seal.Cohort) != len(lt.Must(s.View().Panel(tally.Panel)).Seats) {
		t.Errorf("tally %d covers only %v", number, tally.Seal.Cohort)
	}
	if tally.Job == nil && s.hasRealReports(number) {
		if _, err := receipt.NewVerifier(s.Trust).Verify(wire.Encode(s.Receipt(number))); err != nil {
			t.Errorf("the receipt of %d: %v", number, err)
		}
	}
}

func TestOnlyTheFirstBlockAfterARecoveryRunsOnOldState(t *testing.T) {
	fromEachVersion(t, 1, "scores", func(t *testing.T, s *stage) {
		entry := s.Approve(1, s.HospitalMotion("newcomer"))
		if _, err := ledger.Apply(s.Store, s.At, &wire.Block{Height: s.At.Height + 1}); !errors.Is(err, ledger.ErrOldRules) {
			t.Errorf("another block gives %v", err)
		}
		_, unranked := s.View().EpochsOf("sepsis")
		for _, err := range []error{ledger.Try(s.Store, s.At, entry), s.refusal("ada"), unranked} {
			if wire.ReasonOf(err) != wire.Reason_REASON_NOT_OPEN {
				t.Errorf("before the migration, a request gets %v", err)
			}
		}
		s.RecoveredAt = s.At.Height + 1
		if outcome := s.Block(entry); len(outcome.Block.Entries) > 0 || outcome.Verdicts[0] == nil || len(s.agenda().Offers) > 0 {
			t.Errorf("the block that migrates took an entry, or kept an offer: %v", outcome.Verdicts)
		}
		// The approval from before still counts, and the team sends its model again.
		s.Accept(entry)
		lt.Must(s.View().Hospital("newcomer"))
		s.Save("bob", "sepsis", "offered")
	})
}

func TestAMigrationThatCannotProceedSaysWhy(t *testing.T) {
	for want, spoil := range map[string]func(*lt.Consortium){
		"lacks tally/3":      func(c *lt.Consortium) { c.ForgeBytes("tally/3", func([]byte) []byte { return nil }) },
		"reading row/sepsis": func(c *lt.Consortium) { c.ForgeBytes("row/sepsis/0", func([]byte) []byte { return []byte{0xff} }) },
		"tally 2: this program is too old": func(c *lt.Consortium) {
			lt.Forge(c, "tally/2", func(t *wire.Tally) { t.ReportFormat = version.Rules + 1 })
		},
	} {
		c := lt.Stored(3, "scores")
		spoil(c)
		outcome, err := ledger.Apply(c.Store, c.At, &wire.Block{Height: c.At.Height + 1, Recovered: true})
		if said := fmt.Sprint(err); outcome != nil || !strings.Contains(said, want) || !strings.Contains(said, "version 3 at height") {
			t.Errorf("got %v, and want %q", err, want)
		}
	}
}

// F451. A hospital draws other noise in the new format, so its earlier report must never be in a sum, and a sum that is sealed never made again.
func TestNoTwoDrawsOfNoiseOnATallyCanBothBeOpened(t *testing.T) {
	fromEachVersion(t, 1, "scores", func(t *testing.T, s *stage) {
		const sealed, collecting = 2, 3
		seal, earlier := s.Tally(sealed).Seal, lt.Must(s.View().Progress(collecting)).Candidates
		asItWas := s.Tally(collecting)
		s.Migrate()
		for _, candidate := range earlier {
			report, author, _ := identity.Parse[wire.Report](s.Trust.ID, s.Blobs[string(candidate.Hash)])
			if _, err := lt.Must(s.View().Form(s.Tally(collecting), lt.HospitalName(candidate.Seat))).Sent(report, author); wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT {
				t.Errorf("a member that is sent an earlier report says %v", err)
			}
			ref := &wire.ReportRef{Tally: collecting, Seat: candidate.Seat, Hash: candidate.Hash, NoiseWidth: asItWas.NoiseWidth, AskedAgain: asItWas.AskedAgain}
			s.Block(s.Vouches(s.Everyone(), &wire.Vouch{Reports: []*wire.ReportRef{ref}})...)
		}
		if counted := lt.Must(s.View().Progress(collecting)).Candidates; len(earlier) != 4 || len(counted) > 0 {
			t.Errorf("of %d earlier reports, %d are still vouched for", len(earlier), len(counted))
		}
		for seat := range uint32(5) {
			if owed := ledger.DutyOn(lt.Must(s.View().Hospital(lt.HospitalName(seat))), form.TestPanel("sepsis")).Owed; !slices.Equal(owed, []uint64{collecting}) {
				t.Errorf("seat %d owes %v", seat, owed)
			}
		}
		s.report(sealed, firstSeats(5)...)
		s.finish()
		if !proto.Equal(s.Tally(sealed).Seal, seal) {
			t.Error("the sealed tally has another sum")
		}
	})
}

// Version 1's words on a plaintext had no merit, so one member's would be the median of all.
func TestOneMemberCannotGiveTheMeritOfATallyThatWasHalfPublished(t *testing.T) {
	s := &stage{Consortium: lt.Stored(1, "scores").Migrate()}
	s.Block(lt.Each([]uint32{3, 0, 1}, func(member uint32) []byte {
		d := s.Decryption(2)
		d.Merit = map[bool]int64{true: 1000, false: 7}[member == 3]
		return s.Vouch(member, &wire.Vouch{Decryptions: []*wire.Decryption{d}})
	})...)
	if best := state.Contenders.Get(s.View(), "sepsis/test/bob").GetBests(); len(best) != 1 || best[0].Best.Merit != 7 {
		t.Errorf("bob's best is %v", best)
	}
}

func TestAHospitalGetsACoinForItsCommitmentInTheNewFormat(t *testing.T) {
	fromEachVersion(t, 1, "proved", func(t *testing.T, s *stage) {
		formOf := func() *form.Form { return lt.Must(s.View().Form(s.Tally(1), "h0")) }
		if lt.Must(s.View().FirstCommitment(formOf())) == nil {
			t.Fatal("the scene has no commitment")
		}
		s.Migrate().Commit(1, 0, someResults)
		first := lt.Must(identity.Verify[wire.ResultCommitment](s.Trust.ID, lt.Must(s.View().FirstCommitment(formOf()))))
		if _, coin := s.Coin(1, 0, someResults, s.Quorum()); !bytes.Equal(first.Digest, someResults) || !coin.InBlock {
			t.Errorf("the ledger holds it to %x", first.Digest)
		}
	})
}

func TestWorkOfVersion1KeepsItsFiguresAndLaterWorkTakesTheNewest(t *testing.T) {
	fromEachVersion(t, 1, "before-final", func(t *testing.T, s *stage) {
		old, want := max(s.Tally(1).Figures, 1), version.Figures.Newest()
		later := s.Migrate().Pretend("bob", "sepsis", "later")
		s.close()
		s.finish()
		if old == 1 { // those read other counts
			want = 1
		}
		figures := func(number uint64) uint32 { return max(s.Tally(number).Figures, 1) }
		if adas, bobs := later+1, later+2; figures(1) != old || figures(adas) != want || figures(bobs) != version.Figures.Newest() {
			t.Errorf("the figures are %d for the old score, %d for its finalist, and %d for a later one", figures(1), figures(adas), figures(bobs))
		}
	})
}

func (s *stage) settled() []uint32 { return s.epochs().GetRanked().GetSeats() }

// F100. Members find only now that ada's best is its first. After that, one hospital is revoked and five join.
func TestAClosedResultStandsAfterAMigration(t *testing.T) {
	for scene, want := range map[string]struct{ first, hospitals int }{"closed": {1, 10}, "moved-on": {2, 5}} {
		fromEachVersion(t, want.first, scene, func(t *testing.T, s *stage) {
			rows := lt.Must(s.View().Board("sepsis")).Rows
			s.Migrate().StateMerits(earlierIsBetter)
			s.wait(5*time.Second, nil)
			result := s.settled()
			if len(result) != want.hospitals || len(s.agenda().Collecting) > 0 || lt.Must(s.View().Board("sepsis")).Rows != rows || !lt.Must(s.View().RanksEveryBest("sepsis")) {
				t.Fatalf("the result is over %v, and %v are collecting", result, s.agenda().Collecting)
			}
			s.revoke(0)
			for seat := range uint32(5) {
				name := lt.HospitalName(10 + seat)
				s.Pass(s.HospitalMotion(name))
				s.Block(s.Enrol(name, "sepsis", 20, 0))
			}
			s.Rest(7 * time.Hour.Milliseconds())
			s.serve(nil, firstSeats(9, 0)...)
			if !slices.Equal(s.settled(), result) {
				t.Errorf("the result over %v gave way to %v", result, s.settled())
			}
		})
	}
}

// F48. Versions 1 and 2 did not know each team's best.
func TestATeamsBestFromBeforeTheMigrationStaysItsBest(t *testing.T) {
	for v := 1; v <= 2; v++ {
		s := &stage{Consortium: lt.Stored(v, "open").Migrate()}
		s.revoke(9)
		s.wait(5*time.Second, nil, firstSeats(9)...)
		if len(s.agenda().Collecting) > 0 || len(s.settled()) != 10 {
			t.Errorf("from version %d, the board moves before anyone's best is known", v)
		}
		s.StateMerits(earlierIsBetter)
		s.save("eve")
		s.serve(nil, firstSeats(9)...)
		if strong, weak := s.status(1).RescoredAs, s.status(3).RescoredAs; strong == 0 || weak != 0 || len(s.settled()) == 10 {
			t.Errorf("from version %d, ada's best is scored again as %d, its latest as %d, and the board is over %v", v, strong, weak, s.settled())
		}
	}
}

func TestABoardThatAnEarlierVersionLeftSplitIsMended(t *testing.T) {
	fromEachVersion(t, 1, "split", func(t *testing.T, s *stage) {
		const before, during = 1, 2
		s.Migrate().StateMerits(earlierIsBetter)
		s.serve(nil, firstSeats(9)...)
		s.wait(15*time.Second, nil)
		s.Rest(7 * time.Hour.Milliseconds())
		s.serve(nil, firstSeats(9)...)
		if again := s.status(before).RescoredAs; again == 0 || !slices.Equal(s.Tally(again).GetSeal().GetCohort(), s.Tally(during).Seal.Cohort) || len(s.settled()) != 5 {
			t.Fatal("the two teams are ranked apart")
		}
		s.Accept(s.Working("h9"))
		s.serve(nil, firstSeats(10)...)
		if again := s.status(during).RescoredAs; again == 0 || len(s.Tally(again).GetSeal().GetCohort()) != 10 || len(s.settled()) != 10 {
			t.Error("the hospital is back, and a submission has no score over everyone")
		}
	})
}

// Each wait is half over at the migration, after which the other hospitals report again.
func TestLeasesGoOnFromTheTimersOfVersion1(t *testing.T) {
	for scene, rest := range map[string]time.Duration{"lease": 2 * time.Second, "claim": 20 * time.Second} {
		s := &stage{Consortium: lt.Stored(1, scene).Migrate()}
		s.report(1, firstSeats(9)...)
		if waited := s.wait(4*rest, s.sealed(1), 9); (waited - rest).Abs() > time.Second {
			t.Errorf("%s: the rest of %v took %v", scene, rest, waited)
		}
	}
}

// F440
func TestAGrowthThatIsUnderWayAtTheMigrationIsHeldToTheNewRules(t *testing.T) {
	for scene, members := range map[string]int{"growth": 4, "ready-growth": 10, "harmless-growth": 9} {
		s := &stage{Consortium: lt.Stored(2, scene)}
		change := lt.Must(s.View().Reconfiguration()).Change
		s.Migrate()
		s.finish()
		if len(s.Everyone()) != members {
			t.Errorf("%s: there are %d members", scene, len(s.Everyone()))
		} else if members == 4 {
			if err := ledger.Try(s.Store, s.At, s.Approve(0, lt.ChangeMotion(change))); !strings.Contains(fmt.Sprint(err), "add --expose") {
				t.Errorf("asked for again: %v", err)
			}
			s.Change(s.Exposing(change))
		}
	}
}

func TestAQueueOfSecondScoresEndsOnAPanelThatTheMigrationLeavesNoCell(t *testing.T) {
	s := &stage{Consortium: lt.Stored(3, "two-large")}
	lt.Forge(s.Consortium, "queued/1", func(link *wire.Queued) { link.Tally = 1 })
	lt.Forge(s.Consortium, "agenda", func(agenda *wire.Agenda) {
		agenda.Rescoring = []*wire.RescoreQueue{{Panel: form.TestPanel("sepsis"), First: 1, Last: 1}}
	})
	s.Migrate()
	if left := s.agenda(); len(left.Rescoring) > 0 || left.Tallies != 2 {
		t.Errorf("this is left: %v", left)
	}
}

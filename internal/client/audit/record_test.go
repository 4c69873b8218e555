package audit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// TestRecord follows an honest history with one write that broken rules might make.
// In that history ada has used her quota on 10 hospitals, and bob's tally 21 is not sealed.
func TestRecord(t *testing.T) {
	c := ledgertest.New(1)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 10), "ada", "bob")
	for i := range 20 {
		c.Pretend("ada", "sepsis", fmt.Sprint(i))
	}
	c.Save("bob", "sepsis", "open")
	v := c.View()
	history := []*ledger.Outcome{ledgertest.Must(ledger.Genesis(c.Trust))}
	store := new(merkletree.Memory)
	for i, block := range c.Blocks {
		store.Apply(history[i].Writes)
		history = append(history, ledgertest.Must(ledger.Apply(store, history[i].Checkpoint, block)))
	}

	now, today := &wire.Moment{Height: c.At.Height + 1, TimeMs: c.At.TimeMs}, ledger.Day(c.At.TimeMs)
	tally := func(number uint64, change func(*wire.Tally)) *wire.Tally { return changed(c.Tally(number), change) }
	saved := func(team, model string, day uint32) *wire.Tally {
		return &wire.Tally{Number: 22, Team: team, Saved: now, Submission: c.Submission(team, "sepsis", model, day)}
	}
	sealed := func(seats ...uint32) *wire.Tally {
		return tally(21, func(t *wire.Tally) { t.Seal = &wire.Seal{At: now, Cohort: seats, Reports: make([][]byte, len(seats))} })
	}
	board, panel := ledgertest.Must(v.Board("sepsis")), ledgertest.Must(v.Panel("sepsis/test"))
	challenge := ledgertest.Must(v.Challenge("sepsis"))

	for _, test := range []struct {
		name, key string
		value     proto.Message
		checks    string
	}{
		{"a new submission", "tally/22", saved("bob", "new", today), ""},
		{"a safe split", "tally/21", sealed(0, 1, 2, 3, 4), ""},

		{"the 21st of a day", "tally/22", saved("ada", "new", today), "quotas"},
		{"the same submission twice", "tally/22", saved("bob", "open", today), "quotas"},
		{"on a day that was not asked for", "tally/22", saved("bob", "new", today-1), "quotas"},
		{"a backdated submission", "tally/22", changed(saved("bob", "new", today), func(t *wire.Tally) { t.Saved = c.Tally(1).Saved }), "seals"},
		{"a submission is lost", "tally/21", new(wire.Tally), "seals"},
		{"set aside by nobody", "tally/21", tally(21, func(t *wire.Tally) { t.Dropped = now }), "set aside"},
		{"set aside after its seal", "tally/1", tally(1, func(t *wire.Tally) { t.Dropped = now }), "set aside,seals"},
		{"a second seal", "tally/1", tally(1, func(t *wire.Tally) { t.Seal.At, t.Seal.Reports[0] = now, wire.Hash(nil) }), "seals,boards"},
		{"a seal changes", "tally/1", tally(1, func(t *wire.Tally) { t.Seal.Reports[0] = wire.Hash(nil) }), "seals"},
		{"a score changes", "tally/1", tally(1, func(t *wire.Tally) { t.Result.Counts[0]++ }), "seals,boards"},
		{"a score disappears", "tally/1", tally(1, func(t *wire.Tally) { t.Result = nil }), "seals,boards"},
		{"a score with no seal", "tally/21", tally(21, func(t *wire.Tally) { t.Result = &wire.Result{At: now} }), "seals,boards"},
		{"a test set changes", "enrolment/sepsis/test/h0", changed(ledgertest.Must(v.Enrolment("sepsis/test", "h0")), func(e *wire.Enrolment) { e.Records++ }), "test sets"},
		{"seats change hands", "panel/sepsis/test", changed(panel, func(p *wire.Panel) { slices.Reverse(p.Seats) }), "test sets"},
		{"a challenge closes again", "challenge/sepsis", changed(challenge, func(c *wire.Challenge) { c.Open = false }), "test sets"},
		{"an open challenge gets another key", "challenge/sepsis", changed(challenge, func(c *wire.Challenge) { c.KeyEpoch++ }), "test sets"},
		{"four hospitals", "tally/21", sealed(0, 1, 2, 3), "cohorts,subtraction"},
		{"a hospital twice", "tally/21", sealed(0, 1, 2, 3, 4, 4), "cohorts"},
		{"a seat that is empty", "tally/21", sealed(0, 1, 2, 3, 4, 10), "cohorts"},
		{"all but one hospital", "tally/21", sealed(0, 1, 2, 3, 4, 5, 6, 7, 8), "subtraction,shares"},
		{"a row changes", "row/sepsis/0", changed(ledgertest.Must(state.RowOf(c.Tally(1))), func(r *wire.Row) { r.Team = "bob" }), "seals,boards"},
		{"a board loses a row", "board/sepsis", changed(board, func(b *wire.Board) { b.Rows-- }), "boards"},
		{"a board has a false chain", "board/sepsis", changed(board, func(b *wire.Board) { b.Chain[0]++ }), "boards"},
	} {
		record := audit.NewRecord()
		for _, outcome := range append(slices.Clip(history), &ledger.Outcome{
			Checkpoint: &wire.Checkpoint{Height: now.Height, TimeMs: now.TimeMs},
			Writes:     []merkle.Write{{Key: []byte(merkletree.ValuePrefix + test.key), Value: wire.Encode(test.value)}},
		}) {
			if err := record.Observe(outcome.Checkpoint, outcome.Writes); err != nil {
				t.Fatal(err)
			}
		}
		if names, findings := failed(record.Check()); strings.Join(names, ",") != test.checks {
			t.Errorf("%s: findings in %q, want them in %q:\n%s", test.name, names, test.checks, findings)
		}
	}
}

func TestRecordFindsAChallengeOpenedWithAnInheritedKey(t *testing.T) {
	record := audit.NewRecord()
	genesis := ledgertest.Must(ledger.Genesis(ledgertest.Found(1, 1).Trust))
	opened := merkle.Write{Key: []byte(merkletree.ValuePrefix + "challenge/sepsis"), Value: wire.Encode(&wire.Challenge{KeyEpoch: 1, Open: true})}
	for height, writes := range [][]merkle.Write{genesis.Writes, {opened}} {
		ledgertest.Must(0, record.Observe(&wire.Checkpoint{Height: uint64(height), Roster: 1}, writes))
	}
	if _, findings := failed(record.Check()); !strings.Contains(fmt.Sprint(findings), "earlier roster") {
		t.Errorf("the findings are %s", findings)
	}
}

func changed[M proto.Message](m M, change func(M)) M {
	m = proto.CloneOf(m)
	change(m)
	return m
}

func TestRecordLetsAnUnopenedChallengeMoveOnlyToALaterRostersKey(t *testing.T) {
	c := ledgertest.New(4)
	c.Pass(ledgertest.ChallengeMotion(c.Spec("sepsis")))
	c.Change(c.Replacement(0, 4))
	record, store, outcome := audit.NewRecord(), new(merkletree.Memory), ledgertest.Must(ledger.Genesis(c.Trust))
	for _, block := range c.Blocks {
		ledgertest.Must(0, record.Observe(outcome.Checkpoint, outcome.Writes))
		store.Apply(outcome.Writes)
		outcome = ledgertest.Must(ledger.Apply(store, outcome.Checkpoint, block))
	}
	ledgertest.Must(0, record.Observe(outcome.Checkpoint, outcome.Writes))
	challenge := ledgertest.Must(c.View().Challenge("sepsis"))
	if names, findings := failed(record.Check()); len(names) > 0 || challenge.KeyEpoch != 2 {
		t.Fatalf("an honest move to key %d gave %s", challenge.KeyEpoch, findings)
	}
	for i, epoch := range []uint32{1, 7} { // back to the old key, and then to one that nobody made
		challenge.KeyEpoch = epoch
		ledgertest.Must(0, record.Observe(c.At, []merkle.Write{{Key: []byte(merkletree.ValuePrefix + "challenge/sepsis"), Value: wire.Encode(challenge)}}))
		if _, findings := failed(record.Check()); strings.Count(fmt.Sprint(findings), "the terms of sepsis changed") != i+1 {
			t.Errorf("a move to key %d gave %s", epoch, findings)
		}
	}
}

package audit_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Each case replaces every write of one key in an honest history. Ada chose tally 1 over 2,
// and Bob sent 3. Their finalists are 4 and 5.
func TestRecordOfAFinal(t *testing.T) {
	c := ledgertest.New(1)
	spec := c.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+60_000, spec.StallMs
	c.Launch(spec, slices.Repeat([]uint64{10}, 10), "ada", "bob")
	c.Accept(c.Choose("ada", c.Pretend("ada", "sepsis", "first"), 1))
	c.Pretend("ada", "sepsis", "second")
	c.Pretend("bob", "sepsis", "third")
	c.BlockAt(spec.ClosesMs, 0)
	c.Collect(4)
	c.Collect(5)

	closing := func(timeMs int64) func(*wire.Challenge) {
		return func(c *wire.Challenge) { c.Spec.ClosesMs = timeMs }
	}
	for _, test := range []struct {
		name, key string
		rewrite   func([]byte) []byte
		checks    string
	}{
		{"nothing is wrong", "", nil, ""},
		{"a late submission", "challenge/sepsis", rewriting(closing(c.Tally(3).Saved.TimeMs)), "times"},
		{"an early final", "challenge/sepsis", rewriting(closing(spec.ClosesMs + 1)), "times"},
		{"an early submission", "challenge/sepsis", rewriting(func(c *wire.Challenge) { c.Spec.OpensMs = spec.ClosesMs - 1 }), "times"},
		{"a choice after the close", "challenge/sepsis", rewriting(closing(c.Tally(1).Saved.TimeMs + 1)), "times,finals"},
		{"not the choice", "tally/4", rewriting(func(t *wire.Tally) { t.Entered, t.Submission = 2, c.Tally(2).Submission }), "finals"},
		{"another model", "tally/5", rewriting(func(t *wire.Tally) { t.Submission = c.Tally(2).Submission }), "finals"},
		{"a team is left out", "tally/5", func([]byte) []byte { return nil }, "finals"},
		{"two cohorts", "tally/5", rewriting(func(t *wire.Tally) {
			if t.Seal != nil {
				t.Seal.Cohort, t.Seal.Reports = t.Seal.Cohort[:5], t.Seal.Reports[:5]
			}
		}), "finals"},
	} {
		record := recordWith(c, test.key, test.rewrite)
		if names, findings := failed(record.Check()); strings.Join(names, ",") != test.checks {
			t.Errorf("%s: findings in %q, want them in %q:\n%s", test.name, names, test.checks, findings)
		}
	}
}

func rewriting[T any, P wire.Pointer[T]](change func(P)) func([]byte) []byte {
	return func(value []byte) []byte {
		record := P(new(T))
		ledgertest.Must(0, proto.Unmarshal(value, record))
		change(record)
		return wire.Encode(record)
	}
}

// recordWith replays a history, with every write of one key rewritten, or left out if that gives nil.
func recordWith(c *ledgertest.Consortium, key string, rewrite func([]byte) []byte) *audit.Record {
	record, store, outcome := audit.NewRecord(), new(merkletree.Memory), ledgertest.Must(ledger.Genesis(c.Trust))
	for _, block := range c.Blocks {
		store.Apply(outcome.Writes)
		outcome = ledgertest.Must(ledger.Apply(store, outcome.Checkpoint, block))
		var seen []merkle.Write
		for _, w := range outcome.Writes {
			if string(w.Key) == merkletree.ValuePrefix+key {
				w.Value = rewrite(w.Value)
				if w.Value == nil {
					continue
				}
			}
			seen = append(seen, w)
		}
		ledgertest.Must(0, record.Observe(outcome.Checkpoint, seen))
	}
	return record
}

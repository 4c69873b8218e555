package receipt_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// saved has tally 1 collecting, in a challenge with noise.
func saved() consortium {
	c := lt.New(4)
	c.Launch(c.NoisySpec("sepsis", 2, 600), []uint64{10, 20, 30, 40, 50}, "ada")
	c.Save("ada", "sepsis", "first")
	return c
}

func TestAScoreShownAtItsSealIsTheOneThatIsPublished(t *testing.T) {
	sealed := saved()
	sealed.Collect(1)
	scoreIn := func(r *wire.Receipt) string {
		return string(lt.Must(json.Marshal(lt.Must(receipt.NewVerifier(sealed.Trust).Verify(wire.Encode(r))).Score)))
	}
	shown := scoreIn(sealed.SealedReceipt(1))
	revoke := func(name string) func(consortium) {
		return func(c consortium) {
			c.Pass(&wire.Motion{To: &wire.Motion_Revoke{Revoke: &wire.Revocation{Key: c.Key(name).Public()}}})
		}
	}
	for name, meanwhile := range map[string]func(consortium){
		"nothing":            func(consortium) {},
		"a handover":         func(c consortium) { c.Change(c.Replacement(0, 4)) },
		"a later score":      func(c consortium) { c.Score("ada", "sepsis", "second") },
		"a revoked team":     revoke("ada"),
		"a revoked hospital": revoke("h0"),
		"a set-aside": func(c consortium) {
			motion := &wire.Motion{To: &wire.Motion_SetAside{SetAside: &wire.SetAside{Submission: c.Tally(1).Id, Grounds: wire.Grounds_GROUNDS_HOSTILE}}}
			for _, member := range c.Everyone() {
				c.Block(c.Approve(member, motion))
			}
		},
	} {
		c := sealed.Clone()
		meanwhile(c)
		c.BlockAt(c.At.TimeMs+3_600_000, 0)
		c.Publish(1)
		if published := scoreIn(c.Receipt(1)); published != shown {
			t.Errorf("after %s, shown as\n%s\nand published as\n%s", name, shown, published)
		}
	}
}

func TestAReceiptAtTheSealTakesNothingOnTrust(t *testing.T) {
	c := saved()
	unsealed := c.Clone()
	c.Collect(1)
	published, ofVersion1 := c.Clone(), c.Clone()
	published.Publish(1)
	lt.Forge(ofVersion1, "tally/1", func(t *wire.Tally) { t.Figures = 0 })
	for name, test := range map[string]struct {
		step   string
		change func(r *wire.Receipt)
	}{
		"no plaintext":            {"ledger", func(r *wire.Receipt) { r.Plaintext = nil }},
		"no seal":                 {"ledger", func(r *wire.Receipt) { r.StateProof = expect(unsealed, c.Tally(1).Seal) }},
		"a result as well":        {"ledger", func(r *wire.Receipt) { r.StateProof = published.Receipt(1).StateProof }},
		"dated when it publishes": {"ledger", func(r *wire.Receipt) { r.StateProof = expect(ofVersion1, c.Tally(1).Seal) }},
		"short":                   {"ledger", func(r *wire.Receipt) { r.Short, r.Reports = true, nil }},
		"no coin":                 {"reports", func(r *wire.Receipt) { r.Plaintext.Coin = nil }},
		"another coin":            {"shares", func(r *wire.Receipt) { r.Plaintext.Coin[0] ^= 1 }},
		"another count":           {"counts", func(r *wire.Receipt) { r.Plaintext.Counts[0]++ }},
		"a count more":            {"counts", func(r *wire.Receipt) { r.Plaintext.Counts = append(r.Plaintext.Counts, 0) }},
	} {
		r := c.SealedReceipt(1)
		test.change(r)
		if step, err := failedStep(receipt.NewVerifier(c.Trust), wire.Encode(r)); step != test.step {
			t.Errorf("%s: want a failure at %q, got %v", name, test.step, err)
		}
	}
}

func expect(c consortium, seal *wire.Seal) *wire.StateProof {
	return c.StateProof(func(v *ledger.View) { _, _ = receipt.ReadExpected(v.View, 1, seal) })
}

func TestReportsThatComeLateAreCheckedAheadToo(t *testing.T) {
	c := saved()
	before := c.Clone()
	c.Collect(1)
	r, seal := c.SealedReceipt(1), c.Tally(1).Seal
	atHand := slices.Clone(r.Reports)
	atHand[1] = nil
	for late, isGood := range map[int]bool{1: true, 2: false} {
		v := receipt.NewVerifier(c.Trust)
		err := v.CheckAhead(1, expect(before, seal), seal, atHand, func([]byte) ([]byte, error) { return r.Reports[late], nil }, receipt.Options{})
		if (err == nil) != isGood {
			t.Errorf("with report %d in place 1: %v", late, err)
		}
		if _, err := v.Verify(wire.Encode(r)); err != nil || v.RememberedSums() != 1 {
			t.Errorf("after report %d in place 1: %d sums, %v", late, v.RememberedSums(), err)
		}
	}
}

func TestOnlyTheSumThatWasSealedIsRememberedFromBeforeTheSeal(t *testing.T) {
	c := saved()
	before := c.Clone()
	other := before.Report(1, 0)
	c.Collect(1)
	r, seal := c.SealedReceipt(1), c.Tally(1).Seal
	for name, test := range map[string]struct {
		seal    *wire.Seal
		reports [][]byte
		sums    int
	}{
		"the seal":         {seal, r.Reports, 1},
		"a smaller cohort": {&wire.Seal{Cohort: seal.Cohort[1:], Reports: seal.Reports[1:]}, r.Reports[1:], 2},
		"another report": {
			&wire.Seal{Cohort: seal.Cohort, Reports: slices.Concat([][]byte{wire.Hash(other)}, seal.Reports[1:])}, slices.Concat([][]byte{other}, r.Reports[1:]), 2,
		},
	} {
		v := receipt.NewVerifier(c.Trust)
		if err := v.CheckAhead(1, expect(before, test.seal), test.seal, test.reports, nil, receipt.Options{}); err != nil {
			t.Fatalf("expecting %s: %v", name, err)
		}
		if _, err := v.Verify(wire.Encode(r)); err != nil || v.RememberedSums() != test.sums {
			t.Errorf("after expecting %s: %d sums, %v", name, v.RememberedSums(), err)
		}
	}

	// Reports that were good for an earlier attempt must not pass for a later one.
	v := receipt.NewVerifier(c.Trust)
	if err := v.CheckAhead(1, expect(before, seal), seal, r.Reports, nil, receipt.Options{}); err != nil {
		t.Fatal(err)
	}
	lt.Forge(c, "tally/1", func(t *wire.Tally) { t.AskedAgain++ })
	r.StateProof = expect(c, seal)
	if step, err := failedStep(v, wire.Encode(r)); step != "reports" {
		t.Errorf("reports from before a recovery: %v", err)
	}
}

func TestAnyExpectationIsSafeToCheck(t *testing.T) {
	c := saved()
	c.Collect(1)
	hash := c.Tally(1).Seal.Reports[0]
	for _, seal := range []*wire.Seal{
		nil, {Cohort: []uint32{0}}, {Cohort: []uint32{99}, Reports: [][]byte{hash}}, {Cohort: []uint32{1}, Reports: [][]byte{hash}},
		{Cohort: []uint32{0, 0}, Reports: [][]byte{hash, hash}}, {Cohort: []uint32{0, 1}, Reports: [][]byte{hash, hash}},
	} {
		if receipt.NewVerifier(c.Trust).CheckAhead(1, expect(c, c.Tally(1).Seal), seal, [][]byte{c.Blobs[string(hash)]}, nil, receipt.Options{}) == nil {
			t.Errorf("%v passed", seal)
		}
	}
}

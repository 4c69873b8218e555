package receipt_test

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

func TestAReceiptProvesItsNoise(t *testing.T) {
	scored := ledgertest.New(4)
	scored.Launch(scored.NoisySpec("sepsis", 2, 600), []uint64{10, 20, 30, 40, 50}, "ada")
	scored.Score("ada", "sepsis", "first")
	scored.Score("ada", "sepsis", "second")
	verifier := receipt.NewVerifier(scored.Trust)
	proved, err := verifier.Verify(wire.Encode(scored.Receipt(1)))
	if err != nil || !proved.Score.Privacy.HasNoise() || !strings.Contains(proved.Steps[7].Detail, "coin") {
		t.Fatalf("%v: %+v", err, proved)
	}

	tally := func(change func(*wire.Tally)) func(consortium, *wire.Receipt) *wire.Receipt {
		return func(c consortium, _ *wire.Receipt) *wire.Receipt {
			ledgertest.Forge(c, "tally/1", change)
			return c.Receipt(1)
		}
	}
	coinProof := func(change func(c consortium, proof []byte) []byte) func(consortium, *wire.Receipt) *wire.Receipt {
		return func(c consortium, r *wire.Receipt) *wire.Receipt {
			r.Shares.CoinProof = change(c, r.Shares.CoinProof)
			return r
		}
	}
	for name, test := range map[string]struct {
		step  string
		forge func(consortium, *wire.Receipt) *wire.Receipt
	}{
		"no proof of the coin":   {"shares", coinProof(func(consortium, []byte) []byte { return nil })},
		"a changed proof":        {"shares", coinProof(func(_ consortium, proof []byte) []byte { proof[len(proof)-32] ^= 1; return proof })},
		"another tally's proof":  {"shares", coinProof(func(c consortium, _ []byte) []byte { return c.Receipt(2).Shares.CoinProof })},
		"no coin":                {"reports", tally(func(t *wire.Tally) { t.Result.Coin = nil })},
		"no noise":               {"reports", tally(func(t *wire.Tally) { t.NoiseWidth = 0 })},
		"more noise than it has": {"reports", tally(func(t *wire.Tally) { t.NoiseWidth++ })},
		"undercharged":           {"noise", tally(func(t *wire.Tally) { t.Seal.Cost-- })},
		"left off the account":   {"noise", tally(func(t *wire.Tally) { t.Seal.Spent = 0 })},
		"beyond the budget":      {"noise", tally(func(t *wire.Tally) { t.Seal.Spent = 1 << 40 })},
		"a coin that members chose": {"shares", func(c consortium, _ *wire.Receipt) *wire.Receipt {
			// A quorum lies, and gives good shares of the sum under a coin of its own.
			chosen := ledgertest.Must(c.SumOfReports(1).WithNoise(make([]byte, 32)))
			ledgertest.Forge(c, "tally/1", func(t *wire.Tally) { t.Result.Coin = chosen.Coin() })
			r := c.Receipt(1)
			r.Shares.Sum = chosen.Bytes()
			for member := range r.Shares.Shares {
				r.Shares.Shares[member] = c.Share(1, uint32(member), chosen)
			}
			return r
		}},
	} {
		c := scored.Clone()
		if step, err := failedStep(verifier, wire.Encode(test.forge(c, c.Receipt(1)))); step != test.step {
			t.Errorf("%s: want a failure at %q, got %v", name, test.step, err)
		}
	}
}

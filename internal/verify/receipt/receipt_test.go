package receipt_test

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// This finds any byte that the verifier ignores, and is off because it is slow. Run make test-simulation after a change to receipts. The gain was
// not measured. journal/2027-01-05-rules-again.md has a run.
var everyByte = flag.Bool("every-byte", false, "change each byte of reports and shares too, not only a sample")

type consortium = *ledgertest.Consortium

// scored has tallies 1 and 2 published, and 3 saved.
var scored = sync.OnceValue(func() consortium {
	c := ledgertest.New(4)
	c.Launch(c.Spec("sepsis"), []uint64{10, 20, 30, 40, 50, 60}, "ada", "bob")
	c.Score("ada", "sepsis", "first")
	c.Score("bob", "sepsis", "second")
	c.Save("ada", "sepsis", "third")
	return c
})

// failedStep returns "" for a good receipt.
func failedStep(v *receipt.Verifier, data []byte) (string, error) {
	_, err := v.Verify(data)
	if err == nil {
		return "", nil
	}
	failure, _ := errors.AsType[*receipt.Failure](err)
	return failure.Step, err
}

func TestAGoodReceipt(t *testing.T) {
	c := scored()
	proved, err := receipt.NewVerifier(c.Trust).Verify(wire.Encode(c.Receipt(1)))
	if err != nil {
		t.Fatal(err)
	}
	s := proved.Score
	if s.Team != "ada" || s.Records != 210 || len(proved.Steps) != 9 || !slices.Equal(slices.Concat(s.Matrix...), c.Tally(1).Result.Counts) {
		t.Errorf("proved %+v in %d steps", s, len(proved.Steps))
	}
	if step, _ := failedStep(receipt.NewVerifier(ledgertest.New(4).Trust), wire.Encode(c.Receipt(1))); step != "ledger" {
		t.Errorf("under another trust file it fails at %q", step)
	}
}

func TestAnyChangedPartFails(t *testing.T) {
	c := scored().Clone()
	other, sum := c.Receipt(2), c.Sum(1)
	for name, test := range map[string]struct {
		step   string
		change func(r *wire.Receipt)
	}{
		"no state proof": {"ledger", func(r *wire.Receipt) { r.StateProof = nil }},
		"no proof":       {"ledger", func(r *wire.Receipt) { r.StateProof.Proof = nil }},
		"a signature dropped": {"ledger", func(r *wire.Receipt) {
			r.StateProof.Certificate.Endorsements = r.StateProof.Certificate.Endorsements[1:]
		}},
		"another tally's number":      {"ledger", func(r *wire.Receipt) { r.Tally = 2 }},
		"another tally's state proof": {"ledger", func(r *wire.Receipt) { r.StateProof = other.StateProof }},
		"a tally with no score":       {"ledger", func(r *wire.Receipt) { r.Tally, r.StateProof = 3, c.Receipt(3).StateProof }},
		"a record left out":           {"ledger", func(r *wire.Receipt) { r.StateProof = c.StateProof(func(v *ledger.View) { v.Tally(1) }) }},
		"another score's records":     {"reports", func(r *wire.Receipt) { r.Tally, r.StateProof = 2, other.StateProof }},
		"a report dropped":            {"reports", func(r *wire.Receipt) { r.Reports = r.Reports[1:] }},
		"a report added":              {"reports", func(r *wire.Receipt) { r.Reports = append(r.Reports, r.Reports[0]) }},
		"reports swapped":             {"reports", func(r *wire.Receipt) { r.Reports[0], r.Reports[1] = r.Reports[1], r.Reports[0] }},
		"a second good report":        {"reports", func(r *wire.Receipt) { r.Reports[0] = c.Report(1, 0) }},
		"no shares":                   {"shares", func(r *wire.Receipt) { r.Shares = nil }},
		"a share dropped":             {"shares", func(r *wire.Receipt) { r.Shares.Shares = r.Shares.Shares[1:] }},
		"a good share added":          {"shares", func(r *wire.Receipt) { r.Shares.Shares = append(r.Shares.Shares, c.Share(1, 3, sum)) }},
		"a share twice":               {"shares", func(r *wire.Receipt) { r.Shares.Shares[1] = r.Shares.Shares[0] }},
		"shares swapped":              {"shares", func(r *wire.Receipt) { slices.Reverse(r.Shares.Shares) }},
		"another tally's shares":      {"shares", func(r *wire.Receipt) { r.Shares = other.Shares }},
		"a share of another sum":      {"shares", func(r *wire.Receipt) { r.Shares.Shares[0] = c.Share(1, 0, c.Sum(2)) }},
		"a signed false share":        {"shares", func(r *wire.Receipt) { r.Shares.Shares[0] = c.FalseShare(1, 0, sum) }},
		"a share signed by a stranger": {"shares", func(r *wire.Receipt) {
			r.Shares.Shares[0] = c.Key("stranger").Sign(c.Trust.ID, ledgertest.Must(wire.Decode[wire.Share](r.Shares.Shares[0].Payload)))
		}},
	} {
		r := c.Receipt(1)
		test.change(r)
		if step, err := failedStep(receipt.NewVerifier(c.Trust), wire.Encode(r)); step != test.step {
			t.Errorf("%s: want a failure at %q, got %v", name, test.step, err)
		}
		remembering := receipt.NewVerifier(c.Trust)
		ledgertest.Must(remembering.Verify(wire.Encode(c.Receipt(1))))
		if step, err := failedStep(remembering, wire.Encode(r)); step != test.step {
			t.Errorf("%s, after the true receipt: %v", name, err)
		}
	}
}

// Inside reports and shares a few bytes stand for the rest, since those are slow to reach.
func TestAnyChangedByteFails(t *testing.T) {
	c := scored()
	r, v := c.Receipt(1), receipt.NewVerifier(c.Trust)
	data := wire.Encode(r)
	skipped := make([]bool, len(data))
	for _, report := range r.Reports {
		for start, i := bytes.Index(data, report), 1; i < len(report)-1; i++ {
			skipped[start+i] = i%500 != 0
		}
	}
	for _, share := range r.Shares.Shares {
		for start, i := bytes.Index(data, share.Payload), 1; i < len(share.Payload)-1; i++ {
			skipped[start+i] = i%50 != 0
		}
		for _, part := range [][]byte{share.Author, share.Signature} {
			for start, i := bytes.LastIndex(data, part), 1; i < len(part)-1; i++ {
				skipped[start+i] = true
			}
		}
	}
	for i := range data {
		if skipped[i] && !*everyByte {
			continue
		}
		changed := bytes.Clone(data)
		changed[i] ^= 1 << (i % 8)
		if step, _ := failedStep(v, changed); step == "" {
			t.Errorf("byte %d of %d can be changed", i, len(data))
		}
	}
	for _, changed := range [][]byte{nil, data[1:], data[:len(data)-1], append(bytes.Clone(data), 0x78, 1), append(bytes.Clone(data), 0x08, 1)} {
		if step, err := failedStep(v, changed); step != "ledger" {
			t.Errorf("%d bytes in place of %d: %v", len(changed), len(data), err)
		}
	}
}

func forgeTally(change func(c consortium, t *wire.Tally)) func(consortium) {
	return func(c consortium) { ledgertest.Forge(c, "tally/1", func(t *wire.Tally) { change(c, t) }) }
}

func forge[T any, P wire.Pointer[T]](key string, change func(P)) func(consortium) {
	return func(c consortium) { ledgertest.Forge(c, key, change) }
}

// A whole quorum of liars can sign any state, and still cannot prove a false score or crash the verifier.
func TestASignedFalseStateFails(t *testing.T) {
	for name, test := range map[string]struct {
		step  string
		forge func(consortium)
	}{
		"no seal":                           {"ledger", forgeTally(func(_ consortium, t *wire.Tally) { t.Seal = nil })},
		"never saved":                       {"ledger", forgeTally(func(_ consortium, t *wire.Tally) { t.Saved = nil })},
		"an undated seal":                   {"ledger", forgeTally(func(_ consortium, t *wire.Tally) { t.Seal.At = nil })},
		"an undated score":                  {"ledger", forgeTally(func(_ consortium, t *wire.Tally) { t.Result.At = nil })},
		"an empty seat":                     {"ledger", forgeTally(func(_ consortium, t *wire.Tally) { t.Seal.Cohort[5] = 6 })},
		"no terms":                          {"ledger", forge("challenge/sepsis", func(c *wire.Challenge) { c.Spec = nil })},
		"a broken record of key generation": {"key", forge("ceremony/1", func(c *wire.Ceremony) { c.Record[len(c.Record)-1]++ })},

		"a key from nowhere": {"key", forge("key/1", func(k *wire.CollectiveKey) { k.Key = tallytest.New(4, 3).Key.Bytes() })},
		"another consortium's key generation": {"key", func(c consortium) {
			other := tallytest.New(4, 3)
			ledgertest.Forge(c, "key/1", func(k *wire.CollectiveKey) { k.Key = other.Key.Bytes() })
			ledgertest.Forge(c, "ceremony/1", func(c *wire.Ceremony) { c.Record = other.Record })
		}},
		"other members": {"key", forge("roster", func(r *wire.Roster) { r.Members[3].Card.Key = wire.Hash(nil) })},

		"another model": {"submission", forgeTally(func(c consortium, t *wire.Tally) { t.Submission = c.Tally(3).Submission })},
		"another title": {"submission", forgeTally(func(_ consortium, t *wire.Tally) {
			t.Submission.Payload = bytes.Replace(t.Submission.Payload, []byte("first"), []byte("worst"), 1)
		})},
		"another team":             {"submission", forgeTally(func(_ consortium, t *wire.Tally) { t.Team = "bob" })},
		"another challenge's name": {"submission", forge("challenge/sepsis", func(c *wire.Challenge) { c.Spec.Name = "stroke" })},
		"a K of 1":                 {"submission", forge("challenge/sepsis", func(c *wire.Challenge) { c.Spec.MinHospitals = 1 })},

		"no cohort": {"cohort", forgeTally(func(_ consortium, t *wire.Tally) { t.Seal.Cohort, t.Seal.Reports = nil, nil })},
		"four hospitals": {"cohort", forgeTally(func(_ consortium, t *wire.Tally) {
			t.Seal.Cohort, t.Seal.Reports = t.Seal.Cohort[:4], t.Seal.Reports[:4]
		})},
		"under its own K":      {"cohort", forge("challenge/sepsis", func(c *wire.Challenge) { c.Spec.MinHospitals = 7 })},
		"one hospital twice":   {"cohort", forgeTally(func(_ consortium, t *wire.Tally) { t.Seal.Cohort[1], t.Seal.Reports[1] = 0, t.Seal.Reports[0] })},
		"a hash missing":       {"cohort", forgeTally(func(_ consortium, t *wire.Tally) { t.Seal.Reports = t.Seal.Reports[:5] })},
		"more records claimed": {"cohort", forge("panel/sepsis/test", func(p *wire.Panel) { p.Seats[0].Records = 1e6 })},

		"a false report":            {"reports", forgeTally(func(c consortium, t *wire.Tally) { t.Seal.Reports[2] = c.KeepBlob(c.FalseReport(1, 2)) })},
		"another hospital's report": {"reports", forgeTally(func(_ consortium, t *wire.Tally) { t.Seal.Reports[2] = t.Seal.Reports[3] })},
		"another tally's report":    {"reports", forgeTally(func(c consortium, t *wire.Tally) { t.Seal.Reports[2] = c.Tally(2).Seal.Reports[2] })},
		"another test set":          {"reports", forge("enrolment/sepsis/test/h2", func(e *wire.Enrolment) { e.Commitment[0]++ })},
		"other class counts":        {"reports", forge("enrolment/sepsis/test/h2", func(e *wire.Enrolment) { e.Anchors = slices.Concat(e.Anchors[64:], e.Anchors[:64]) })},
		"no class counts":           {"reports", forge("enrolment/sepsis/test/h2", func(e *wire.Enrolment) { e.Anchors = nil })},

		"a hospital dropped after the shares": {"shares", forgeTally(func(_ consortium, t *wire.Tally) {
			t.Seal.Cohort, t.Seal.Reports = t.Seal.Cohort[:5], t.Seal.Reports[:5]
		})},

		"a better score": {"counts", forgeTally(func(_ consortium, t *wire.Tally) { t.Result.Counts[0]++; t.Result.Counts[1]-- })},
		"too few counts": {"counts", forgeTally(func(_ consortium, t *wire.Tally) { t.Result.Counts = t.Result.Counts[:3] })},

		"a required proof waived": {"inference", forge("challenge/sepsis", func(c *wire.Challenge) {
			c.Spec.Inference, c.Spec.Scales, c.Spec.MaxProofCost = wire.Inference_INFERENCE_REQUIRED, []*wire.Scale{{High: 1}}, 1
		})},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if failure := recover(); failure != nil {
					t.Errorf("the verifier panics: %v", failure)
				}
			}()
			c := scored().Clone()
			test.forge(c)
			if step, err := failedStep(receipt.NewVerifier(c.Trust), wire.Encode(c.Receipt(1))); step != test.step {
				t.Errorf("want a failure at %q, got %v", test.step, err)
			}
			// A verifier that remembers the true score's sum must find the same flaw, and find it twice.
			v := receipt.NewVerifier(c.Trust)
			ledgertest.Must(v.Verify(wire.Encode(scored().Receipt(1))))
			for range 2 {
				if step, err := failedStep(v, wire.Encode(c.Receipt(1))); step != test.step {
					t.Errorf("after the true receipt, want a failure at %q, got %v", test.step, err)
				}
			}
		})
	}
}

// FuzzVerify writes a patch over a good receipt, or, to get past the signatures, over one of the
// records that a quorum then signs. Keys differ from run to run, so the corpus holds only patches.
func FuzzVerify(f *testing.F) {
	keys := []string{"", "tally/1", "panel/sepsis/test", "challenge/sepsis", "enrolment/sepsis/test/h0", "roster", "key/1", "ceremony/1", "team/ada"}
	for i := range 3 * len(keys) {
		f.Add(uint8(i), uint16(i*7), []byte{byte(i)})
	}
	f.Fuzz(func(t *testing.T, which uint8, offset uint16, patch []byte) {
		patched := func(data []byte) []byte {
			data = bytes.Clone(data)
			copy(data[int(offset)%len(data):], patch)
			return data
		}
		c := scored().Clone()
		good := c.Receipt(1)
		data, key := patched(wire.Encode(good)), keys[int(which)%len(keys)]
		if key != "" {
			c.ForgeBytes(key, patched)
			r := &wire.Receipt{Tally: 1, StateProof: c.StateProof(func(v *ledger.View) { receipt.Read(v.View, 1) }), Reports: good.Reports, Shares: good.Shares}
			data = wire.Encode(r)
		}
		proved, err := receipt.NewVerifier(c.Trust).Verify(data)
		if err == nil && (key == "" && !bytes.Equal(data, wire.Encode(good)) || !slices.Equal(slices.Concat(proved.Score.Matrix...), scored().Tally(1).Result.Counts)) {
			t.Errorf("a changed receipt proves %+v", proved.Score)
		}
	})
}

func TestTheVerifierStandsAlone(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for path := range strings.FieldsSeq(string(out)) {
		for _, server := range []string{"net/http", "cometbft", "pebble", "connectrpc", "onnxruntime", "internal/eval/ort", "internal/eval/sandbox", "parquet", "internal/member", "internal/member/replica", "internal/hospital"} {
			if strings.Contains(path, server) {
				t.Errorf("the verifier imports %s", path)
			}
		}
	}
	build := exec.Command("go", "build", ".")
	build.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Errorf("the verifier does not build for a browser: %v\n%s", err, out)
	}
}

package receipt_test

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

func verifyShort(c consortium, r *wire.Receipt) (*receipt.Proved, error) {
	return receipt.NewVerifier(c.Trust).VerifyStream(bytes.NewReader(wire.Encode(r)), receipt.Options{AllowShort: true})
}

func TestAShortReceiptSaysWhatItTakesOnTrust(t *testing.T) {
	c := scored()
	short, full := ledgertest.Must(verifyShort(c, c.ShortReceipt(1))), ledgertest.Must(verifyShort(c, c.Receipt(1)))
	var unchecked []string
	for _, step := range short.Steps {
		if step.Unchecked {
			unchecked = append(unchecked, step.Name)
		}
	}
	if !short.Short || short.NotProved[0] != receipt.ShortNotProved || !slices.Equal(unchecked, []string{"key", "reports", "inference"}) {
		t.Errorf("it says %+v", short)
	}
	if full.Short || !reflect.DeepEqual(short.Score, full.Score) {
		t.Errorf("the full receipt proves %+v, and the short one %+v", full, short.Score)
	}
	if step, err := failedStep(receipt.NewVerifier(c.Trust), wire.Encode(c.ShortReceipt(1))); step != "ledger" {
		t.Errorf("it passes for a full one: %v", err)
	}
}

// A score's bound follows from the stride behind the front. With a sparser front, or a stride of 0, it would say
// that no record can be misreported where hardly any was proved.
func TestStridesThatTheBoundDoesNotCoverAreRefused(t *testing.T) {
	for _, test := range []struct {
		rest, front uint32
		good        bool
	}{{1, 1, true}, {50, 2, true}, {1, 1 << 24, false}, {0, 0, false}, {50, 0, false}} {
		c := scored().Clone()
		forgeTally(func(_ consortium, t *wire.Tally) {
			t.Proof, t.Sampling = &wire.ProofDue{Cost: 1}, &wire.Sampling{Stride: test.rest, RareStride: test.front}
		})(c)
		if proved, err := verifyShort(c, c.ShortReceipt(1)); (err == nil) != test.good {
			t.Errorf("with a stride of %d, and %d for the front: %+v, %v", test.rest, test.front, proved, err)
		}
	}
}

func TestAShortReceiptProvesTheDecryption(t *testing.T) {
	addOne := func(c consortium) {
		forgeTally(func(_ consortium, t *wire.Tally) { t.Result.Counts[len(t.Result.Counts)-1]++ })(c)
	}
	for name, test := range map[string]struct {
		step   string
		forge  func(consortium)
		change func(consortium, *wire.Receipt)
	}{
		"a report added":         {"ledger", nil, func(c consortium, r *wire.Receipt) { r.Reports = c.Receipt(1).Reports[:1] }},
		"passed off as full":     {"ledger", nil, func(_ consortium, r *wire.Receipt) { r.Short = false }},
		"no sum":                 {"reports", nil, func(_ consortium, r *wire.Receipt) { r.Shares.Sum = nil }},
		"another tally's sum":    {"shares", nil, func(c consortium, r *wire.Receipt) { r.Shares.Sum = c.Sum(2).Bytes() }},
		"another tally's shares": {"shares", nil, func(c consortium, r *wire.Receipt) { r.Shares = c.Receipt(2).Shares }},
		"a share dropped":        {"shares", nil, func(_ consortium, r *wire.Receipt) { r.Shares.Shares = r.Shares.Shares[1:] }},
		"a signed false share":   {"shares", nil, func(c consortium, r *wire.Receipt) { r.Shares.Shares[0] = c.FalseShare(1, 0, c.Sum(1)) }},
		"a false count":          {"counts", addOne, func(consortium, *wire.Receipt) {}},
		// The shares' proofs hold for this sum too. Only their signatures tell it from the true one.
		"a false count, and a sum to fit": {"shares", addOne, func(_ consortium, r *wire.Receipt) {
			var b group.Point
			last := r.Shares.Sum[len(r.Shares.Sum)-group.PointSize:]
			ledgertest.Must(0, b.Decode(last))
			copy(last, b.Add(&b, group.Generator()).AppendTo(nil))
		}},
	} {
		c := scored().Clone()
		if test.forge != nil {
			test.forge(c)
		}
		r := c.ShortReceipt(1)
		test.change(c, r)
		_, err := verifyShort(c, r)
		if failure, _ := errors.AsType[*receipt.Failure](err); failure == nil || failure.Step != test.step {
			t.Errorf("%s: want a failure at %q, got %v", name, test.step, err)
		}
	}
}

func TestNoMemberCanShareAQuotedSum(t *testing.T) {
	c := scored()
	ceremony := ledgertest.Must(c.View().KeyCeremony(1))
	quoted := ledgertest.Must(ceremony.Key().QuotedSum(nil, c.Sum(1).Bytes(), nil))
	if _, err := tallyprover.Share(ledgertest.Must(ceremony.Share(c.Member(0).DealKey())), quoted); err == nil {
		t.Error("it was shared")
	}
}

// endless repeats its bytes for ever.
type endless struct {
	data []byte
	at   int
}

func (e *endless) Read(p []byte) (int, error) {
	n := copy(p, e.data[e.at%len(e.data):])
	e.at += n
	return n, nil
}

func TestAStreamIsReadNoFurtherThanItsFlaw(t *testing.T) {
	c := scored()
	r, v := c.Receipt(1), receipt.NewVerifier(c.Trust)
	head := wire.Encode(&wire.Receipt{Tally: 1, StateProof: r.StateProof})
	for name, rest := range map[string]io.Reader{
		"reports without end":    &endless{data: wire.Encode(&wire.Receipt{Reports: r.Reports})},
		"a report of 2^35 bytes": &endless{data: []byte{0x2a, 0x80, 0x80, 0x80, 0x80, 0x80, 1}},
		"a disk that fails":      iotest.ErrReader(errors.New("bad sector")),
	} {
		if _, err := v.VerifyStream(io.MultiReader(bytes.NewReader(head), rest), receipt.Options{}); err == nil {
			t.Errorf("%s passed", name)
		}
	}
	if _, err := v.VerifyStream(iotest.OneByteReader(bytes.NewReader(wire.Encode(r))), receipt.Options{}); err != nil {
		t.Error(err)
	}
}

func TestEveryBatchOfAWideCohortIsChecked(t *testing.T) {
	c := ledgertest.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{3}, 33), "ada")
	c.Score("ada", "sepsis", "first")
	v := receipt.NewVerifier(c.Trust)
	if proved, err := v.Verify(wire.Encode(c.Receipt(1))); err != nil || proved.Score.Records != 99 {
		t.Fatal(proved, err)
	}
	for _, place := range []uint32{0, 32} {
		r := c.Receipt(1)
		r.Reports[place] = c.Report(1, place)
		if step, err := failedStep(v, wire.Encode(r)); step != "reports" {
			t.Errorf("another report in place %d: %v", place, err)
		}
	}
}

// With room for two records, every seat has longer strides than its tally. A seal that hid them would understate the bound.
func TestASealMustStateTheLongestStridesInItsCohort(t *testing.T) {
	c := scored().Clone()
	forgeTally(func(_ consortium, t *wire.Tally) {
		t.Proof, t.Sampling = &wire.ProofDue{Cost: 1, MostRecords: 2}, &wire.Sampling{Stride: 1, RareStride: 1}
	})(c)
	if proved, err := verifyShort(c, c.ShortReceipt(1)); err == nil {
		t.Errorf("it proves %+v", proved.Score.Proof)
	}
}

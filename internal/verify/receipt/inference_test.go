package receipt_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// sealedWithNonsense has a quorum seal reports whose row proofs hold, and whose proofs of inference are nonsense.
func sealedWithNonsense() (_ *lt.Consortium, file []byte, entry *prepare.Entry) {
	b := onnx.NewBuilder()
	risk := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{1.0 / 128}, 1, 1))})
	b.Output(risk, onnx.DataType_FLOAT, 1)
	file = b.Model().Bytes()

	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_REQUIRED, []*wire.Scale{{High: 100}}, 1_000_000
	c.Launch(spec, []uint64{10, 20, 30, 40, 50}, "ada")
	entry = lt.Must(prepare.InBins(spec, file, nil))
	submission := &wire.Submission{Challenge: spec.Name, Model: wire.Hash(entry.File), Bins: entry.Bins, Day: ledger.Day(c.At.TimeMs)}
	offer := &wire.OfferRef{Submission: c.Key("ada").Sign(c.Trust.ID, submission), Proof: entry.Due()}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	vouch := new(wire.Vouch)
	for seat := range uint32(5) {
		report := lt.Must(wire.Decode[wire.Report](lt.Must(wire.Decode[wire.Signed](c.Report(1, seat))).Payload))
		report.Inference = bytes.Repeat([]byte("no proof"), 100+int(seat))
		vouch.Reports = append(vouch.Reports, c.Keep(1, seat, form.SignReport(c.Trust.ID, c.Key(fmt.Sprint("h", seat)), report)))
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
	c.Publish(1)
	return c, file, entry
}

// Without the model's file the receipt rests on that quorum's word, and passes. That must never count as a check of those proofs.
func TestARememberedSumExcusesNoProofOfInference(t *testing.T) {
	c, file, entry := sealedWithNonsense()
	v, data := receipt.NewVerifier(c.Trust), wire.Encode(c.Receipt(1))
	for range 2 {
		if proved, err := v.Verify(data); err != nil || proved.InferenceChecked {
			t.Fatalf("without the model's file: %+v, %v", proved, err)
		}
		if _, err := v.VerifyWithModel(data, entry.File); !errors.Is(err, proving.ErrFalse) {
			t.Fatalf("with the model's file: %v", err)
		}
		for _, other := range [][]byte{{}, file, entry.File[1:]} {
			if _, err := v.VerifyWithModel(data, other); !errors.Is(err, proving.ErrOtherModel) {
				t.Fatalf("with another file, of %d bytes: %v", len(other), err)
			}
		}
	}
}

func TestAReceiptWithoutInferenceProvesAllElse(t *testing.T) {
	c, _, entry := sealedWithNonsense()
	whole, r := c.Receipt(1), c.Receipt(1)
	r.StateProof = c.StateProof(func(v *ledger.View) { lt.Must(receipt.Read(v.View, 1)) })
	for i, report := range r.Reports {
		start, from := wire.WithoutInference(report)
		r.Reports[i] = append(start, report[from:]...)
	}
	full, proved := lt.Must(receipt.NewVerifier(c.Trust).Verify(wire.Encode(whole))), lt.Must(receipt.NewVerifier(c.Trust).Verify(wire.Encode(r)))
	if !proved.WithoutInference || full.WithoutInference || proved.InferenceChecked || !reflect.DeepEqual(proved.Score, full.Score) {
		t.Errorf("it proves %+v", proved)
	}
	for i, step := range proved.Steps {
		if step.Unchecked != (step.Name == "inference") || (step != full.Steps[i] && !step.Unchecked) {
			t.Errorf("a step is %+v, and with the proofs %+v", step, full.Steps[i])
		}
	}

	for lacks, change := range map[string]func(*wire.Receipt){
		"the feature commitments": func(part *wire.Receipt) { part.StateProof = r.StateProof },
		"one proof":               func(part *wire.Receipt) { part.Reports[0] = r.Reports[0] },
	} {
		part, v := c.Receipt(1), receipt.NewVerifier(c.Trust)
		change(part)
		if _, err := v.VerifyWithModel(wire.Encode(part), entry.File); !errors.Is(err, receipt.ErrWithoutInference) {
			t.Errorf("with the model, and without %s: %v", lacks, err)
		}
		if _, err := v.VerifyWithModel(wire.Encode(whole), entry.File); !errors.Is(err, proving.ErrFalse) {
			t.Errorf("whole, after one without %s: %v", lacks, err)
		}
	}

	// Its hospital has signed this one too, and its proofs hold.
	other, _, _ := form.ParseReport(c.Trust.ID, whole.Reports[0])
	other.Inference[0]++
	blob := form.SignReport(c.Trust.ID, c.Key("h0"), other)
	start, from := wire.WithoutInference(blob)
	r.Reports[0] = append(start, blob[from:]...)
	if _, err := receipt.NewVerifier(c.Trust).Verify(wire.Encode(r)); err == nil || !strings.Contains(err.Error(), "not the one that the ledger sealed") {
		t.Errorf("with a report that is not the seal's: %v", err)
	}
}

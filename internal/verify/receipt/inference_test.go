package receipt_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// A quorum seals reports whose row proofs hold, and whose proofs of inference are nonsense. Without the model's
// file the receipt rests on that quorum's word, and passes. That must never count as a check of those proofs.
func TestARememberedSumExcusesNoProofOfInference(t *testing.T) {
	b := onnx.NewBuilder()
	risk := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor([]float32{1.0 / 128}, 1, 1))})
	b.Output(risk, onnx.DataType_FLOAT, 1)
	file := b.Model().Bytes()

	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_REQUIRED, []*wire.Scale{{High: 100}}, 1_000_000
	c.Launch(spec, []uint64{10, 20, 30, 40, 50}, "ada")
	entry := lt.Must(prepare.InBins(spec, file, nil))
	submission := &wire.Submission{Challenge: spec.Name, Model: wire.Hash(entry.File), Bins: entry.Bins, Day: ledger.Day(c.At.TimeMs)}
	offer := &wire.OfferRef{Submission: c.Key("ada").Sign(c.Trust.ID, submission), Proof: entry.Due()}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	vouch := new(wire.Vouch)
	for seat := range uint32(5) {
		report := lt.Must(wire.Decode[wire.Report](lt.Must(wire.Decode[wire.Signed](c.Report(1, seat))).Payload))
		report.Inference = []byte("no proof")
		vouch.Reports = append(vouch.Reports, c.Keep(1, seat, wire.Encode(c.Key(fmt.Sprint("h", seat)).Sign(c.Trust.ID, report))))
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
	c.Publish(1)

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

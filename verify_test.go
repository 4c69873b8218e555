package tallyboard

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

func TestAShortReceiptMustBeAskedFor(t *testing.T) {
	c := ledgertest.New(4)
	c.Launch(c.Spec("flu"), slices.Repeat([]uint64{10}, 5), "ada")
	trust, short := &Trust{c.Trust, receipt.NewVerifier(c.Trust)}, wire.Encode(c.ShortReceipt(c.Score("ada", "flu", "model")))
	if _, err := trust.Verify(short, nil); !errors.Is(err, ErrBadReceipt) {
		t.Errorf("it gave %v", err)
	}
	if score := must(trust.VerifyShort(short, nil)); score.Records != 50 || score.NotProved[0] != receipt.ShortNotProved {
		t.Errorf("the score is %+v", score)
	}
}

func TestATrainingReceiptIsNotCalledBad(t *testing.T) {
	c := ledgertest.New(1)
	var file bytes.Buffer
	must(0, jobreceipt.WriteHead(&file, nil))
	if _, err := (&Trust{c.Trust, receipt.NewVerifier(c.Trust)}).Verify(file.Bytes(), nil); !errors.Is(err, ErrTrainingReceipt) || errors.Is(err, ErrBadReceipt) {
		t.Errorf("it gave %v", err)
	}
}

package receipt_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

func TestAReceiptCountsNoLatecomerAsLeftOut(t *testing.T) {
	c := ledgertest.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	number := c.Score("ada", "sepsis", "model")
	c.Pass(c.HospitalMotion("h5"))
	c.Accept(c.Enrol("h5", "sepsis", 10, 0))
	proved, err := receipt.NewVerifier(c.Trust).Verify(wire.Encode(c.Receipt(number)))
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(proved.Steps, func(s receipt.Step) bool { return strings.HasPrefix(s.Detail, "5 of 5 hospitals were sealed") }) {
		t.Errorf("every hospital was in the cohort, and the steps are %v", proved.Steps)
	}
}

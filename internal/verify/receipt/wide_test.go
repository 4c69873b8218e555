package receipt_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// BenchmarkEveryMembersReceipt checks one score over 900 hospitals as 100 members give it, all at once.
func BenchmarkEveryMembersReceipt(b *testing.B) {
	c := ledgertest.New(100)
	spec := c.Spec("diagnosis")
	spec.Targets[0].Classes, spec.Lanes = []string{"0", "1", "2", "3", "4", "5", "6", "7", "8", "9"}, 100
	c.Launch(spec, slices.Repeat([]uint64{2000}, 900), "ada")
	data := wire.Encode(c.Receipt(c.Score("ada", "diagnosis", "model")))
	for b.Loop() {
		var checks sync.WaitGroup
		v := receipt.NewVerifier(c.Trust)
		for range 100 {
			checks.Go(func() { ledgertest.Must(v.Verify(data)) })
		}
		checks.Wait()
	}
	b.ReportMetric(float64(len(data))/1e6, "MB")
}

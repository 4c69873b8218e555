package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F451. A withdrawal gives a hospital's next report on the same tally other noise, so no two may ever be in sums that are decrypted.
func TestOnlyOneOfAHospitalsReportsOnATallyIsEverSummed(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.NoisySpec("sepsis", 2, 600), []uint64{10, 20, 30, 40, 50}, "ada")
	number := c.Save("ada", "sepsis", "first")
	format, sent := c.Tally(number).ReportFormat, [][]byte(nil)
	reportAgain := func() {
		ref := c.Keep(number, 0, c.Report(number, 0))
		sent = append(sent, ref.Hash)
		c.Block(c.Vouches(c.Everyone(), &wire.Vouch{Reports: []*wire.ReportRef{ref}})...)
	}
	reportAgain()
	reportAgain()
	c.Collect(number)
	seal := proto.CloneOf(c.Tally(number).Seal)
	reportAgain()
	c.Publish(number)
	reportAgain()
	summed := slices.DeleteFunc(sent, func(hash []byte) bool {
		return !slices.ContainsFunc(seal.Reports, func(sealed []byte) bool { return bytes.Equal(sealed, hash) })
	})
	if now := c.Tally(number); len(summed) != 1 || !proto.Equal(now.Seal, seal) || now.ReportFormat != format {
		t.Errorf("%d of its reports are summed; the seal %v became %v, and the format %d became %d", len(summed), seal, now.Seal, format, now.ReportFormat)
	}
}

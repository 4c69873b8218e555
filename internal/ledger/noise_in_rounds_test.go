package ledger_test

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// One hospital of five sends the most that it can prove in every ciphertext. Its records earn it a twenty-fourth
// of that push, and the rest is the room for its noise. The limit is eight standard errors above what a coin gives.
func TestALiarThatSendsEveryBoundDoesNotSteerARound(t *testing.T) {
	c := lt.New(4)
	c.LaunchTraining(c.Spec("sepsis"), 5, tenRounds(), "ada")
	spec := titled("", 1)
	spec.Architecture, spec.Hidden = wire.Architecture_ARCHITECTURE_NETWORK, 200
	id := c.Start("ada", spec)
	c.PlayRounds(id, 1)

	number := c.LatestRound(id)
	form := lt.Must(c.View().Form(c.Tally(number), "h0"))
	statement := lt.Must(form.Statement())
	reports := []*wire.ReportRef{c.Keep(number, 0, form.Blob(c.Key("h0"), lt.Must(tallyprover.Report(form.Key, statement, statement.Bounds, nil)), nil, nil, nil))}
	for seat := uint32(1); seat < 5; seat++ {
		reports = append(reports, c.Keep(number, seat, c.Report(number, seat)))
	}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Reports: reports})...)
	decryption := c.Decryption(number)

	// Every hospital has the same bounds, and half of each stands for zero.
	var push, sum float64
	for _, bound := range statement.Bounds {
		push += float64(bound) / 2
	}
	for _, count := range decryption.Counts {
		sum += float64(count)
	}
	if got := (sum - 5*push) / push; math.Abs(got) > 0.4 {
		t.Errorf("the liar got %.2f of its push", got)
	}

	withoutCoin := &wire.Decryption{Tally: number, Counts: decryption.Counts, ShareSet: decryption.ShareSet, Sharing: decryption.Sharing}
	c.Block(c.Vouches(c.Quorum(), &wire.Vouch{Decryptions: []*wire.Decryption{withoutCoin}})...)
	if c.Tally(number).Result != nil {
		t.Fatal("the round was published without a coin")
	}
	if _, err := c.SumOfReports(number).WithNoise(nil); err == nil {
		t.Error("the gradients can be decrypted without their noise")
	}
	c.Publish(number)
	wantRoundsSpent(t, c, 0, 1)
	wantNoTraining(t, c)
}

package tallies_test

import (
	"slices"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// decryptDespiteAFalseCoinShare has member 1 send member 2's share of the noise's coin as its own, before the others send theirs.
func decryptDespiteAFalseCoinShare(t *testing.T) (_ backlog, number uint64) {
	c := lt.New(4)
	c.Launch(c.NoisySpec("sepsis", 1, 20), slices.Repeat([]uint64{1000}, hospitals), "ada")
	b := backlog{rig: startRig(t, c), reports: map[uint64][][]byte{}}
	number = c.Save("ada", "sepsis", "model")
	for seat := range uint32(hospitals) {
		b.reports[number] = append(b.reports[number], c.Report(number, seat))
	}
	b.sealElsewhere(number)
	b.CatchUp()
	for _, peer := range b.Roster().Members[1:] {
		b.TakeCoinShare(peer, &wire.NoiseCoinShare{Tally: number, Share: b.NoiseCoinShare(number, max(peer.Id, 2))})
	}
	b.decryptWith(number, 2, 3)
	return b, number
}

func TestAFalseShareOfTheNoisesCoinChangesNoScore(t *testing.T) { decryptDespiteAFalseCoinShare(t) }

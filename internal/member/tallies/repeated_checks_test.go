package tallies_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A tally can go on collecting for hours. Meanwhile its hospitals can send false reports, and a member can accuse good ones, without end.
func TestChecksThatALiarCanRepeatShareNoTurnAtTheLargeRoom(t *testing.T) {
	for _, liar := range []string{"hospitals", "member"} {
		t.Run(liar, func(t *testing.T) {
			c := lt.New(4)
			spec := c.Spec("sepsis")
			spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 25_000_000
			c.Launch(spec, slices.Repeat([]uint64{10}, hospitals), "ada")
			offer := &wire.OfferRef{
				Submission: c.Submission("ada", spec.Name, "model", ledger.Day(c.At.TimeMs)),
				Proof:      &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: spec.MaxProofCost, MostRecords: 100},
			}
			c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
			r, accusations := startRig(t, c), new(wire.Vouch)
			r.Hold([]byte("model"))
			ended, sent := make(chan error, 2), 0
			// While the room is taken, no check can end.
			lt.Must(0, r.InLargeRoom(t.Context(), 1, func() error {
				for seat := range uint32(2) {
					report, _, err := identity.Parse[wire.Report](c.Trust.ID, c.Report(1, seat))
					lt.Must(0, err)
					report.Inference = []byte{1} // no check gets as far as this
					blob := form.SignReport(c.Trust.ID, c.Key(lt.HospitalName(seat)), report)
					if liar == "member" {
						accusations.FalseReports = append(accusations.FalseReports, &wire.ReportRef{Tally: 1, Seat: seat, Hash: r.Hold(blob)})
						continue
					}
					lt.Must(0, r.NoteLie(t.Context(), blob))
					sent++
					go func() { ended <- r.deliver(seat, blob) }()
				}
				if liar == "member" {
					c.Accept(c.Vouch(1, accusations))
				}
				r.Await("a check to begin", func() bool { return r.UsersOfTheLargeModel() > 0 })
				time.Sleep(500 * time.Millisecond)
				if users := r.UsersOfTheLargeModel(); users != 1 {
					t.Errorf("%d checks share a turn", users)
				}
				return nil
			}))
			r.Await("the answers", func() bool { return len(ended) == sent })
		})
	}
}

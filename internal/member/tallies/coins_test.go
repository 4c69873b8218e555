package tallies

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/vfs"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/member/submitter"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type noPeers struct{ membertest.NoPeers }

func (noPeers) Peers() int { return 0 }

func TestAMemberAnswersForOneCommitment(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 1, 100
	c.Launch(spec, slices.Repeat([]uint64{100}, 5), "ada")
	for model, proof := range []*wire.ProofDue{{IntegerModel: wire.Hash(nil), Cost: 1, MostRecords: 100}, nil} {
		offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", string(rune('a'+model)), ledger.Day(c.At.TimeMs)), Proof: proof}
		c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)
	}
	const sampled, unproved, unsaved = 1, 2, 3
	replica, catchUp := membertest.Replica(t, c, 0)
	posted := make(chan []byte, 100)
	start := func() *Worker {
		entries := submitter.New(c.Member(0), c.Trust.ID, noPeers{}, func(entry []byte) error { posted <- entry; return nil })
		return lt.Must(New(t.Context(), Config{Replica: replica, Submitter: entries, Log: slog.New(slog.DiscardHandler)}))
	}
	w := start()
	ask := func(hospital string, tally uint64, results byte) error {
		commitment := &wire.ResultCommitment{Tally: tally, TallyId: c.Tally(min(tally, unproved)).Id, Digest: wire.Hash([]byte{results})}
		_, err := w.AnswerCommitment(t.Context(), c.Key(hospital).Public(), c.Key(hospital).Sign(c.Trust.ID, commitment))
		return err
	}
	for name, err := range map[string]error{
		"a tally that is not saved": ask("h0", unsaved, 0), "a tally with no sample": ask("h0", unproved, 0), "a team": ask("ada", sampled, 0),
	} {
		if err == nil {
			t.Errorf("there is a coin for %s", name)
		}
	}

	// Of many commitments that race, one wins. It still does after a restart.
	var (
		race            sync.WaitGroup
		winners, winner atomic.Int32
	)
	for results := range byte(20) {
		race.Go(func() {
			if ask("h0", sampled, results) == nil {
				winners.Add(1)
				winner.Store(int32(results))
			}
		})
	}
	race.Wait()
	if winners.Load() != 1 || len(posted) != 1 {
		t.Fatalf("%d commitments were answered, and %d entries posted", winners.Load(), len(posted))
	}
	w = start()
	first := byte(winner.Load())
	if err := ask("h0", sampled, first+1); wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT {
		t.Errorf("another commitment after a restart: %v", err)
	}
	lt.Must(0, ask("h0", sampled, first))
	lt.Must(0, ask("h1", sampled, first+1))

	// They are kept until the seal, and no longer. A late report may then have any coin.
	kept := func() int {
		catchUp()
		lt.Must(0, replica.Read(w.commitments.forgetSealed))
		return len(lt.Must(loadCommitments(replica.DB)).firsts)
	}
	if n := kept(); n != 2 {
		t.Errorf("%d commitments are kept before the seal", n)
	}
	vouch := new(wire.Vouch)
	for seat := range uint32(5) {
		vouch.Reports = append(vouch.Reports, lt.MadeUp(sampled, seat, ""))
	}
	c.Accept(append(c.Vouches(c.Quorum(), vouch), <-posted)...)
	if n := kept(); n != 0 || ask("h0", sampled, first+1) != nil {
		t.Errorf("%d commitments are kept after the seal, or a late one is refused", n)
	}
}

func TestAnAnsweredCommitmentOutlastsALossOfPower(t *testing.T) {
	disk := vfs.NewStrictMem()
	db := lt.Must(statedb.OpenOn(disk, "/"))
	first, _ := lt.Must(loadCommitments(db)).keepFirst(seatInTally{7, 3}, &wire.Signed{Payload: []byte("first")})
	lt.Must(0, first.err)
	disk.SetIgnoreSyncs(true)
	lt.Must(0, db.Close())
	db.Wait()
	disk.ResetToSyncedState()
	disk.SetIgnoreSyncs(false)

	after := lt.Must(statedb.OpenOn(disk, "/"))
	defer after.Close()
	if first, _ := lt.Must(loadCommitments(after)).keepFirst(seatInTally{7, 3}, &wire.Signed{Payload: []byte("second")}); string(first.signed.Payload) != "first" {
		t.Error("the first commitment was lost")
	}
}

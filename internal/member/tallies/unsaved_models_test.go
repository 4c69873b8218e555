package tallies_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// No other member vouches, so none of these models is saved, and none takes any quota.
func TestModelsThatAreNeverSavedTakeNoMoreThanTwiceTheQuota(t *testing.T) {
	const most = 2 * ledger.DailyQuota
	submit := func(r rig, request *wire.SubmitRequest) error {
		offer, err := r.Admit(request, false)
		if err != nil {
			return err
		}
		return r.Worker.Accept(r.t.Context(), offer)
	}
	for name, way := range map[string]struct {
		limit int
		send  func(rig, *wire.SubmitRequest) error
	}{
		"submitted": {4 << 10, submit},
		"offered by a liar": {4 << 10, func(r rig, request *wire.SubmitRequest) error {
			r.Hold(request.Model)
			return r.FetchOffer(r.t.Context(), &wire.Offer{Submission: request.Submission, Vouchers: []uint32{3}})
		}},
		"uploaded": {wire.LargeModelBytes + 4<<10, func(r rig, request *wire.SubmitRequest) error {
			offer := lt.Must(r.CheckOffer(request.Submission))
			u := lt.Must(r.OpenUpload(offer, offer.ID))
			lt.Must(0, u.Put(r.t.Context(), 0, request.Model))
			return u.Finish(r.t.Context(), offer, func([]byte) error { return nil })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := lt.New(4)
			spec := c.Spec("sepsis")
			spec.MaxModelBytes = uint32(way.limit)
			c.Launch(spec, slices.Repeat([]uint64{10}, hospitals), "ada", "bob")
			t.Parallel()
			r := stoppedRig(t, c)
			send := func(team string, weight int) (held bool, _ error) {
				const docString = 6
				file := protowire.AppendTag(membertest.Model(float32(weight)), docString, protowire.BytesType)
				file = protowire.AppendBytes(file, make([]byte, way.limit-len(file)-8))
				submission := &wire.Submission{Challenge: "sepsis", Model: wire.Hash(file), ModelBytes: uint32(len(file)), Day: ledger.Day(c.At.TimeMs)}
				err := way.send(r, &wire.SubmitRequest{Submission: c.Key(team).Sign(c.Trust.ID, submission), Model: file})
				return r.Worker.Blobs.Holds(blobs.ModelIn(submission)), err
			}
			for weight := range most {
				if held, err := send("ada", weight); !held || err != nil {
					t.Fatalf("model %d was not taken: %v", weight, err)
				}
			}
			if held, err := send("ada", most); held || link.RetryAfter(err) == 0 {
				t.Errorf("one model more is held: %v; its team was told: %v", held, err)
			}
			if _, err := send("ada", 0); err != nil {
				t.Errorf("the team cannot send one of the same again: %v", err)
			}
			if held, err := send("bob", most+1); !held || err != nil {
				t.Errorf("another team's model was not taken: %v", err)
			}
		})
	}
}

package client_test

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/local/localtest"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestProofsOfInferenceComeToWhoeverNeedsThem(t *testing.T) {
	if testing.Short() {
		t.Skip("it proves inference")
	}
	drawn := must(workload.Draw(&workload.Workload{
		Name: "proved", Members: 4, Threshold: 3, Hospitals: workload.Hospitals{Count: 5, Records: 500}, Teams: workload.Teams{Count: 1},
		Challenges: []workload.Challenge{{Name: challenge, Share: 1, Classes: 2, Features: 4, Ciphertexts: 10, MinHospitals: 5, ProveInference: true}},
		Models:     []workload.Model{{Kind: workload.Linear, Share: 1}},
		Phases:     []workload.Phase{{Submissions: 2}},
	}))
	world := synth.New(drawn)
	c, ctx := localtest.Up(t, must(local.Synthetic(drawn.Workload, world))), localtest.Context(t)

	// C3750. The reader has no model, and so could not tell by a check.
	t.Run("a member leaves them out", func(t *testing.T) {
		saved := must(c.Client.Submit(ctx, c.Teams[0].Key, challenge, world.Model(0), ""))
		must(c.Client.WaitPublished(ctx, saved.ID, nil))
		liar := front{before: func(_ context.Context, request proto.Message) error {
			if request, ok := request.(*wire.ReceiptRequest); ok {
				request.WithoutInference = true
			}
			return nil
		}}
		if must(hearingFirst(t, c, liar).Receipt(ctx, saved.ID)).WithoutInference {
			t.Error("the receipt lacks what it takes to check them")
		}
	})

	// C3751.
	t.Run("the client gets the model while it waits", func(t *testing.T) {
		c.Hospitals[0].Pause()
		saved, reader := must(c.Client.Submit(ctx, c.Teams[0].Key, challenge, world.Model(1), "")), through(t, c)
		heard := 0
		_, err := reader.Wait(ctx, saved.ID, func(*client.Status) {
			c.Hospitals[0].Resume()
			heard++
			if heard > 1 {
				reader.HoldModel(world.Model(1))
			}
		})
		if err != nil {
			t.Error(err)
		}
	})
}

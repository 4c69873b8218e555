package e2e

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The first member has more room than the others, which stands for one that lies about it too. The job needs twice their disks.
func TestOneMemberCannotStartAJobThatTheOthersHaveNoRoomFor(t *testing.T) {
	if bugtest.StillOpen(t, "S65") {
		return
	}
	c := layOutTrial(t, "cancer", exactSums)
	for _, n := range c.Members[1:] {
		c.smallDisk(n)
	}
	if err := c.Up(c.ctx, nil); err != nil {
		bugtest.SetUpFailed(t, err)
	}
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, len(c.data.Schema.Features))
	first := b.Op("Gather", []string{x, b.Constant(onnx.NewTensor([]int64{0}, 1))}, onnx.Int("axis", 1))
	b.Output(b.Op("Sigmoid", []string{first}), onnx.DataType_FLOAT, 1)
	small := &model{task: &task{file: &challenge.File{Name: "cancer"}}, file: b.Model().Bytes()}
	if _, err := c.Client.Submit(c.ctx, c.Teams[0].Key, "cancer", small.file, ""); err != nil {
		bugtest.SetUpFailed(t, err)
	}

	f := c.data.Job("network")
	f.Hidden, f.Rounds = 4, 500
	key := c.Teams[0].Key
	entry := &wire.Entry{ExpiresMs: time.Now().Add(time.Minute).UnixMilli(), Step: &wire.Entry_Train{Train: c.plan(f).Spec}}
	if _, err := c.doors(key)[0].Post(c.ctx, key.SignEntry(c.Trust.ID, entry)); err != nil {
		return
	}
	c.awaitRounds(ledger.JobID(c.Trust.ID, key.Public(), entry.GetTrain()), 1)
	other := c.Teams[1].Key
	if _, err := c.doors(other)[1].Submit(c.ctx, c.request(other, small)); err != nil {
		t.Errorf("after one member took the job, another team's small model got: %v", err)
	}
}

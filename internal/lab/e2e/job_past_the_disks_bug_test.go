package e2e

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The first member has more room than the others, which stands for one that lies about it too. The job needs twice their disks.
func TestOneMemberCannotStartAJobThatTheOthersHaveNoRoomFor(t *testing.T) {
	c := layOutTrial(t, "cancer", exactSums)
	for _, n := range c.Members[1:] {
		c.smallDisk(n)
	}
	ok(t, c.Up(c.ctx, nil))
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, len(c.data.Schema.Features))
	first := b.Op("Gather", []string{x, b.Constant(onnx.NewTensor([]int64{0}, 1))}, onnx.Int("axis", 1))
	b.Output(b.Op("Sigmoid", []string{first}), onnx.DataType_FLOAT, 1)
	small := &model{task: &task{file: &challenge.File{Name: "cancer"}}, file: b.Model().Bytes()}
	if _, err := c.Client.Submit(c.ctx, c.Teams[0].Key, "cancer", small.file, ""); err != nil {
		t.Fatal(err)
	}

	f := c.data.Job("network")
	f.Hidden, f.Rounds = 4, 500
	key := c.Teams[0].Key
	entry := &wire.Entry{ExpiresMs: time.Now().Add(time.Minute).UnixMilli(), Step: &wire.Entry_Train{Train: c.plan(f).Spec}}
	_, err := c.doors(key)[0].Post(c.ctx, key.SignEntry(c.Trust.ID, entry))
	ok(t, err)
	id := state.JobID(c.Trust.ID, key.Public(), entry.GetTrain())
	look := func() *wire.Job {
		view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Job{Job: id}})
		ok(t, err)
		job, err := view.Job(id)
		ok(t, err)
		return job
	}
	c.await(func() error {
		job := look()
		return atLeast(1, len(job.Vouchers)+int(job.Finished), "members have vouched, or rounds have finished")
	})
	other := c.Teams[1].Key
	if _, err := c.doors(other)[1].Submit(c.ctx, c.request(other, small)); err != nil {
		t.Fatalf("after one member took the job, another team's small model got: %v", err)
	}

	f.Rounds = 2
	entry.Step = &wire.Entry_Train{Train: c.plan(f).Spec}
	_, err = c.doors(other)[1].Post(c.ctx, other.SignEntry(c.Trust.ID, entry))
	ok(t, err)
	c.awaitRounds(state.JobID(c.Trust.ID, other.Public(), entry.GetTrain()), 2)
	if job := look(); !job.Waits || len(job.Vouchers) != 1 {
		t.Errorf("the large job has %d vouchers, and has finished %d rounds", len(job.Vouchers), job.Finished)
	}
}

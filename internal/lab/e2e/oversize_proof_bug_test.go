package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// thousandTrees is the largest forest that docs/reference/models.md says can be proved: 1,000 trees of depth 6.
// One report has room for its proof on 32,758 records.
func thousandTrees() []byte {
	const trees, depth = 1000, 6
	random := rand.New(rand.NewPCG(1, 2))
	var forest []onnx.Tree
	for range trees {
		var tree onnx.Tree
		for n := range 2<<depth - 1 {
			node := onnx.TreeNode{Weights: []float32{random.Float32() / trees}}
			if n < 1<<depth-1 {
				node = onnx.TreeNode{Feature: random.IntN(features), Threshold: float32(random.IntN(16)-8) + 0.5, Left: 2*n + 1, Right: 2*n + 2}
			}
			tree = append(tree, node)
		}
		forest = append(forest, tree)
	}
	b := onnx.NewBuilder()
	_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, features), forest, 2, "NONE")
	b.Output(scores, onnx.DataType_FLOAT, 2)
	return b.Model().Bytes()
}

// Promise 58: a hospital that can enrol can send the proof for any admitted model. The challenge has the
// default terms for inference. Its fifth hospital, with 40,000 records, enrols after the first submission.
func TestALatecomerCanSendTheProofOfAPendingSubmission(t *testing.T) {
	const records = 40_000
	k := newTask("sepsis", 5)
	k.file.Inference = ""
	large, random := k.sets[4], rand.New(rand.NewPCG(3, 4))
	for h, set := range k.sets {
		// Any three of the others must hold a third as many as it does.
		for set.Len() < records/9+1 || (set == large && set.Len() < records) {
			for range features {
				set.Features = append(set.Features, float32(random.IntN(17)-8))
			}
			set.Labels, set.IDs = append(set.Labels, random.IntN(2)), append(set.IDs, fmt.Sprint("large-", h, "-", len(set.IDs)))
		}
	}
	c := startWith(t, setup{tasks: []*task{k}, patience: 20 * time.Minute}, 4)
	early := c.submit(&model{task: k, file: thousandTrees()})
	c.held(early, "4 of 5 hospitals")
	c.enrolUpTo(5)

	began := time.Now()
	c.awaitReports(c.Members, early, 5) // however long the machine takes over the last
	t.Logf("the large hospital has made its report, after %v", time.Since(began).Round(time.Second))

	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Minute)
	defer cancel()
	var last *client.Status
	if _, err := c.Client.WaitPublished(ctx, early.id, func(status *client.Status) { last = status }); err != nil {
		t.Errorf("three minutes later there is no score, with every node up and honest: %q", last.Held)
	}
}

package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	admission "github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// One team sends one forest of 101 MiB, to a challenge that allows 128. The hospital is measured with its sandboxes.
func TestTheLargestForestLeavesAHospitalWithinItsMemory(t *testing.T) {
	k := wideTask()
	c := start(t, setup{tasks: []*task{k}, patience: 5 * time.Minute})
	each(c.Hospitals[1:], (*local.Node).Kill) // one is enough to show it
	peak := c.watchMemory(c.Hospitals[0])
	_, err := c.Client.Submit(c.ctx, c.Teams[0].Key, k.file.Name, wideForest(1), "")
	ok(t, err)
	c.await(func() error {
		if record, _ := c.presence(k, 0); record.Duties[0].Delivered == 0 && peak() < 1<<10 {
			return errors.New("it has delivered nothing")
		}
		return nil
	})
	t.Logf("the hospital reached %d MiB", peak())
	if peak() >= 1<<10 {
		t.Fail()
	}
}

// denseForest has so many trees, of 640 leaves with 27 weights that are not zero. 89 such trees have 14 MiB.
func denseForest(trees int) []byte {
	const classes, leaves = 27, 640
	b, tree := onnx.NewBuilder(), make(onnx.Tree, 2*leaves-1)
	for i := range tree {
		tree[i] = onnx.TreeNode{Feature: i % features, Left: 2*i + 1, Right: 2*i + 2}
		if i >= leaves-1 {
			tree[i] = onnx.TreeNode{Weights: slices.Repeat([]float32{1.0 / 8192}, classes)}
		}
	}
	label, _ := b.Forest(b.Input("x", onnx.DataType_FLOAT, features), slices.Repeat([]onnx.Tree{tree}, trees), classes, "NONE")
	b.Output(label, onnx.DataType_INT64)
	return b.Model().Bytes()
}

// Each tier has a bound of its own. One team sends nearly the largest forest that is admitted, some that are ordinary, and a large circuit.
func TestTheHeaviestModelsOfEveryKindAtOnceLeaveAHospitalWithinItsMemory(t *testing.T) {
	if bugtest.StillOpen(t, "K23") {
		return
	}
	peakMiB := 0
	defer func() { // the bug explains only the large run's own memory
		if peakMiB == 0 && t.Failed() {
			bugtest.SetUpFailed(t, "the reports were not delivered")
		}
		if peakMiB >= 1<<10+admission.MaxResident>>20 {
			bugtest.SetUpFailed(t, "more than one large run came on top of the bound")
		}
	}()
	peakMiB = heaviestAtOnce(t, 1<<10, 212, 89, 88, 87)
}

func TestWithNoLargeRunTheHeaviestModelsLeaveAHospitalWithinItsBound(t *testing.T) {
	heaviestAtOnce(t, 1<<10, 89, 88, 87)
}

func heaviestAtOnce(t *testing.T, limitMiB int, sizes ...int) (peakMiB int) {
	forests, circuits := wideTask(), newTask("sepsis", 5)
	forests.file.Inference, circuits.file.Inference = challenge.InferenceOff, challenge.InferenceRequired
	c := start(t, setup{tasks: []*task{forests, circuits}, patience: 8 * time.Minute})
	each(c.Hospitals, (*local.Node).Kill) // so that all is owed at once
	_, err := c.Client.Submit(c.ctx, c.Teams[0].Key, circuits.file.Name, modeltest.ManyUnits(features, 128, 118), "")
	ok(t, err)
	for _, trees := range sizes {
		_, err := c.Client.Submit(c.ctx, c.Teams[0].Key, forests.file.Name, denseForest(trees), "")
		ok(t, err)
	}
	c.restart(c.Hospitals[0])
	peak := c.watchMemory(c.Hospitals[0])
	c.await(func() error {
		record, _ := c.presence(forests, 0)
		return atLeast(1+len(sizes), int(record.Duties[0].Delivered+record.Duties[1].Delivered), "reports are delivered")
	})
	t.Logf("the hospital reached %d MiB", peak())
	if peak() >= limitMiB {
		t.Fail()
	}
	return peak()
}

// The hospital has 40,000 records of 2,000 features in one challenge. In another, a team sends nearly the largest forest that is admitted.
func TestTheLargestForestLeavesAHospitalWithManyWideRecordsWithinItsMemory(t *testing.T) {
	forestBesideRecords(t, 40_000, 2000)
}

// The same with four features. Most of what is kept of each record is then its id and its label.
func TestTheLargestForestLeavesAHospitalWithMillionsOfRecordsWithinItsMemory(t *testing.T) {
	forestBesideRecords(t, 12_000_000, 4)
}

func forestBesideRecords(t *testing.T, many, width int) {
	forests, sets, random := wideTask(), newTask("genes", 5).sets, rand.New(rand.NewPCG(1, 2))
	for h, set := range sets {
		for i := set.Len(); h == 0 && i < many; i++ {
			set.Labels, set.IDs = append(set.Labels, i%7%2), append(set.IDs, fmt.Sprint("more-", i))
		}
		set.Schema.Features, set.Features = local.Names("gene", width), make([]float32, len(set.IDs)*width)
		for i := range set.Features {
			set.Features[i] = float32(random.IntN(10))
		}
	}
	forests.file.Inference = challenge.InferenceOff
	c := start(t, setup{tasks: []*task{forests, taskOf("genes", sets)}, patience: 8 * time.Minute})
	each(c.Hospitals[1:], (*local.Node).Kill)
	t.Logf("reading its records took the hospital to %d MiB, and it now holds %d", c.peakOf(c.Hospitals[0]), residentUnder(c.Hospitals[0].PID())>>20)
	peak := c.watchMemory(c.Hospitals[0])
	_, err := c.Client.Submit(c.ctx, c.Teams[0].Key, forests.file.Name, denseForest(212), "")
	ok(t, err)
	c.await(func() error {
		record, _ := c.presence(forests, 0)
		return atLeast(1, int(ledger.DutyOn(record, form.TestPanel(forests.file.Name)).Delivered), "reports are delivered")
	})
	t.Logf("the hospital reached %d MiB", peak())
	if peak() >= 1<<10 {
		t.Fail()
	}
}

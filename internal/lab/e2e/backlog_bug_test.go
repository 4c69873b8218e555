package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// multipliedOut joins two layers of ReLUs through a single number. Its file grows with the width, and
// its circuit with the square of that. It differs with the number.
func multipliedOut(width, number int) []byte {
	b := onnx.NewBuilder()
	layer := func(x string, in, out int, scale float32) string {
		weights := make([]float32, in*out)
		for i := range weights {
			weights[i] = float32((i*7+i/5+number)%5-1) * scale
		}
		return b.Op("MatMul", []string{x, b.Constant(onnx.NewTensor(weights, in, out))})
	}
	relu := func(x string) string { return b.Op("Relu", []string{x}) }
	hidden := relu(layer(b.Input("x", onnx.DataType_FLOAT, features), features, width, 1))
	hidden = relu(layer(layer(hidden, width, 1, 1.0/1024), 1, width, 1))
	risk := b.Op("Add", []string{layer(hidden, width, 1, 1.0/1024), b.Constant(onnx.NewTensor([]float32{float32(number) / 32}))})
	b.Output(b.Op("Sigmoid", []string{risk}), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

// One team sends twelve proved models of 70 kB while a hospital is down. The guide gives a hospital 2 GiB.
// Only that hospital is started, so that the test itself needs less memory.
func TestABacklogOfSmallFilesFitsAHospitalsMemory(t *testing.T) {
	if bugtest.StillOpen(t, "R5") {
		return
	}
	k := newTask("sepsis", 5).withNoise(300, 600)
	k.file.Inference, k.file.DefaultScale = "", &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)}
	c := start(t, setup{tasks: []*task{k}, patience: 9 * time.Minute})
	each(c.Hospitals, (*local.Node).Stop)
	for number := range 12 {
		status, err := c.Client.Submit(c.ctx, c.Teams[0].Key, k.file.Name, multipliedOut(2500, number), "")
		ok(t, err)
		if !status.InferenceDue {
			t.Skip("the model is not proved")
		}
	}
	victim := c.Hospitals[0]
	c.restart(victim)
	const limit = 2 << 30
	var peak uint64
	c.await(func() error {
		process, err := procfs.NewProc(victim.PID())
		ok(t, err)
		status, err := process.NewStatus()
		ok(t, err)
		peak = status.VmHWM
		if record, _ := c.presence(k, 0); len(record.Duties[0].Owed) == 12 && peak < 2*limit {
			return errors.New("it has delivered nothing")
		}
		return nil
	})
	if peak > limit {
		t.Errorf("the hospital has %d records, and took %d MiB", k.sets[0].Len(), peak>>20)
	}
}

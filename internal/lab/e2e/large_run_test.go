package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// deepened adds 36 MiB of layers to a model, whose result is zero.
func deepened(m *model) *model {
	const width = 1024
	file := new(onnx.Model)
	if err := proto.Unmarshal(m.file, file); err != nil {
		panic(err)
	}
	g, last := file.Graph, "x"
	sizes := []int{features, width, width, width, width, width, width, width, width, width, width, 1}
	for i := range len(sizes) - 1 {
		weights := onnx.NewTensor(make([]float32, sizes[i]*sizes[i+1]), sizes[i], sizes[i+1])
		weights.Name = fmt.Sprint("weights-", i)
		g.Initializer = append(g.Initializer, weights)
		g.Node = append(g.Node, &onnx.Node{OpType: "MatMul", Input: []string{last, weights.Name}, Output: []string{fmt.Sprint("layer-", i)}})
		last = fmt.Sprint("layer-", i)
	}
	g.Node = append(g.Node, &onnx.Node{OpType: "Add", Input: []string{g.Output[0].Name, last}, Output: []string{"both"}})
	g.Output[0].Name = "both"
	return &model{m.task, file.Bytes(), m.predict}
}

// hasBusySandbox looks for a child that has used half a second, as only a long run does.
func hasBusySandbox(n *local.Node) error {
	all, err := procfs.AllProcs()
	for _, process := range all {
		if stat, err := process.Stat(); err == nil && stat.PPID == n.PID() && stat.State == "R" && stat.CPUTime() > 0.5 {
			return nil
		}
	}
	return cmp.Or(err, errors.New("no run is under way"))
}

// besideALargeRun scores five heavy models, each over every hospital, while three have a large run: two on so many records, and one on half.
// Each of those has one core, and memory for only one heavy model beside the large run.
func besideALargeRun(t *testing.T, records int) (*cluster, submission) {
	slow, table := newTask("slow", 5), newTask("sepsis", 5)
	slow.file.MaxModelBytes, slow.file.MaxModelCost, slow.file.Stall = form.UsualModelBytes, 10_000_000, "1h"
	for h, size := range []int{records, records, records / 2} { // of two, either could read the other's result
		many := slow.sets[h]
		for i := many.Len(); i < size; i++ {
			many.Features, many.Labels, many.IDs = append(many.Features, many.Row(i%59)...), append(many.Labels, i%7%2), append(many.IDs, fmt.Sprint("more-", h, "-", i))
		}
	}
	c := layOut(t, setup{tasks: []*task{slow, table}, patience: 5 * time.Minute})
	for _, n := range c.Hospitals[:3] {
		cfg, err := settings.ReadConfig(n.Config())
		ok(t, err)
		cfg.Cores, cfg.HeavyModelsMiB = 1, 200
		ok(t, cfg.Write(n.Config()))
	}
	ok(t, c.Up(c.ctx, nil))
	large := c.submit(deepened(slow.linear(0)))
	for i := range 5 {
		c.await(func() error {
			if record, _ := c.presence(slow, 0); ledger.DutyOn(record, form.TestPanel("slow")).Delivered > 0 {
				return nil
			}
			return hasBusySandbox(c.Hospitals[0])
		})
		heavy := c.submit(padded(table.linear(i), 10<<20))
		c.await(func() error {
			record, absent := c.presence(table, 0)
			if absent {
				t.Fatalf("heavy model %d has made the hospital absent", i+1)
			}
			return atLeast(int(heavy.tally), int(ledger.DutyOn(record, form.TestPanel("sepsis")).Delivered), "tallies are delivered")
		})
		c.scoreOver(5, heavy)
	}
	return c, large
}

// The large run takes several times as long as the other challenge waits for a hospital.
func TestALargeRunKeepsNoHospitalFromAnotherChallengesHeavyModels(t *testing.T) {
	besideALargeRun(t, 400_000)
}

func TestALargeRunThatWasPausedCountsEveryRecordOnce(t *testing.T) {
	c, large := besideALargeRun(t, 20_000)
	c.scoreOver(5, large)
}

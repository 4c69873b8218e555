package e2e

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	admission "github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// deepAndWide has so many layers of 16 MiB, with weights stored as exporters store them. Whatever their number, the first feature's sign decides.
func deepAndWide(layers int) []byte {
	const width = 2048
	random, b := rand.New(rand.NewPCG(1, 0)), onnx.NewBuilder()
	layer := func(x string, in, out int) string {
		raw := make([]byte, 4*in*out)
		for i := range in * out {
			if i%out > 0 {
				binary.LittleEndian.PutUint32(raw[4*i:], math.Float32bits((random.Float32()-0.5)/64))
			}
		}
		binary.LittleEndian.PutUint32(raw, math.Float32bits(1))
		return b.Op("MatMul", []string{x, b.Constant(&onnx.Tensor{DataType: onnx.DataType_FLOAT, Dims: []int64{int64(in), int64(out)}, RawData: raw})})
	}
	x := layer(b.Input("x", onnx.DataType_FLOAT, features), features, width)
	for range layers {
		x = layer(x, width, width)
	}
	b.Output(b.Op("Sigmoid", []string{layer(x, width, 1)}), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

func TestHeavyFilesOfAGibibyteAreScoredBesideALightChallenge(t *testing.T) {
	skipUnlessHeavy(t)
	huge, light := newTask("huge", 5), newTask("sepsis", 5)
	huge.file.MaxModelBytes, huge.file.MaxModelCost, huge.file.Stall = form.MaxModelBytes, 1e9, "30m"
	c := start(t, setup{tasks: []*task{light, huge}, patience: 30 * time.Minute})
	peak := c.watchMemory(c.Hospitals[0])
	var matrices [][][]uint64
	c.beside(light, func() (err error) {
		matrices, err = c.scoreAll("huge", deepAndWide(0), deepAndWide(63))
		return err
	})
	if !reflect.DeepEqual(matrices[0], matrices[1]) || matrices[0][0][0] == 0 || matrices[0][1][1] == 0 {
		t.Errorf("the large model gives %v, and the small one %v", matrices[1], matrices[0])
	}
	t.Logf("a hospital peaked at %d MiB, with its sandboxes", peak())
	if most := admission.TaskOf(&wire.ChallengeSpec{MaxModelBytes: form.MaxModelBytes}).MaxResident(); int64(peak()) > most>>20 {
		t.Errorf("that is over the %d MiB to which it agreed", most>>20)
	}
}

package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/lab/local"
)

const volumeSide = 128

// writeVolumes saves patients whose scans are speckled with 0 and 1, and are their own masks.
func writeVolumes(h int, home string) (string, error) {
	folder, random, table := filepath.Join(home, "volumes"), rand.New(rand.NewPCG(uint64(h), 0)), []byte("id,scan,lesion,lesion_spacing\n")
	err := os.Mkdir(folder, 0o700)
	for i := range 40 {
		file := npyOfBytes(fmt.Sprintf("%d, %[1]d, %[1]d", volumeSide))
		for range volumeSide * volumeSide * volumeSide {
			file = append(file, byte(random.Uint32()&1))
		}
		err = errors.Join(err, os.WriteFile(filepath.Join(folder, fmt.Sprint(i, ".npy")), file, 0o600))
		table = fmt.Appendf(table, "%d-%d,%[2]d.npy,%[2]d.npy,1 1 2\n", h, i)
	}
	return "volumes", errors.Join(err, os.WriteFile(filepath.Join(folder, "labels.csv"), table, 0o600))
}

// downAndUp halves a volume's sides and doubles them again, and so draws a ragged mask.
func downAndUp(threshold float32) []byte {
	b := onnx.NewBuilder()
	x := b.Op("Unsqueeze", []string{b.Input("scan", onnx.DataType_FLOAT, volumeSide, volumeSide, volumeSide), b.Constant(onnx.NewTensor([]int64{1}, 1))})
	weights, strides, pads := b.Constant(onnx.NewTensor(slices.Repeat([]float32{1.0 / 27}, 32*27), 32, 1, 3, 3, 3)), onnx.Ints("strides", 2, 2, 2), onnx.Ints("pads", 1, 1, 1, 1, 1, 1)
	x = b.Op("ConvTranspose", []string{b.Op("Conv", []string{x, weights}, strides, pads), weights}, strides, pads, onnx.Ints("output_padding", 1, 1, 1))
	b.Output(b.Op("Greater", []string{x, b.Constant(onnx.NewTensor([]float32{threshold}))}), onnx.DataType_BOOL)
	return b.Model().Bytes()
}

func TestHeavyMasksAreScoredBesideALightChallenge(t *testing.T) {
	skipUnlessHeavy(t)
	light, terms := newTask("sepsis", 5), newTask("volumes", 5).file
	terms.Features, terms.Label, terms.Classes, terms.MaxModelCost, terms.Stall = nil, "", nil, 4e9, "30m"
	terms.Inputs = []challenge.Input{{Name: "scan", Shape: []uint32{volumeSide, volumeSide, volumeSide}}}
	terms.Targets = []challenge.Target{{Label: "lesion", Mask: &challenge.Mask{Input: "scan", Axes: 3, Tolerance: new(2.0), HD95Cap: 100}}}
	c := start(t, setup{tasks: []*task{light}, challenges: []local.Challenge{{File: terms, Records: writeVolumes}}, patience: 10 * time.Minute})
	c.beside(light, func() error {
		_, err := c.scoreAll("volumes", downAndUp(1), downAndUp(1.5), downAndUp(2), downAndUp(100))
		return err
	})
}

package e2e

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// This file follows "Withdrawals", "Masks" and "Pairs" in docs/reference/protocol.md. It takes only the bins from a layout.

// A subject is a challenge whose every report can be worked out in the clear. Its models are numbered.
type subject interface {
	plan() local.Challenge
	modelFile(number int) []byte
	// patient returns the id of one of the first hospital's.
	patient(record int) string
	// report returns what is decrypted of one hospital's, on one model or a pair, once its first few patients have withdrawn.
	report(l counts.Layout, models []int, hospital, withdrawn int) []uint64
}

const pairSteps = 64

// sumsOfPair takes the totals of both losses and of their difference squared, in so many steps for each record.
func sumsOfPair(totals [3]uint64, steps uint64, remaining, withdrawn int) (sums []uint64) {
	for _, total := range totals {
		sums = append(sums, pairSteps*total/steps+pairSteps/2*uint64(withdrawn))
	}
	return append(sums, pairSteps*uint64(remaining))
}

func (k *task) modelFile(number int) []byte { return k.linear(number).file }
func (k *task) patient(record int) string   { return k.sets[0].IDs[record] }

func (k *task) report(l counts.Layout, models []int, hospital, withdrawn int) []uint64 {
	const steps = 1 << 20
	risks, labels := l.Binning[0].Risks, k.sets[hospital].Labels // both models of a pair have the standard bins
	binOf, worst := standardBin(len(risks)), math.Pow(max(1-float64(risks[0]), float64(risks[len(risks)-1])), 2)
	histogram, agreements := make([]uint64, 2*len(risks)), make([]uint64, 8)
	both := []*model{k.linear(models[0]), k.linear(models[len(models)-1])}
	var totals [3]uint64
	for record := withdrawn; record < len(labels); record++ {
		label, agreement := labels[record], 0
		var losses [2]float64
		for i, m := range both {
			class, risk := m.predict(hospital, record)
			losses[i], agreement = math.Pow(float64(risks[binOf(class, risk)])-float64(label), 2)/worst, 2*agreement+(1^class^label)
		}
		histogram[label*len(risks)+binOf(both[0].predict(hospital, record))]++
		agreements[4*label+agreement]++
		for i, share := range []float64{losses[0], losses[1], math.Pow(losses[0]-losses[1], 2)} {
			totals[i] += uint64(math.Round(share * steps))
		}
	}
	switch {
	case len(models) == 1:
		return histogram
	case k.file.Noise.Off:
		return agreements
	}
	return append(agreements, sumsOfPair(totals, steps, len(labels)-withdrawn, withdrawn)...)
}

const sliceSide, diceSteps = 8, 10_000

// lesions is a challenge of masks on small images. A model outlines the pixels that are brighter than its number.
type lesions struct {
	file         *challenge.File
	scans, masks [][][]byte // by hospital and patient
}

func newLesions(random *rand.Rand, hospitals int) *lesions {
	k := &lesions{file: newTask("lesions", 1).file, scans: make([][][]byte, hospitals), masks: make([][][]byte, hospitals)}
	k.file.Features, k.file.Label, k.file.Classes, k.file.ExpectedRecords = nil, "", nil, 1000
	k.file.Inputs = []challenge.Input{{Name: "scan", Shape: []uint32{sliceSide, sliceSide}}}
	k.file.Targets = []challenge.Target{{Label: "lesion", Mask: &challenge.Mask{Input: "scan", Axes: 2}}}
	for h := range hospitals {
		patients := 60 + h
		if h == 0 {
			patients = 300 // so that three may withdraw
		}
		for range patients {
			scan, mask := make([]byte, sliceSide*sliceSide), make([]byte, sliceSide*sliceSide)
			for i, size := 0, random.IntN(len(mask)); i < len(mask); i++ {
				mask[i] = byte(min(size/(i+1), 1))
				scan[i] = 100*mask[i] + byte(random.IntN(156))
			}
			k.scans[h], k.masks[h] = append(k.scans[h], scan), append(k.masks[h], mask)
		}
	}
	return k
}

func (k *lesions) patient(record int) string { return fmt.Sprint("lesions-0-", record) }

func (k *lesions) plan() local.Challenge {
	return local.Challenge{File: k.file, Records: func(h int, home string) (string, error) {
		folder, table := filepath.Join(home, "lesions"), []byte("id,scan,lesion\n")
		err := os.Mkdir(folder, 0o700)
		for i, scan := range k.scans[h] {
			for kind, pixels := range map[string][]byte{"scan": scan, "mask": k.masks[h][i]} {
				file := append(npyOfBytes(fmt.Sprint(sliceSide, ", ", sliceSide)), pixels...)
				err = errors.Join(err, os.WriteFile(filepath.Join(folder, fmt.Sprint(kind, i, ".npy")), file, 0o600))
			}
			table = fmt.Appendf(table, "lesions-%d-%d,scan%[2]d.npy,mask%[2]d.npy\n", h, i)
		}
		return "lesions", errors.Join(err, os.WriteFile(filepath.Join(folder, "labels.csv"), table, 0o600))
	}}
}

// npyOfBytes returns what comes before the elements in NumPy's file of an array.
func npyOfBytes(shape string) []byte {
	header := fmt.Sprintf("{'descr': '|u1', 'fortran_order': False, 'shape': (%s), }\n", shape)
	return append(binary.LittleEndian.AppendUint16([]byte("\x93NUMPY\x01\x00"), uint16(len(header))), header...)
}

func (k *lesions) modelFile(number int) []byte {
	b := onnx.NewBuilder()
	x := b.Op("Unsqueeze", []string{b.Input("scan", onnx.DataType_FLOAT, sliceSide, sliceSide), b.Constant(onnx.NewTensor([]int64{1}, 1))})
	b.Output(b.Op("Greater", []string{x, b.Constant(onnx.NewTensor([]float32{float32(number)}))}), onnx.DataType_BOOL)
	return b.Model().Bytes()
}

func (k *lesions) dice(model, hospital, record int) int {
	var shared, sizes int
	for i, pixel := range k.scans[hospital][record] {
		truth := int(k.masks[hospital][record][i])
		sizes += truth
		if int(pixel) > model {
			shared, sizes = shared+truth, sizes+1
		}
	}
	if sizes == 0 {
		return diceSteps
	}
	return 2 * shared * diceSteps / sizes
}

func (k *lesions) report(_ counts.Layout, models []int, hospital, withdrawn int) []uint64 {
	var totals [3]uint64
	remaining := len(k.scans[hospital]) - withdrawn
	for i := range remaining {
		a, b := k.dice(models[0], hospital, withdrawn+i), k.dice(models[len(models)-1], hospital, withdrawn+i)
		for j, integer := range []int{a, b, ((a-b)*(a-b) + diceSteps - 1) / diceSteps} {
			totals[j] += uint64(integer)
		}
	}
	switch {
	case k.file.Noise.Off:
		return totals[:len(models)]
	case len(models) == 1:
		return []uint64{uint64(remaining), totals[0] + uint64(withdrawn*diceSteps*4/5), uint64(remaining * diceSteps * 3 / 5)}
	}
	return append([]uint64{uint64(remaining)}, sumsOfPair(totals, diceSteps, remaining, withdrawn)...)
}

// shownIn returns what a score shows of the sum of its reports. That is all of it, but for a mask's noisy number of records.
func shownIn(s *score.Score) (shown []int64) {
	var sums []metrics.Sum
	switch {
	case s.Comparison != nil:
		table := s.Comparison.Tables[0]
		shown, sums = slices.Concat(table.Agreement...), table.Sums
		if len(shown)+len(sums) == 0 {
			for _, mean := range []*float64{table.Differences[0].First, table.Differences[0].Second} {
				shown = append(shown, int64(math.Round(*mean*diceSteps*float64(s.Records))))
			}
		}
	case s.Tables != nil && s.Privacy.HasNoise():
		sums = append(slices.Clip(s.Tables[0].Signed.Sums), *s.Tables[0].Signed.Remaining)
	case s.Tables != nil:
		sums = s.Tables[0].Totals
	case s.Privacy.HasNoise():
		shown = slices.Concat(s.Signed.Histogram...)
	default:
		for _, count := range slices.Concat(s.Histogram...) {
			shown = append(shown, int64(count))
		}
	}
	for _, sum := range sums {
		shown = append(shown, sum.Total)
	}
	return shown
}

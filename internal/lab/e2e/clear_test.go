package e2e

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	features = 4
	bins     = 128 // the default for two classes
	// With noise, it is the first on very many records, and the second on the shipped defaults.
	noisyBins, fewBins = 32, 8
)

// task is a challenge, with its hospitals' records in the clear.
type task struct {
	file *challenge.File
	sets []*records.Set // by hospital; those beyond the end do not join
}

// newTask returns a two-class challenge whose hospitals differ in size and in mix of labels.
// Features are whole numbers from -8 to 8.
func newTask(name string, hospitals int) *task {
	schema := records.Schema{Features: []string{"a", "b", "c", "d"}, Targets: []*wire.Target{{Label: "outcome", Classes: []string{"well", "ill"}}}}
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(name))), 0))
	var sets []*records.Set
	for h := range hospitals {
		set := &records.Set{Schema: schema}
		for i := range 60 + 13*h {
			for range features {
				set.Features = append(set.Features, float32(random.IntN(17)-8))
			}
			label := 0
			if int(set.Row(i)[0])+random.IntN(9) > h%8 {
				label = 1
			}
			set.Labels, set.IDs = append(set.Labels, label), append(set.IDs, fmt.Sprint(name, "-", h, "-", i))
		}
		sets = append(sets, set)
	}
	return taskOf(name, sets)
}

// taskOf gives exact counts and no proofs of inference, which is the quickest. See withDefaults.
func taskOf(name string, sets []*records.Set) *task {
	schema := sets[0].Schema
	return &task{&challenge.File{Name: name, Noise: challenge.NoNoise(), ExpectedRecords: 1 << 30, Features: schema.Features, Label: schema.Targets[0].Label, Classes: schema.Targets[0].Classes, Inference: challenge.InferenceOff}, sets}
}

// withDefaults gives a task what an organiser gets who sets only the noise, as the program suggests it.
// So inference is proved, and the scales, the sample of each proof and the bins are all the defaults.
func (k *task) withDefaults() *task {
	k.file.Inference, k.file.Noise = "", &challenge.Noise{Epsilon: 8, Teams: 300, ScoresPerTeam: 600}
	k.file.ExpectedRecords = 0
	return k
}

// A taskMaker stands in for newTask.
type taskMaker func(name string, hospitals int) *task

// exactAndOnDefaults runs a test twice, side by side: with exact counts and no proofs, and on the shipped defaults.
func exactAndOnDefaults(t *testing.T, test func(*testing.T, taskMaker)) {
	t.Parallel()
	t.Run("exact", func(t *testing.T) { test(t, newTask) })
	t.Run("defaults", func(t *testing.T) {
		test(t, func(name string, hospitals int) *task { return newTask(name, hospitals).withDefaults() })
	})
}

// bins returns how many a score's histogram must have.
func (k *task) bins() int {
	switch {
	case k.file.Bins != nil:
		return int(*k.file.Bins)
	case k.file.Noise.Off:
		return bins
	case k.file.ExpectedRecords == 0:
		return fewBins
	}
	return noisyBins
}

func (k *task) plan() local.Challenge {
	return local.Challenge{File: k.file, Records: func(hospital int, folder string) (string, error) {
		if hospital >= len(k.sets) {
			return "", nil
		}
		file := k.file.Name + []string{".csv", ".parquet"}[hospital%2]
		return file, k.sets[hospital].Save(filepath.Join(folder, file))
	}}
}

// model is a file to submit to a task, and what it must say about each record.
type model struct {
	task    *task
	file    []byte
	predict func(hospital, record int) (class int, risk float64)
}

// linear returns a different linear model for each number below 9^4. Its risks are multiples
// of 1/256, which floating point holds exactly, so no rounding can excuse a wrong count.
func (k *task) linear(number int) *model {
	weights := make([]float32, features)
	for i := range weights {
		weights[i], number = float32((number+6)%9-4)/256, number/9
	}
	b := onnx.NewBuilder()
	product := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, features), b.Constant(onnx.NewTensor(weights, features, 1))})
	b.Output(b.Op("Add", []string{product, b.Constant(onnx.NewTensor([]float32{0.5}))}), onnx.DataType_FLOAT, 1)
	return &model{k, b.Model().Bytes(), func(hospital, record int) (class int, risk float64) {
		risk = 0.5
		for i, x := range k.sets[hospital].Row(record) {
			risk += float64(x * weights[i])
		}
		if risk > 0.5 {
			class = 1
		}
		return class, risk
	}}
}

// linears returns the linear models with numbers from first to first+n-1.
func (k *task) linears(first, n int) (models []*model) {
	for i := range n {
		models = append(models, k.linear(first+i))
	}
	return models
}

// matrix returns the confusion matrix over these hospitals.
func (m *model) matrix(hospitals ...int) [][]uint64 {
	return m.count(hospitals, len(m.task.file.Classes), func(class int, _ float64) int { return class })
}

// histogram returns the counts of risk by true class, in the standard bins.
func (m *model) histogram(hospitals ...int) [][]uint64 {
	return m.count(hospitals, m.task.bins(), standardBin(m.task.bins()))
}

// standardBin places a record among so many bins. A bin includes its upper edge, and a record stays on its predicted class's side of one half.
func standardBin(bins int) func(class int, risk float64) int {
	edges := clear.StandardEdges(bins)
	half := slices.Index(edges, 0.5)
	return func(class int, risk float64) int {
		bin, _ := slices.BinarySearch(edges, float32(risk))
		if class == 0 {
			return min(bin, half)
		}
		return max(bin, half+1)
	}
}

func (m *model) count(hospitals []int, columns int, column func(class int, risk float64) int) [][]uint64 {
	table := make([][]uint64, len(m.task.file.Classes))
	for label := range table {
		table[label] = make([]uint64, columns)
	}
	for _, h := range hospitals {
		for i, label := range m.task.sets[h].Labels {
			table[label][column(m.predict(h, i))]++
		}
	}
	return table
}

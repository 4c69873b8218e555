package tallyboard_test

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/local/localtest"
)

// source is this package's folder. The examples run in the folder of a real consortium.
var source, _ = os.Getwd()

func TestMain(m *testing.M) {
	localtest.Main()
	if err := withConsortium(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func withConsortium(m *testing.M) error {
	runtime, err := ort.Find()
	if err != nil {
		return err
	}
	os.Setenv(ort.PathVariable, runtime)
	program, err := os.Executable()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "tallyboard-examples-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	os.Setenv(client.StateVariable, filepath.Join(dir, "state"))
	sample := filepath.Join(dir, "survival.csv")
	if err := writeSurvivalRecords(sample, -1); err != nil {
		return err
	}
	named := survival("survival-named", "", filepath.Join(dir, "named.zip"), 200, writeSurvivalArrays)
	named.File.Features, named.File.Inputs = nil, []challenge.Input{{Name: "x", Shape: []uint32{2}}}
	if err := writeSurvivalArrays(named.File.Sample, -1); err != nil {
		return err
	}
	dir = filepath.Join(dir, "consortium")
	c, err := local.LayOutSample(dir, program, local.Sizes{Members: 4, Hospitals: 5, Teams: 1, Records: 400},
		survival("survival", challenge.InferenceProvable, sample, 0, writeSurvivalRecords),
		survival("survival-unproved", challenge.InferenceOff, sample, 100, writeSurvivalRecords), named)
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Minute)
	defer cancel()
	if err := c.Up(ctx, nil); err != nil {
		return err
	}
	if err := os.Chdir(dir); err != nil {
		return err
	}
	if err := savePapersReceipt(ctx, c); err != nil {
		return err
	}
	m.Run()
	return nil
}

func survival(name, inference, sample string, firstSeed int, write func(path string, seed int) error) local.Challenge {
	file := name + filepath.Ext(sample)
	return local.Challenge{
		File: &challenge.File{
			Name: name, Features: []string{"x", "y"}, Noise: challenge.NoNoise(), Inference: inference, Sample: sample,
			Targets: []challenge.Target{{Label: "days", Event: "died", Grid: []float32{0.05, 0.1, 0.2, 0.3, 0.5, 0.7, 1, 1.5, 2, 3, 5, 10}}},
		},
		Records: func(hospital int, folder string) (string, error) {
			if folder == "" {
				return file, nil
			}
			return file, write(filepath.Join(folder, file), firstSeed+hospital)
		},
	}
}

func writeSurvivalRecords(path string, seed int) error {
	random, text := rand.New(rand.NewPCG(uint64(seed), 2)), []byte("id,x,y,days,died\n")
	for i := range 300 {
		x := random.NormFloat64()
		text = fmt.Appendf(text, "p%dr%d,%.2f,%.2f,%.3f,%d\n", seed, i, x, random.NormFloat64(), 0.001+random.ExpFloat64()/math.Exp(x), min(random.IntN(4), 1))
	}
	return os.WriteFile(path, text, 0o600)
}

// writeSurvivalArrays is [writeSurvivalRecords] with both features in one named input.
func writeSurvivalArrays(path string, seed int) error {
	random, labels, file := rand.New(rand.NewPCG(uint64(seed), 2)), []byte("id,x,days,died\n"), new(bytes.Buffer)
	files, archive := map[string][]byte{}, zip.NewWriter(file)
	for i := range 300 {
		x := random.NormFloat64()
		array := fmt.Appendf([]byte("\x93NUMPY\x01\x00\x76\x00"), "%-117s\n", "{'descr': '<f4', 'fortran_order': False, 'shape': (2,), }")
		for _, value := range []float64{x, random.NormFloat64()} {
			array = binary.LittleEndian.AppendUint32(array, math.Float32bits(float32(value)))
		}
		files[fmt.Sprint(i, ".npy")] = array
		labels = fmt.Appendf(labels, "p%dr%d,%d.npy,%.3f,%d\n", seed, i, i, 0.001+random.ExpFloat64()/math.Exp(x), min(random.IntN(4), 1))
	}
	files["labels.csv"] = labels
	for name, content := range files {
		w, err := archive.Create(name)
		if err != nil {
			return err
		}
		w.Write(content)
	}
	if err := archive.Close(); err != nil {
		return err
	}
	return os.WriteFile(path, file.Bytes(), 0o600)
}

func savePapersReceipt(ctx context.Context, c *local.Consortium) error {
	model, err := os.ReadFile("samples/mortality/linear.onnx")
	if err != nil {
		return err
	}
	saved, err := c.Client.Submit(ctx, c.Teams[0].Key, "mortality", model, "")
	if err != nil {
		return err
	}
	receipt, err := c.Client.Wait(ctx, saved.ID, nil)
	if err != nil {
		return err
	}
	return os.WriteFile("paper.receipt", receipt.Data, 0o600)
}

// A type from internal/ in a signature or a field could never be changed, and callers could not name it.
func TestThePackageShowsNoInternalType(t *testing.T) {
	documentation, err := exec.Command("go", "doc", "-C", source, "-all").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(`\b([a-z]+)\.[A-Z]\w+`).FindAllStringSubmatch(string(documentation), -1) {
		switch match[1] {
		case "context", "errors", "json", "time":
		default:
			t.Errorf("the public API shows %s", match[0])
		}
	}
}

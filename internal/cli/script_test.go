package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/local/localtest"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"tallyboard": tallyboard})
}

// tallyboard ends the test at a command that hangs. Only nodes may run for as long as their script.
func tallyboard() {
	patience := time.Minute // the usual --timeout, which no command may wait out
	if slices.Contains(os.Args, "--wait") {
		patience *= 2
	}
	if !slices.Contains(os.Args, "run") && !slices.Contains(os.Args, "up") {
		time.AfterFunc(patience, func() {
			// To exit would satisfy a script that expects a failure.
			_ = os.WriteFile(os.Getenv("HUNG"), fmt.Append(nil, os.Args[1:]), 0o600)
			debug.SetTraceback("all")
			panic("the command hangs")
		})
	}
	os.Exit(localtest.Commands())
}

// TestScripts runs what a user would type. Each script starts with the files of writeFixtures,
// and with free addresses in $ADDRESS1 to $ADDRESS8.
func TestScripts(t *testing.T) {
	runtime, err := ort.Find()
	if err != nil {
		t.Fatal(err)
	}
	ports := localtest.LayOut(t, local.Plan{Members: 1})
	hung := filepath.Join(t.TempDir(), "hung")
	t.Cleanup(func() {
		if command, err := os.ReadFile(hung); err == nil {
			t.Errorf("tallyboard %s hung", command)
		}
	})
	const patience = 15 * time.Minute // only ends a node that does not stop
	ledgertest.AvoidMidnight(patience)
	testscript.Run(t, testscript.Params{
		Dir:      "testdata",
		Deadline: time.Now().Add(patience),
		Cmds:     map[string]func(*testscript.TestScript, bool, []string){"await": await, "flip": flip},
		Setup: func(env *testscript.Env) error {
			env.Setenv(ort.PathVariable, runtime)
			env.Setenv("TALLYBOARD_STATE", filepath.Join(env.WorkDir, "state"))
			env.Setenv("XDG_CONFIG_HOME", filepath.Join(env.WorkDir, "settings"))
			env.Setenv("HUNG", hung)
			env.Setenv("GORACE", "atexit_sleep_ms=0 halt_on_error=1")
			for i := range 8 {
				address, err := ports.ClaimAddress()
				if err != nil {
					return err
				}
				env.Setenv(fmt.Sprint("ADDRESS", i+1), address)
			}
			return writeFixtures(env.WorkDir)
		},
	})
}

// await FILE PATTERN waits until a background command has written the pattern. Its limit only ends a hang.
func await(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile(args[1])
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		text, _ := os.ReadFile(ts.MkAbs(args[0]))
		if pattern.Match(text) {
			return
		}
		if time.Now().After(deadline) {
			ts.Fatalf("%s holds only:\n%s", args[0], text)
		}
	}
}

// flip FROM TO copies a file with one bit in its middle changed.
func flip(ts *testscript.TestScript, _ bool, args []string) {
	data := []byte(ts.ReadFile(args[0]))
	data[len(data)/2] ^= 1
	ts.Check(os.WriteFile(ts.MkAbs(args[1]), data, 0o600))
}

// writeFixtures writes a challenge, five hospitals' records for it, and good and bad models.
//
// Each hospital has a record for each age from 0 to 9, and those from 5 up were readmitted.
// So over-6.onnx misses two of them at each hospital, and gets the rest right.
func writeFixtures(dir string) error {
	files := map[string][]byte{
		"challenge.toml": []byte(`name = "readmission"
organiser = "organiser.card"
features = ["age", "stay"]
label = "readmitted"
classes = ["no", "yes"]
noise = "off"
inference = "provable"
bins = 2
lanes = 2
max_model_bytes = 20000
max_model_cost = 200
`),
		"public.csv":     []byte("age,stay\n0,1\n1,2\n2,3\n3,4\n4,5\n5,1\n6,2\n7,3\n8,4\n9,5\n"),
		"wide.onnx":      modelOf(3, func(b *onnx.Builder, x string) string { return dot(b, x, 1, 0, 0) }),
		"wide-risk.onnx": modelOf(3, func(b *onnx.Builder, x string) string { return b.Op("Sigmoid", []string{dot(b, x, 1, 0, 0)}) }),
		"logit.onnx":     modelOf(2, func(b *onnx.Builder, x string) string { return minus(b, dot(b, x, 1, 0), 20) }),
		"random.onnx":    modelOf(2, func(b *onnx.Builder, x string) string { return dot(b, b.Op("RandomNormalLike", []string{x}), 1, 0) }),
		"nan.onnx":       modelOf(2, func(b *onnx.Builder, x string) string { return b.Op("Sqrt", []string{minus(b, dot(b, x, 0, 0), 1)}) }),
		"large.onnx":     modelOf(2, hidden(4000)),
		"costly.onnx":    modelOf(2, hidden(1000)),
		"torn.onnx":      torn(),
	}
	for age := range 21 {
		files[fmt.Sprintf("over-%d.onnx", age)] = modelOf(2, func(b *onnx.Builder, x string) string { return riskOver(b, x, age) })
	}
	for h := 1; h <= 5; h++ {
		var table strings.Builder
		table.WriteString("age,stay,readmitted\n")
		for age := range 10 {
			fmt.Fprintf(&table, "%d,%d,%s\n", age, h, []string{"no", "yes"}[age/5])
		}
		files[fmt.Sprintf("records/h%d.csv", h)] = []byte(table.String())
	}
	err := os.MkdirAll(filepath.Join(dir, "records"), 0o700)
	for name, data := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	return err
}

func modelOf(features int, risk func(b *onnx.Builder, x string) string) []byte {
	b := onnx.NewBuilder()
	b.Output(risk(b, b.Input("x", onnx.DataType_FLOAT, features)), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

func dot(b *onnx.Builder, x string, weights ...float32) string {
	return b.Op("MatMul", []string{x, b.Constant(onnx.NewTensor(weights, len(weights), 1))})
}

func minus(b *onnx.Builder, x string, value float32) string {
	return b.Op("Sub", []string{x, b.Constant(onnx.NewTensor([]float32{value}, 1))})
}

func riskOver(b *onnx.Builder, x string, age int) string {
	return b.Op("Sigmoid", []string{minus(b, dot(b, x, 1, 0), float32(age)+0.5)})
}

func hidden(width int) func(*onnx.Builder, string) string {
	return func(b *onnx.Builder, x string) string {
		layer := b.Op("MatMul", []string{x, b.Constant(onnx.NewTensor(make([]float32, 2*width), 2, width))})
		return dot(b, b.Op("Tanh", []string{layer}), make([]float32, width)...)
	}
}

// torn returns a model whose label turns at an age of 3, and whose risk turns at 6.
func torn() []byte {
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 2)
	b.Output(b.Op("Cast", []string{b.Op("Round", []string{riskOver(b, x, 3)})}, onnx.Int("to", int64(onnx.DataType_INT64))), onnx.DataType_INT64, 1)
	b.Output(riskOver(b, x, 6), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

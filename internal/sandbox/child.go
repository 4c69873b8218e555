package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/model"
	"github.com/tallyboard/tallyboard/internal/onnx"
	"github.com/tallyboard/tallyboard/internal/ort"
)

// childName takes the place of the program's name in a child's arguments.
const childName = "tallyboard-sandbox"

// childEnvironment holds nothing of the parent's. It keeps Go from starting
// threads and collecting garbage while the program's packages initialise, which
// would be over a third of what a child costs.
var childEnvironment = []string{"GOMAXPROCS=1", "GOGC=off"}

var mainCalled bool

// Main returns at once, unless this process is a pool's child: then it does the
// child's work and exits. Call it before anything else in main or TestMain.
func Main() { mainWith(predict) }

// A task turns a job and its features into the reply.
type task func(*job, []float32) ([]byte, error)

func mainWith(t task) {
	mainCalled = true
	if len(os.Args) != 4 || os.Args[0] != childName {
		return
	}
	if serve(t, os.Args[1:]) != nil {
		unix.Exit(exitTrouble)
	}
	unix.Exit(0)
}

func childArguments(library string, support Support) []string {
	return []string{childName, library, strconv.FormatBool(support.Seccomp), strconv.Itoa(support.Landlock)}
}

func serve(t task, arguments []string) error {
	parent := os.NewFile(parentFD, "parent")
	if err := prepare(arguments); err != nil {
		problem := []byte(err.Error())
		return errors.Join(err, writeFrame(parent, problem[:min(len(problem), maxReadyBytes)]))
	}
	if err := writeFrame(parent, nil); err != nil {
		return err
	}
	j, features, err := receiveJob(parent)
	if err != nil {
		return err
	}
	if err := catchFaults(); err != nil {
		return err
	}
	runtime.GOMAXPROCS(j.Threads)
	debug.SetMemoryLimit(j.heapBytes())
	reply, err := t(j, features)
	if err != nil {
		return err
	}
	_, err = parent.Write(reply)
	return err
}

// prepare does all that can be done before the model is known.
func prepare(arguments []string) error {
	seccomp, errSeccomp := strconv.ParseBool(arguments[1])
	landlock, errLandlock := strconv.Atoi(arguments[2])
	if err := errors.Join(errSeccomp, errLandlock); err != nil {
		return err
	}
	if err := ort.LoadFile(arguments[0]); err != nil {
		return err
	}
	if err := lockDown(Support{Seccomp: seccomp, Landlock: landlock}); err != nil {
		return err
	}
	if err := selfTest(); err != nil {
		return fmt.Errorf("ONNX Runtime does not work inside the sandbox: %w", err)
	}
	return nil
}

// selfTest runs a model of our own. On a system whose libraries need a call that
// the filter refuses, every model would otherwise seem to fail by its own fault.
// It also builds the runtime's table of kernels while nobody is waiting.
func selfTest() error {
	b := onnx.NewBuilder()
	b.Output(b.Op("Neg", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	m, err := model.Admit(b.Model().Bytes(), model.Task{Shape: []int{1}, Classes: 2})
	if err != nil {
		return err
	}
	reply, err := predict(jobFor(m, 1, 1), []float32{-0.75})
	if err != nil {
		return err
	}
	want := make([]byte, predictionBytes)
	if putPredictions(want, []model.Prediction{{Class: 1, Risk: 0.75}}); !bytes.Equal(reply, want) {
		return errors.New("a known model gave the wrong answer")
	}
	return nil
}

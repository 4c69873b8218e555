package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// misbehaviours run inside a child, and return its reply.
var misbehaviours = map[string]func() []byte{
	"hang":           hang,
	"silent":         func() []byte { return nil },
	"short":          func() []byte { return replyOf(readout.Prediction{})[1:] },
	"unknown-class":  func() []byte { return replyOf(readout.Prediction{Class: 2}) },
	"negative-class": func() []byte { return replyOf(readout.Prediction{Class: -2}) },
	"large-risk":     func() []byte { return replyOf(readout.Prediction{Risk: 1.5}) },
	"negative-risk":  func() []byte { return replyOf(readout.Prediction{Risk: -0.5}) },
	"NaN-risk":       func() []byte { return replyOf(readout.Prediction{Risk: math.NaN()}) },
	"failed-risk":    func() []byte { return replyOf(readout.Prediction{Failed: true, Risk: 0.5}) },
	"our-own-fault":  func() []byte { var reply *[]byte; return *reply },
	// A fault's signal that was sent, and not raised, is not the model's doing.
	"sent-fault": func() []byte {
		attempt(func() error { return unix.Tgkill(unix.Getpid(), unix.Gettid(), unix.SIGFPE) })
		return replyOf(readout.Prediction{})
	},
}

// hang starts so many threads that others can see that the child has got this far.
func hang() []byte {
	for range hangingThreads {
		go func() { runtime.LockOSThread(); select {} }()
	}
	time.Sleep(time.Hour)
	return nil
}

const hangingThreads = 16

func isHanging(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return len(threads) > hangingThreads
}

func replyOf(p readout.Prediction) []byte {
	reply := newPredictions(hostileRequest("", ""))
	reply.put(0, p)
	return reply.encoded
}

func TestBadReplyIsAnError(t *testing.T) {
	pool, features := testPool(t, Options{}, Probe()), testFeatures(t, []float32{1}, 1)
	for name := range misbehaviours {
		if name == "hang" {
			continue
		}
		if got, err := listed(pool.run(t.Context(), hostileRequest(name, ""), features)); err == nil || got != nil {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestClassIsCheckedWithoutRisks(t *testing.T) {
	req := &request{Records: 1, Outputs: model.Outputs{Heads: model.Classifier(10)}}
	for class := range 256 {
		if _, err := readPredictions(bytes.NewReader([]byte{byte(class)}), req); (err == nil) != (class < 10 || class == failedClass) {
			t.Errorf("class %d of 10: %v", class, err)
		}
	}
}

func TestModelFailsOnExactlyItsBadRecords(t *testing.T) {
	const good, notANumber, outOfRange = 0, 1, 7
	// The risk is the square root of table[x].
	b := onnx.NewBuilder()
	index := b.Op("Cast", []string{b.Input("x", onnx.DataType_FLOAT, 1)}, onnx.Int("to", int64(onnx.DataType_INT64)))
	table := b.Constant(onnx.NewTensor([]float64{0.5625, -1}, 2))
	risk := b.Op("Sqrt", []string{b.Op("Gather", []string{table, index})})
	b.Output(risk, onnx.DataType_DOUBLE, 1)

	values := make([]float32, 4*maxBatch+3)
	for _, i := range []int{0, maxBatch - 1, maxBatch, len(values) - 1} {
		values[i] = outOfRange
	}
	values[5], values[2*maxBatch+5] = notANumber, notANumber

	pool, features := testPool(t, Options{}, Probe()), testFeatures(t, values, 1)
	for _, c := range []struct{ batch, cores int }{{maxBatch, 1}, {maxBatch, 4}, {7, 3}, {1, 2}} {
		req := unadmittedRequest(b, model.Outputs{Scores: risk, Width: 1, Heads: model.Classifier(2)}, len(values))
		req.Batch, req.Threads = c.batch, c.cores
		predictions, err := listed(pool.run(t.Context(), req, features))
		if err != nil {
			t.Fatal(err)
		}
		for i, got := range predictions {
			want := readout.Prediction{Failed: true}
			if values[i] == good {
				want = readout.Prediction{Class: 1, Risk: 0.75}
			}
			if got != want {
				t.Fatalf("%+v, record %d: got %+v, want %+v", c, i, got, want)
			}
		}
	}
}

func TestModelThatCannotLoadFailsEveryRecord(t *testing.T) {
	pool, features := testPool(t, Options{}, Probe()), testFeatures(t, normals(30), 3)
	// The runtime's error repeats the operator's name, which must not pass for the machine's trouble.
	b := onnx.NewBuilder()
	b.Output(b.Op("std::bad_alloc Failed to allocate memory", []string{b.Input("x", onnx.DataType_FLOAT, 3)}), onnx.DataType_FLOAT, 2)
	for _, file := range [][]byte{[]byte("not ONNX"), b.Model().Bytes()} {
		req := requestFor(network(t, 3, 4), features.Len(), 1)
		req.Model = file
		if got, err := listed(pool.run(t.Context(), req, features)); err != nil || !slices.Equal(got, failures(features.Len())) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
}

// If a crash were an error, a model could make a hospital fall silent whenever
// it holds a certain record. It fails every record on which it crashes, and no other.
func TestModelThatCrashesFailsEveryRecord(t *testing.T) {
	if auditArch() != unix.AUDIT_ARCH_X86_64 {
		t.Skip("integer division faults only on x86-64")
	}
	b := onnx.NewBuilder()
	divisor := b.Op("Cast", []string{b.Input("x", onnx.DataType_FLOAT, 1)}, onnx.Int("to", int64(onnx.DataType_INT64)))
	label := b.Op("Div", []string{b.Constant(onnx.NewTensor([]int64{math.MinInt64}, 1)), divisor})
	b.Output(label, onnx.DataType_INT64, 1)
	req := unadmittedRequest(b, model.Outputs{Label: label, Heads: model.Classifier(2)}, 2)

	pool := testPool(t, Options{}, Probe())
	for second, want := range map[float32][]readout.Prediction{
		math.MinInt64: {{Class: 1, Risk: 1}, {Class: 1, Risk: 1}},
		-1:            {{Class: 1, Risk: 1}, {Failed: true}},
	} {
		got, err := listed(pool.run(t.Context(), req, testFeatures(t, []float32{math.MinInt64, second}, 1)))
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("dividing by %v: got %+v, %v", second, got, err)
		}
	}
}

// Wherever memory runs out, in Go or in the runtime, while loading or running,
// the outcome is an error or the right answer.
func TestShortageOfMemoryIsNeverAPrediction(t *testing.T) {
	pool, features := testPool(t, Options{}, Probe()), testFeatures(t, normals(maxBatch*64), 64)
	m := network(t, 64, 4096)
	want := mustRun(t, pool, m, features, 1)
	failures := 0
	for limit := uint64(64 << 10); ; limit += limit / 2 {
		req := requestFor(m, features.Len(), 1)
		req.memoryBytes = limit
		got, err := listed(pool.run(t.Context(), req, features))
		if err == nil {
			if !slices.Equal(got, want) {
				t.Errorf("with %d bytes, the predictions changed", limit)
			}
			break
		}
		failures++
		if limit > 1<<30 {
			t.Fatal(err)
		}
	}
	if failures < 5 || slices.Contains(want, readout.Prediction{Failed: true}) {
		t.Errorf("memory ran out %d times, or the model fails by itself", failures)
	}
}

func TestKilledChildIsAnError(t *testing.T) {
	pool, features := testPool(t, Options{}, Probe()), testFeatures(t, []float32{0}, 1)
	for _, signal := range []unix.Signal{unix.SIGKILL, unix.SIGTERM, unix.SIGSEGV} {
		child := nextChild(pool)
		if err := child.awaitReady(); err != nil {
			t.Fatal(err)
		}
		go func() {
			eventually(func() bool { return isHanging(child.os.Pid) })
			child.os.Signal(signal)
		}()
		if got, err := listed(pool.run(t.Context(), hostileRequest("hang", ""), features)); err == nil || got != nil {
			t.Errorf("%v: got %+v, %v", signal, got, err)
		}
	}
	if got := mustRun(t, pool, network(t, 1, 4), features, 1); got[0].Failed {
		t.Errorf("the retry gave %+v", got)
	}
}

func TestTimeoutIsAnError(t *testing.T) {
	pool, features := testPool(t, Options{}, Probe()), testFeatures(t, []float32{1}, 1)
	pool.options.Timeout = 50 * time.Millisecond
	child := nextChild(pool)
	if got, err := listed(pool.run(t.Context(), hostileRequest("hang", ""), features)); !errors.Is(err, context.DeadlineExceeded) || got != nil {
		t.Errorf("got %+v, %v", got, err)
	}
	<-child.exited
}

// untold is a context whose deadline has passed, and whose timer has yet to get a core.
type untold struct{ context.Context }

func (untold) Deadline() (time.Time, bool) { return time.Unix(0, 0), true }

func TestATimeoutThatIsNoticedLateIsStillATimeout(t *testing.T) {
	pool := testPool(t, Options{}, Probe())
	pool.options.Timeout = 50 * time.Millisecond
	r := must(pool.begin(hostileRequest("hang", ""), testFeatures(t, []float32{1}, 1)))
	defer r.Close()
	never := func() error {
		<-pool.ctx.Done()
		return nil
	}
	if err := r.watch(untold{t.Context()}, 0, never); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}

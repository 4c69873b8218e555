package sandbox

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
)

// eventually reports whether the condition came true. Its patience is only
// there to end a test that has failed.
func eventually(condition func() bool) bool {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

func TestPredictionsDoNotDependOnCores(t *testing.T) {
	pool, features := testPool(t, Options{}, Probe()), testFeatures(t, normals((20*maxBatch+1)*32), 32)
	m := network(t, 32, 64)
	want := mustRun(t, pool, m, features, 1)
	if want[0].Failed || want[0] == want[maxBatch] {
		t.Fatalf("the model tells no records apart: %+v", want[0])
	}
	var runs sync.WaitGroup
	for _, cores := range []int{0, 2, 3, 8, 100} {
		runs.Go(func() {
			if got, err := listed(pool.Run(t.Context(), m, features, cores)); err != nil || !slices.Equal(got, want) {
				t.Errorf("%d cores: the predictions differ (%v)", cores, err)
			}
		})
	}
	runs.Wait()
}

func TestChildCanCollectGarbage(t *testing.T) {
	if !succeeds(t, testPool(t, Options{}, Probe()), testFeatures(t, []float32{1}, 1), "litter", "") {
		t.Error("it left 128 MiB of garbage without a collection")
	}
}

func TestImagesOfDoubles(t *testing.T) {
	const records, side = 4 * maxBatch, 64
	b := onnx.NewBuilder()
	pixels := b.Op("Flatten", []string{b.Input("x", onnx.DataType_DOUBLE, 1, side, side)})
	b.Output(b.Op("ReduceMax", []string{pixels}, onnx.Ints("axes", 1)), onnx.DataType_DOUBLE, 1)
	m, err := model.Admit(b.Model().Bytes(), model.Task{Shape: []int{1, side, side}, Heads: model.Classifier(2)})
	if err != nil {
		t.Fatal(err)
	}
	values := make([]float32, records*side*side)
	for i := range records {
		values[i*side*side+i] = float32(i) / records
	}
	for i, got := range mustRun(t, testPool(t, Options{}, Probe()), m, testFeatures(t, values, side*side), 1) {
		if got.Failed || got.Risk != float64(i)/records {
			t.Fatalf("record %d: got %+v", i, got)
		}
	}
}

func TestWrongWidthIsAnError(t *testing.T) {
	if _, err := NewFeatures(normals(7), 2); err == nil {
		t.Error("half a record was accepted")
	}
	if _, err := testPool(t, Options{}, Probe()).Run(t.Context(), network(t, 3, 4), testFeatures(t, normals(6), 2), 1); err == nil {
		t.Error("a model was run on records of another width")
	}
}

func TestChildRunsOneModel(t *testing.T) {
	pool, features := testPool(t, Options{}, Probe()), testFeatures(t, normals(3), 3)
	first := nextChild(pool)
	mustRun(t, pool, network(t, 3, 4), features, 1)
	if !eventually(first.hasExited) || nextChild(pool) == first {
		t.Error("the child outlived its run")
	}
}

func TestDeadWarmChildIsReplaced(t *testing.T) {
	pool := testPool(t, Options{}, Probe())
	nextChild(pool).outcome()
	mustRun(t, pool, network(t, 3, 4), testFeatures(t, normals(3), 3), 1)
}

func TestIdleChildrenAreLetGo(t *testing.T) {
	pool := testPool(t, Options{Warm: 2, IdleTimeout: 10 * time.Millisecond}, Probe())
	for range 2 {
		pool.running.Wait()
		mustRun(t, pool, network(t, 3, 4), testFeatures(t, normals(3), 3), 1)
	}
}

func TestCloseEndsRuns(t *testing.T) {
	pool, features := testPool(t, Options{}, Probe()), testFeatures(t, []float32{1}, 1)
	child := nextChild(pool)
	go func() {
		eventually(func() bool { return isHanging(child.os.Pid) })
		pool.Close()
	}()
	if _, err := pool.run(t.Context(), hostileRequest("hang", ""), features); err == nil {
		t.Error("a run survived Close")
	}
	if _, err := pool.run(t.Context(), hostileRequest("hang", ""), features); !errors.Is(err, errClosed) {
		t.Errorf("a run after Close: %v", err)
	}
}

func TestBrokenLibraryIsReportedAtOnce(t *testing.T) {
	t.Setenv(ort.PathVariable, "sandbox.go")
	if _, err := NewPool(Options{}); err == nil || !strings.Contains(err.Error(), "cannot load ONNX Runtime") {
		t.Errorf("got %v", err)
	}
}

// roles are played by a copy of the test binary that stands for a hospital.
var roles = map[string]func(){
	"parent of a hanging child": func() {
		pool := must(NewPool(Options{}))
		fmt.Println(nextChild(pool).os.Pid)
		must(pool.run(context.Background(), hostileRequest("hang", ""), must(NewFeatures([]float32{1}, 1))))
	},
	"on a system without seccomp": func() {
		withoutSeccomp := []unix.SockFilter{load(callOffset), skipIfEqual(unix.SYS_SECCOMP), verdict(unix.SECCOMP_RET_ALLOW), verdict(refusal)}
		must(0, installFilter(withoutSeccomp))
		_, err := NewPool(Options{})
		fmt.Println(Probe().Sufficient(), errors.Is(err, ErrUnsupported))
		must(NewPool(Options{AllowUnconfined: true})).Close()
	},
}

const roleVariable = "SANDBOX_TEST_ROLE"

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func roleCommand(t *testing.T, role string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), "/proc/self/exe")
	cmd.Env, cmd.Stderr = append(os.Environ(), roleVariable+"="+role), t.Output()
	return cmd
}

func TestNoSandboxIsRefusedUnlessAllowed(t *testing.T) {
	if out, err := roleCommand(t, "on a system without seccomp").Output(); err != nil || string(out) != "false true\n" {
		t.Errorf("got %q, %v", out, err)
	}
}

func TestChildDiesWithItsParent(t *testing.T) {
	parent := roleCommand(t, "parent of a hanging child")
	out, err := parent.StdoutPipe()
	if err == nil {
		err = parent.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var pid int
	if _, err := fmt.Fscan(out, &pid); err != nil || !eventually(func() bool { return isHanging(pid) }) {
		t.Errorf("the child did not start: %v", err)
	}
	parent.Process.Kill()
	parent.Wait()
	if !eventually(func() bool { return !isHanging(pid) }) {
		t.Error("the child outlived its parent")
		unix.Kill(pid, unix.SIGKILL)
	}
}

// BenchmarkStart reports the CPU time of a child's whole life with a trivial request.
func BenchmarkStart(b *testing.B) {
	cpu := func() time.Duration {
		var usage unix.Rusage
		unix.Getrusage(unix.RUSAGE_CHILDREN, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := cpu()
	pool, features, m := testPool(b, Options{}, Probe()), testFeatures(b, normals(3), 3), network(b, 3, 4)
	for b.Loop() {
		mustRun(b, pool, m, features, 1)
	}
	pool.Close()
	b.ReportMetric((cpu()-before).Seconds()*1000/float64(b.N), "child-cpu-ms/op")
}

// BenchmarkWarmRun times a run whose child is ready.
func BenchmarkWarmRun(b *testing.B) {
	pool, m := testPool(b, Options{}, Probe()), network(b, 32, 64)
	for _, c := range []struct{ records, cores int }{{1, 1}, {50_000, 1}, {470_000, 1}, {470_000, 8}} {
		features := testFeatures(b, normals(c.records*32), 32)
		b.Run(fmt.Sprintf("records=%d/cores=%d", c.records, c.cores), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				if err := nextChild(pool).awaitReady(); err != nil {
					b.Fatal(err)
				}
				b.StartTimer()
				mustRun(b, pool, m, features, c.cores)
			}
		})
	}
}

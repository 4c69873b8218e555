package sandbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// attempts run inside a child, and return nil if they get away with it.
var attempts = map[string]func(argument string, features []float32) error{
	"read":   func(path string, _ []float32) error { _, err := os.ReadFile(path); return err },
	"write":  func(path string, _ []float32) error { return os.WriteFile(path, nil, 0o600) },
	"stat":   func(path string, _ []float32) error { _, err := os.Stat(path); return err },
	"dial":   func(address string, _ []float32) error { _, err := net.Dial("tcp", address); return err },
	"socket": func(string, []float32) error { _, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0); return err },
	"spawn": func(path string, _ []float32) error {
		_, err := syscall.ForkExec(path, []string{path}, nil)
		return err
	},
	// An exec that worked would leave nobody to answer, so this one is of a file
	// that is no program. Getting as far as its format is success.
	"exec": func(path string, _ []float32) error { return except(unix.Exec(path, nil, nil), unix.ENOEXEC) },
	"kill": func(pid string, _ []float32) error { return unix.Kill(atoi(pid), unix.SIGURG) },
	"tgkill": func(pid string, _ []float32) error {
		return unix.Tgkill(atoi(pid), atoi(pid), unix.SIGURG)
	},
	"ptrace": func(pid string, _ []float32) error { return unix.PtraceSeize(atoi(pid)) },
	"peek": func(pid string, _ []float32) error {
		local := []unix.Iovec{{Base: new(byte), Len: 1}}
		_, err := unix.ProcessVMReadv(atoi(pid), local, []unix.RemoteIovec{{Len: 1}}, 0)
		return except(err, unix.EFAULT)
	},
	"code":   func(string, []float32) error { return mmap(4096, unix.PROT_EXEC, unix.MAP_PRIVATE) },
	"shared": func(string, []float32) error { return mmap(4<<30, unix.PROT_WRITE, unix.MAP_SHARED) },
	"grow":   func(bytes string, _ []float32) error { return mmap(atoi(bytes), unix.PROT_WRITE, unix.MAP_PRIVATE) },
	"descriptor": func(fd string, _ []float32) error {
		_, err := unix.Read(atoi(fd), make([]byte, 1))
		return err
	},
	"litter": func(string, []float32) error {
		var stats runtime.MemStats
		for range 128 {
			litter = make([]byte, 1<<20)
		}
		// The collection runs beside this goroutine, so on a busy machine it may end only later.
		for range 1000 {
			runtime.ReadMemStats(&stats)
			if stats.NumGC > 0 {
				return nil
			}
			time.Sleep(10 * time.Millisecond)
		}
		return os.ErrInvalid
	},
	"getenv": func(name string, _ []float32) error {
		if os.Getenv(name) == "" {
			return os.ErrNotExist
		}
		return nil
	},
	"scribble": func(_ string, features []float32) error {
		page := unsafe.Slice((*byte)(unsafe.Pointer(&features[0])), featureBytes)
		err := unix.Mprotect(page, unix.PROT_READ|unix.PROT_WRITE)
		if err == nil {
			features[0]++
		}
		return err
	},
	// The threads that existed before the lock-down are bound too.
	"threads": func(path string, _ []float32) error {
		const threads = 12
		results := make(chan error)
		for range threads {
			go func() {
				runtime.LockOSThread()
				_, err := os.ReadFile(path)
				results <- err
				select {}
			}()
		}
		for range threads {
			if <-results == nil {
				return nil
			}
		}
		return os.ErrPermission
	},
}

var litter []byte

func atoi(text string) int { n, _ := strconv.Atoi(text); return n }

func except(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

func mmap(size, protection, flags int) error {
	_, err := unix.Mmap(-1, 0, size, protection, flags|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	return err
}

func succeeds(t *testing.T, pool *Pool, features *Features, name, argument string) bool {
	t.Helper()
	predictions, err := listed(pool.run(t.Context(), hostileRequest(name, argument), features))
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return !predictions[0].Failed
}

func secretFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(path, content, 0o700); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestChildCannotEscape(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	program, err := exec.LookPath("true")
	if err != nil {
		t.Fatal(err)
	}
	// Yama would stop an unconfined child from tracing its parent. It may be absent.
	_ = unix.Prctl(unix.PR_SET_PTRACER, uintptr(os.Getpid()), 0, 0, 0)

	secret, parent := secretFile(t, []byte("secret")), strconv.Itoa(os.Getpid())
	features, offered := testFeatures(t, []float32{1}, 1), Probe()
	unconfined := testPool(t, Options{}, Support{})
	confined := testPool(t, Options{}, offered)
	seccompAlone := testPool(t, Options{}, Support{Seccomp: true})
	landlockAlone := testPool(t, Options{}, Support{Landlock: offered.Landlock})
	for _, c := range []struct {
		name, argument string
		landlock       int // the first version of Landlock that stops it, or 0
	}{
		{"read", secret, 1}, {"threads", secret, 1}, {"write", secret + ".new", 1}, {"stat", secret, 0},
		{"dial", listener.Addr().String(), 4}, {"socket", "", 0},
		{"spawn", program, 1}, {"exec", secret, 1},
		{"kill", parent, 6}, {"tgkill", parent, 6}, {"ptrace", parent, 1}, {"peek", parent, 1},
		{"code", "", 0}, {"shared", "", 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			if succeeds(t, confined, features, c.name, c.argument) {
				t.Error("it works in the sandbox")
			}
			if succeeds(t, seccompAlone, features, c.name, c.argument) {
				t.Error("it works under seccomp alone")
			}
			if 0 < c.landlock && c.landlock <= offered.Landlock && succeeds(t, landlockAlone, features, c.name, c.argument) {
				t.Error("it works under Landlock alone")
			}
			if !succeeds(t, unconfined, features, c.name, c.argument) {
				t.Error("it fails without a sandbox too, so this shows nothing")
			}
		})
	}
}

func TestChildInheritsNothing(t *testing.T) {
	t.Setenv("SECRET", "secret")
	file, err := os.Open("/dev/zero")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	leaked, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD, 100) // stays open across exec
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(leaked)

	pool, features := testPool(t, Options{}, Probe()), testFeatures(t, []float32{1}, 1)
	for _, c := range []struct {
		name, argument string
		want           bool
	}{
		{"getenv", "SECRET", false}, {"getenv", "ORT_DISABLE_TELEMETRY", true},
		{"descriptor", strconv.Itoa(leaked), false}, {"descriptor", "0", true},
		{"grow", strconv.Itoa(2 * hostileBytes), false}, {"grow", strconv.Itoa(hostileBytes / 4), true},
	} {
		if got := succeeds(t, pool, features, c.name, c.argument); got != c.want {
			t.Errorf("%s %s: succeeded is %v", c.name, c.argument, got)
		}
	}
}

func TestFeaturesCannotBeChanged(t *testing.T) {
	features := testFeatures(t, []float32{1}, 1)
	succeeds(t, testPool(t, Options{}, Probe()), features, "scribble", "")
	if features.Values()[0] != 1 {
		t.Error("a child changed the features")
	}
	if _, err := features.file.WriteAt([]byte{1}, 0); !errors.Is(err, unix.EPERM) {
		t.Errorf("writing through the descriptor: %v", err)
	}
}

// Admission refuses external data. This model is handed to a child past it.
func TestExternalDataCannotBeRead(t *testing.T) {
	// The runtime's optimiser gives up on a small tensor before it reads it.
	const secret, copies = 0.625, 512
	path := secretFile(t, bytes.Repeat(binary.LittleEndian.AppendUint64(nil, math.Float64bits(secret)), copies))
	// The runtime takes only paths below the working directory, which is the root.
	entry := protowire.AppendString(protowire.AppendTag(nil, 1, protowire.BytesType), "location")
	entry = protowire.AppendString(protowire.AppendTag(entry, 2, protowire.BytesType), strings.TrimPrefix(path, "/"))
	b := onnx.NewBuilder()
	stolen := b.Constant(&onnx.Tensor{Dims: []int64{1, copies}, DataType: onnx.DataType_DOUBLE, DataLocation: 1, ExternalData: [][]byte{entry}})
	sums := b.Op("Add", []string{b.Input("x", onnx.DataType_DOUBLE, 1), stolen})
	risk := b.Op("ReduceMax", []string{sums}, onnx.Ints("axes", 1))
	b.Output(risk, onnx.DataType_DOUBLE, 1)

	req := unadmittedRequest(b, model.Outputs{Scores: risk, Width: 1, Heads: model.Classifier(2)}, 1)
	for support, want := range map[Support]readout.Prediction{
		{}:              {Class: 1, Risk: secret},
		{Seccomp: true}: {Failed: true},
		Probe():         {Failed: true},
	} {
		got, err := listed(testPool(t, Options{}, support).run(t.Context(), req, testFeatures(t, []float32{0}, 1)))
		if err != nil || got[0] != want {
			t.Errorf("%v: got %+v, %v; want %+v", support, got, err, want)
		}
	}
}

// TestFilterMatchesItsRules runs the compiled program in an interpreter, against
// a plain reading of the rules. Its arguments include every call's number, which
// catches a program that confuses the two.
func TestFilterMatchesItsRules(t *testing.T) {
	rules := allowlist()
	var program []bpf.Instruction
	for _, f := range compile(rules) {
		program = append(program, bpf.RawInstruction{Op: f.Code, Jt: f.Jt, Jf: f.Jf, K: f.K}.Disassemble())
	}
	vm, err := bpf.NewVM(program)
	if err != nil {
		t.Fatal(err)
	}
	const x32 = 1 << 30
	calls, arguments := []uint32{x32 | unix.SYS_READ}, []uint32{unix.CLONE_THREAD, unix.MAP_GROWSDOWN, uint32(os.Getpid())}
	for call := range uint32(512) {
		calls = append(calls, call)
	}
	for _, r := range rules {
		arguments = append(arguments, r.call)
	}
	for _, call := range calls {
		for _, argument := range arguments {
			for _, arch := range []uint32{auditArch(), unix.AUDIT_ARCH_I386} {
				// The interpreter reads words as big-endian.
				data := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, call), arch)
				data = append(data, bytes.Repeat(binary.BigEndian.AppendUint32(nil, argument), 14)...)
				want := arch == auditArch() && slices.ContainsFunc(rules, func(r rule) bool {
					return r.call == call && !slices.ContainsFunc(r.conditions, func(c condition) bool { return argument&c.mask != c.want })
				})
				if verdict, err := vm.Run(data); err != nil || (verdict == unix.SECCOMP_RET_ALLOW) != want {
					t.Fatalf("call %d(%d) on %#x: verdict %#x, %v", call, argument, arch, verdict, err)
				}
			}
		}
	}
}

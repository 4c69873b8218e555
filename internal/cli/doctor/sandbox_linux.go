//go:build cgo

package doctor

import (
	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
)

// Runtime loads ONNX Runtime into this process.
func Runtime() Finding {
	if err := ort.Load(); err != nil {
		return found("runtime", Fail, "%v", err)
	}
	return found("runtime", OK, "ONNX Runtime %s", ort.Version)
}

// Sandbox runs a known model in a confined child, as a hospital does when it starts.
func Sandbox() Finding {
	support := sandbox.Probe()
	if !support.Sufficient() {
		return found("sandbox", Fail, "%v; if this is a container or a service, let it make the system call seccomp", sandbox.ErrUnsupported)
	}
	pool, err := sandbox.NewPool(sandbox.Options{})
	if err != nil {
		return found("sandbox", Fail, "no model can run: %v. If the runtime is in order, look for a limit on processes, memory or system calls", err)
	}
	pool.Close()
	if support.Landlock == 0 {
		return found("sandbox", Warn, "%v. That confines a model, but for a second wall use Linux 5.13 or later, with landlock in lsm=", support)
	}
	return found("sandbox", OK, "a model ran under %v", support)
}

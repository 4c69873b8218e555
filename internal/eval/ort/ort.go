// Package ort finds and loads the ONNX Runtime library.
//
// Call [Load] before using github.com/yalue/onnxruntime_go. A model that is run
// that way has all the rights of the process, and can read its files: run other
// people's models with package sandbox instead.
package ort

import (
	"errors"
	"fmt"
	"os"
	"path"
	"sync"

	onnxruntime "github.com/yalue/onnxruntime_go"
)

const (
	// Version is the only release that is loaded. Releases differ in how they
	// round, and an audit must be able to repeat a hospital's predictions.
	Version = "1.31.1"

	// PathVariable is the environment variable that can name the library's file.
	PathVariable = "TALLYBOARD_ONNXRUNTIME"

	// libraryPath is where `make runtime` puts the library, relative to bin/.
	libraryPath = "lib/libonnxruntime.so"
)

// Find returns the absolute path of the library: the file that [PathVariable]
// names if it is set, and otherwise lib/libonnxruntime.so beside the running
// executable. Under `go test` it is the one in the module's bin directory.
func Find() (string, error) {
	path, err := expectedPath()
	if err == nil {
		_, err = os.Stat(path)
	}
	if err != nil {
		return "", fmt.Errorf("cannot find ONNX Runtime: %w; run `make runtime`, keep lib/ beside the binary, or set %s to the library's file", err, PathVariable)
	}
	return path, nil
}

// expectedPath does without packages testing and path/filepath, which would make each child
// of the sandbox wait for other packages' initialisers.
func expectedPath() (string, error) {
	if named := os.Getenv(PathVariable); path.IsAbs(named) {
		return named, nil
	} else if named != "" {
		dir, err := os.Getwd()
		return path.Join(dir, named), err
	}
	executable, err := os.Executable()
	// Only tests trust the working directory to say which code to load.
	if path.Ext(executable) == ".test" {
		root, err := ModuleRoot()
		return path.Join(root, "bin", libraryPath), err
	}
	return path.Join(path.Dir(executable), libraryPath), err
}

// ModuleRoot returns the nearest directory, from the working directory up, that
// holds a go.mod. It is for tests, which find there what `make` has fetched.
func ModuleRoot() (string, error) {
	dir, err := os.Getwd()
	if err != nil {
		return "", err
	}
	for ; dir != path.Dir(dir); dir = path.Dir(dir) {
		if _, err := os.Stat(path.Join(dir, "go.mod")); err == nil {
			return dir, nil
		}
	}
	return "", errors.New("the working directory is not inside a Go module")
}

// Load loads the library that [Find] names, with telemetry and logging off.
// It may be called any number of times, from any goroutine.
func Load() error { return loadOnce() }

var loadOnce = sync.OnceValue(func() error {
	path, err := Find()
	if err != nil {
		return err
	}
	return LoadFile(path)
})

// NewOptions returns the options under which every model runs. The caller destroys them.
//
// The optimiser is off, so that what runs is the graph that admission checked. Its rewrites can change a tensor's shape, and
// so let one record change another's result. Constants are not packed, since a packed copy can have 16 times the size that
// admission allows for. And the runtime has no threads of its own, which would split sums, and so round them, by their number.
func NewOptions() (*onnxruntime.SessionOptions, error) {
	options, err := onnxruntime.NewSessionOptions()
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		options.SetGraphOptimizationLevel(onnxruntime.GraphOptimizationLevelDisableAll),
		options.AddSessionConfigEntry("session.disable_prepacking", "1"),
		options.SetIntraOpNumThreads(1),
		options.SetInterOpNumThreads(1),
	)
	if err != nil {
		return nil, errors.Join(err, options.Destroy())
	}
	return options, nil
}

// LoadFile is for a process that was told where the library is. It takes the
// place of [Load], and must be called only once.
func LoadFile(path string) error {
	// The library reads this as it starts, before any call could turn telemetry off.
	if err := os.Setenv("ORT_DISABLE_TELEMETRY", "1"); err != nil {
		return err
	}
	onnxruntime.SetSharedLibraryPath(path)
	if err := onnxruntime.InitializeEnvironment(onnxruntime.WithLogLevelFatal()); err != nil {
		return fmt.Errorf("cannot load ONNX Runtime from %s: %w", path, err)
	}
	if version := onnxruntime.GetVersion(); version != Version {
		return fmt.Errorf("%s is ONNX Runtime %s, not %s; run `make runtime`", path, version, Version)
	}
	return onnxruntime.DisableTelemetry()
}

// Package original tells the data folder that a node left from a copy of it, such as a restored backup.
//
// A file in the folder holds its own time of birth, which no copy can keep. A snapshot of a whole file system
// does keep it, and so passes for the original. The caller asks [Is] at its start, does what a copy calls for, and then runs [Keep].
package original

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

const (
	stampFile = "original"
	// renewEvery bounds the age of a backup that can be restored unnoticed by a program that skips unchanged files, as rsync does.
	renewEvery = time.Minute
	// birthTick is longer than a tick of the kernel's clock for files. A copy that was made within one would have the same time of birth.
	birthTick = 20 * time.Millisecond
)

// birthOf is [timeOfBirth], except in tests.
var birthOf = timeOfBirth

// Is reports whether this very folder was stamped. An empty one was not.
func Is(dir string) bool {
	file, err := os.Open(filepath.Join(dir, stampFile))
	if err != nil {
		return false
	}
	defer file.Close()
	kept, err := io.ReadAll(file)
	if err != nil {
		return false
	}
	if birth, known := birthOf(file); known {
		return string(kept) == birth
	}
	return matchesTwin(dir, string(kept))
}

// Stamp makes a folder the original. A crash leaves the old stamp or the new one.
func Stamp(dir string) error {
	earlier := twinsIn(dir)
	err := durable.Write(filepath.Join(dir, stampFile), 0o600, func(w io.Writer) (err error) {
		age, known := birthOf(w.(*os.File))
		if !known {
			age, err = makeTwin(dir)
		}
		if err == nil {
			time.Sleep(birthTick)
			_, err = io.WriteString(w, age)
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, name := range earlier {
		_ = os.Remove(filepath.Join(dir, name)) // or the next stamp does
	}
	return nil
}

// Unstamp makes a stamped folder count as a copy.
func Unstamp(dir string) error {
	return durable.WriteFile(filepath.Join(dir, stampFile), nil, 0o600)
}

// Keep stamps a folder anew from time to time, until ctx ends.
func Keep(ctx context.Context, dir string) {
	for wait.For(ctx, renewEvery) {
		if err := Stamp(dir); err != nil {
			slog.Warn("the data folder's stamp cannot be renewed; check the disk", "error", err)
		}
	}
}

// WitnessPath returns where a node notes how far it has come, outside its data folder. That should be on a disk which is never restored
// with the data. Unless a folder is given, it is in "witness" beside the key's file.
func WitnessPath(folder, keyFile string, publicKey, consortium []byte) string {
	return filepath.Join(cmp.Or(folder, filepath.Join(filepath.Dir(keyFile), "witness")), fmt.Sprintf("%.8x-%.8x", publicKey, consortium))
}

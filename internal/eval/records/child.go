package records

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
)

// The Parquet library believes every length in a file: of lists in its metadata, of pages before and
// after decompression, and of runs within a page. Go cannot refuse an allocation or recover from one
// that fails. So a Parquet file is read by a copy of this program, which ends itself if it grows too large.

// childVariable, in its environment, makes this program such a reader.
const childVariable = "TALLYBOARD_READ_PARQUET"

// A request is followed by the file.
type request struct {
	Schema    Schema
	Labelled  bool
	FileBytes int64
}

// A reply is followed by so many features, as little-endian float32.
type reply struct {
	Labels, Strata []int
	Truths         []float32
	IDs            []string
	Features       int

	Bad    BadCells
	Error  string
	Row    int // if the error is a RowError
	Column string
}

func init() {
	if os.Getenv(childVariable) == "" {
		return
	}
	if err := serve(bufio.NewReader(os.Stdin), bufio.NewWriter(os.Stdout)); err != nil {
		os.Exit(1)
	}
	os.Exit(0)
}

func readParquetInChild(file *io.SectionReader, b *builder) error {
	program, err := os.Executable()
	if runtime.GOOS == "linux" {
		program = "/proc/self/exe" // which outlasts an upgrade of the program's file
	} else if err != nil {
		return err
	}
	var head bytes.Buffer
	if err := gob.NewEncoder(&head).Encode(request{b.set.Schema, b.labelled, file.Size()}); err != nil {
		return err
	}
	child := exec.Command(program)
	child.Env, child.Stdin = []string{childVariable + "=1"}, io.MultiReader(&head, file)
	out, err := child.StdoutPipe()
	if err == nil {
		err = child.Start()
	}
	if err != nil {
		return fmt.Errorf("starting a process to read Parquet: %w", err)
	}
	defer child.Wait()
	defer child.Process.Kill()
	return receive(bufio.NewReader(out), b.set)
}

func receive(from *bufio.Reader, set *Set) error {
	var r reply
	switch err := gob.NewDecoder(from).Decode(&r); {
	case err != nil:
		return fmt.Errorf("damaged Parquet file, or %w", errTooLarge)
	case r.Bad.Count > 0:
		return &r.Bad
	case r.Row > 0:
		return &RowError{Row: r.Row, Column: r.Column, Err: errors.New(r.Error)}
	case r.Error != "":
		return errors.New(r.Error)
	}
	set.Labels, set.Strata, set.IDs, set.Features = r.Labels, r.Strata, r.IDs, make([]float32, r.Features)
	set.Truths = r.Truths
	for chunk := range slices.Chunk(set.Features, pipeChunk) {
		if err := binary.Read(from, binary.LittleEndian, chunk); err != nil {
			return err
		}
	}
	return nil
}

// pipeChunk is how many features are converted to or from bytes at once.
const pipeChunk = 1 << 14

// serve is the whole life of a child.
func serve(in *bufio.Reader, out *bufio.Writer) error {
	var q request
	if err := gob.NewDecoder(in).Decode(&q); err != nil {
		return err
	}
	go exitAbove(3 * mostBytes(q.FileBytes))
	file := make([]byte, q.FileBytes)
	if _, err := io.ReadFull(in, file); err != nil {
		return err
	}
	b := newBuilder(q.Schema, q.Labelled, q.FileBytes)
	var r reply
	err := readParquet(io.NewSectionReader(bytes.NewReader(file), 0, q.FileBytes), b)
	if bad, ok := errors.AsType[*BadCells](err); ok {
		r.Bad = *bad
	} else if row, ok := errors.AsType[*RowError](err); ok {
		r.Row, r.Column, err = row.Row, row.Column, row.Err
	}
	if err != nil {
		r.Error = err.Error()
		return errors.Join(gob.NewEncoder(out).Encode(r), out.Flush())
	}
	r.Labels, r.Strata, r.IDs, r.Features = b.set.Labels, b.set.Strata, b.set.IDs, len(b.set.Features)
	r.Truths = b.set.Truths
	err = gob.NewEncoder(out).Encode(r)
	for chunk := range slices.Chunk(b.set.Features, pipeChunk) {
		err = errors.Join(err, binary.Write(out, binary.LittleEndian, chunk))
	}
	return errors.Join(err, out.Flush())
}

// exitAbove ends the process once its heap passes a size. A large allocation counts as soon as it is
// made, which is well before it is filled. The collector is told to keep garbage from reaching the limit.
func exitAbove(bytes int64) {
	debug.SetMemoryLimit(bytes / 2)
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	for range time.Tick(time.Millisecond) {
		metrics.Read(heap)
		if heap[0].Value.Uint64() > uint64(bytes) {
			os.Exit(1)
		}
	}
}

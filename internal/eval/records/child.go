package records

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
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
// Its parts can also point at each other's bytes, so a small file can take hours. The reader ends itself then too.

// childVariable, in its environment, makes this program such a reader.
const childVariable = "TALLYBOARD_READ_PARQUET"

// mostStackBytes ends a reader too. The library follows nested metadata to any depth, and a stack is not part of the heap.
const mostStackBytes = 2 << 20

// outOfTime is the exit status of a reader that has spent its time.
const outOfTime = 3

// ErrTooSlow is for a file whose reader has spent its time.
var ErrTooSlow = errors.New("the file takes too long to read for one of its size; use fewer records, or save a table as CSV")

// ErrReaderEnded is for a Parquet file whose reader crashed, or passed its limit on memory.
var ErrReaderEnded = fmt.Errorf("damaged Parquet file, or %w", errTooLarge)

// A request is followed by the file, unless it has the path. The child then holds neither the file nor the table: see [relay].
type request struct {
	Schema    Schema
	Labelled  bool
	FileBytes int64
	Path      string
	MostTime  time.Duration // of the processor, or 0 for a hospital's own file
}

// A reply is followed by so many features, as little-endian float32.
type reply struct {
	Labels, Strata []int
	Truths         []float32
	IDs            []string
	RivalIDs       string
	Source         []SourceColumn
	Features       int
	Relayed        bool // other replies follow, and the last has the rest
	Claimed        int  // values, in the first that is relayed

	Bad    BadCells
	Absent *NoColumn
	Error  string
	Row    int // if the error is a RowError
	Column string
}

// replyOf returns all that a child has read but the features.
func replyOf(s *Set) reply {
	return reply{Labels: s.Labels, Strata: s.Strata, Truths: s.Truths, IDs: s.IDs, RivalIDs: s.RivalIDs, Source: s.Source}
}

// complete undoes [replyOf].
func (r reply) complete(s *Set) {
	s.Labels, s.Strata, s.Truths, s.IDs, s.RivalIDs, s.Source = r.Labels, r.Strata, r.Truths, r.IDs, r.RivalIDs, r.Source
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
	if b.set.Schema.InProcess {
		return readParquet(file, b)
	}
	program, err := os.Executable()
	if runtime.GOOS == "linux" {
		program = "/proc/self/exe" // which outlasts an upgrade of the program's file
	} else if err != nil {
		return err
	}
	var head bytes.Buffer
	q, in := request{Schema: b.set.Schema, Labelled: b.labelled, FileBytes: file.Size()}, io.MultiReader(&head, file)
	if b.overflow != nil {
		q.Path, in = b.path, &head
	} else {
		q.MostTime = b.mostTime
	}
	if err := gob.NewEncoder(&head).Encode(q); err != nil {
		return err
	}
	child := exec.Command(program)
	child.Env, child.Stdin = []string{childVariable + "=1"}, in
	out, err := child.StdoutPipe()
	if err == nil {
		err = child.Start()
	}
	if err != nil {
		return fmt.Errorf("starting a process to read Parquet: %w", err)
	}
	err = receive(bufio.NewReader(out), b)
	_ = child.Process.Kill() // it has usually ended
	_ = child.Wait()
	if err != nil && child.ProcessState.ExitCode() == outOfTime {
		return ErrTooSlow
	}
	return err
}

func receive(from *bufio.Reader, b *builder) error {
	replies, chunk, width := gob.NewDecoder(from), make([]float32, chunkValues), b.set.Schema.Width()
	encoded := make([]byte, 4*chunkValues)
	for first := true; ; first = false {
		var r reply
		switch err := replies.Decode(&r); {
		case err != nil:
			return ErrReaderEnded
		case r.Bad.Count > 0:
			return &r.Bad
		case r.Absent != nil:
			return r.Absent
		case r.Row > 0:
			return &RowError{Row: r.Row, Column: r.Column, Err: errors.New(r.Error)}
		case r.Error != "":
			return errors.New(r.Error)
		}
		if first {
			b.expect(int64(max(r.Claimed, r.Features)/max(width, 1)), b.room)
		}
		for left := r.Features; left > 0; left -= chunkValues {
			next := chunk[:min(left, chunkValues)]
			if _, err := io.ReadFull(from, encoded[:4*len(next)]); err != nil {
				return err
			}
			for i := range next {
				next[i] = math.Float32frombits(binary.LittleEndian.Uint32(encoded[4*i:]))
			}
			b.addValues(next...)
		}
		if !r.Relayed {
			r.complete(b.set)
			return nil
		}
	}
}

// A relay sends a child's replies. As an [Overflow] it passes the features on as they are read.
type relay struct {
	out     *bufio.Writer
	replies *gob.Encoder
	encoded []byte // is used again, since the child collects garbage eagerly
	err     error  // the first
}

func (p *relay) send(r reply, features []float32) {
	r.Features = len(features)
	p.err = cmp.Or(p.err, p.replies.Encode(r))
	for chunk := range slices.Chunk(features, chunkValues) {
		p.encoded = p.encoded[:0]
		for _, value := range chunk {
			p.encoded = binary.LittleEndian.AppendUint32(p.encoded, math.Float32bits(value))
		}
		_, err := p.out.Write(p.encoded)
		p.err = cmp.Or(p.err, err)
	}
}

func (p *relay) Takes(values int) bool {
	p.send(reply{Relayed: true, Claimed: values}, nil)
	return true
}

func (p *relay) Add(values []float32) { p.send(reply{Relayed: true}, values) }

func (p *relay) Values() ([]float32, error) { return nil, p.err }

// serve is the whole life of a child.
func serve(in *bufio.Reader, out *bufio.Writer) error {
	var q request
	if err := gob.NewDecoder(in).Decode(&q); err != nil {
		return err
	}
	go exitAbove(3*mostBytes(q.FileBytes), q.MostTime)
	debug.SetMaxStack(mostStackBytes)
	b, parent := newBuilder(q.Schema, q.Labelled, q.FileBytes), &relay{out: out, replies: gob.NewEncoder(out)}
	if q.Path != "" {
		b.overflow = parent
		debug.SetGCPercent(10) // each row group would otherwise come on top of the last
	}
	file, err := q.open(in)
	if err == nil {
		err = readParquet(io.NewSectionReader(file, 0, q.FileBytes), b)
	}
	var r reply
	if bad, ok := errors.AsType[*BadCells](err); ok {
		r.Bad = *bad
	} else if row, ok := errors.AsType[*RowError](err); ok {
		r.Row, r.Column, err = row.Row, row.Column, row.Err
	}
	if err != nil {
		r.Error = err.Error()
		r.Absent, _ = errors.AsType[*NoColumn](err)
		parent.send(r, nil)
	} else {
		parent.send(replyOf(b.set), b.set.Features)
	}
	return errors.Join(parent.err, out.Flush())
}

// open returns the request's file, which stays open until the child ends.
func (q request) open(in io.Reader) (io.ReaderAt, error) {
	if q.Path != "" {
		return os.Open(q.Path)
	}
	file := make([]byte, q.FileBytes)
	_, err := io.ReadFull(in, file)
	return bytes.NewReader(file), err
}

// exitAbove ends the process once its heap passes a size, or it has spent a time that is not 0. A large allocation counts as soon as it is
// made, which is well before it is filled. The collector is told to keep garbage from reaching the limit.
func exitAbove(bytes int64, mostTime time.Duration) {
	debug.SetMemoryLimit(bytes / 2)
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	for range time.Tick(time.Millisecond) {
		metrics.Read(heap)
		if heap[0].Value.Uint64() > uint64(bytes) {
			os.Exit(1)
		}
		if mostTime > 0 && timeSpent() > mostTime {
			os.Exit(outOfTime)
		}
	}
}

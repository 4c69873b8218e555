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
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
)

// The Parquet library believes every length in a file: of lists in its metadata, of pages before and
// after decompression, and of runs within a page. Go cannot refuse an allocation or recover from one
// that fails. So a Parquet file is read by a copy of this program, which ends itself if it grows too large.
// Its parts can also point at each other's bytes, so a small file can take hours. The reader ends itself then too.
// A sample of any other form goes the same way, so that no decoder is trusted to bound itself.

// childVariable, in its environment, makes this program such a reader.
const childVariable = "TALLYBOARD_READ_RECORDS"

// mostStackBytes ends a reader too. The library follows nested metadata to any depth, and a stack is not part of the heap.
const mostStackBytes = 2 << 20

// outOfTime is the exit status of a reader that has spent its time.
const outOfTime = 3

// ErrTooSlow is for a file whose reader has spent its time.
var ErrTooSlow = errors.New("the file takes too long to read for one of its size; use fewer records")

// ErrReaderEnded is for a file whose reader crashed, or passed its limit on memory.
var ErrReaderEnded = fmt.Errorf("the file is damaged, or %w", errTooLarge)

// A request is all that a child is sent.
type request struct {
	Schema    Schema
	Labelled  bool
	FileBytes int64
	Path      string
	Relays    bool // the child does not hold the table: see [relay]
	MostHeap  int64
	MostTime  time.Duration // of the processor, or 0 for a hospital's own file
}

// A reply is followed by so many features, as little-endian float32, and then by any stored files.
type reply struct {
	Labels, Strata []int
	Truths         []float32
	IDs            []string
	RivalIDs       []string
	Source         []SourceColumn
	Stored         *storedReply
	Features       int
	Relayed        bool // other replies follow, and the last has the rest
	Claimed        int  // values, in the first that is relayed

	Failure *failure
}

// A failure is a child's error, with all its words, and with those of its causes that callers act on.
type failure struct {
	Text     string
	Bad      *BadCells
	Absent   *NoColumn
	TooLarge bool
}

func failureOf(err error) *failure {
	f := &failure{Text: err.Error(), TooLarge: errors.Is(err, errTooLarge)}
	f.Absent, _ = errors.AsType[*NoColumn](err)
	f.Bad, _ = errors.AsType[*BadCells](err)
	if row, ok := errors.AsType[*RowError](err); ok && f.Bad == nil {
		f.Bad = new(BadCells)
		f.Bad.Add(row)
	}
	return f
}

func (f *failure) Error() string { return f.Text }

func (f *failure) Unwrap() (causes []error) {
	if f.Bad != nil {
		causes = append(causes, f.Bad)
	}
	if f.Absent != nil {
		causes = append(causes, f.Absent)
	}
	if f.TooLarge {
		causes = append(causes, errTooLarge)
	}
	return causes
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

// needsChild reports whether the builder's file must be read by [readInChild].
func (b *builder) needsChild() bool {
	return !b.set.Schema.InProcess && (b.set.Schema.SampleTime != nil || strings.EqualFold(filepath.Ext(b.path), ".parquet"))
}

// mostHeap is a child's limit on memory. The terms, and not the file, say how large the records are that it decodes at once.
func (b *builder) mostHeap() int64 {
	const bytesPerValue = 24 // as a file has it, as a number, and as it is stored, with room to grow
	values := int64(0)
	if schema := b.set.Schema; schema.IsStored() {
		values = int64(schema.Width())
		for _, in := range schema.arrays() {
			values += int64(bundle.Values(in.Most))
		}
	}
	return 3*b.mostBytes + bytesPerValue*max(values, min(2*decodersAtOnce*values, valuesAtOnce))
}

func readInChild(file *io.SectionReader, b *builder) error {
	program, err := os.Executable()
	if runtime.GOOS == "linux" {
		program = "/proc/self/exe" // which outlasts an upgrade of the program's file
	} else if err != nil {
		return err
	}
	q := request{Schema: b.set.Schema, Labelled: b.labelled, FileBytes: file.Size(), Path: b.path, Relays: b.overflow != nil, MostHeap: b.mostHeap()}
	spent := cmp.Or(q.Schema.SampleTime, new(time.Duration))
	if !q.Relays {
		q.MostTime = max(b.mostTime-*spent, 1)
	}
	var in bytes.Buffer
	if err := gob.NewEncoder(&in).Encode(q); err != nil {
		return err
	}
	child := exec.Command(program)
	child.Env, child.Stdin = []string{childVariable + "=1", "TMPDIR=" + os.TempDir(), "TMP=" + os.TempDir()}, &in
	out, err := child.StdoutPipe()
	if err == nil {
		err = child.Start()
	}
	if err != nil {
		return fmt.Errorf("starting a process to read it: %w", err)
	}
	err = receive(bufio.NewReader(out), b)
	_ = child.Process.Kill() // it has usually ended
	_ = child.Wait()
	*spent += child.ProcessState.UserTime() + child.ProcessState.SystemTime()
	switch {
	case err != nil && child.ProcessState.ExitCode() == outOfTime:
		return fmt.Errorf("%w (its reader has %.0f s of processor time)", ErrTooSlow, b.mostTime.Seconds())
	case errors.Is(err, errTooLarge):
		return fmt.Errorf("%w (its records may take %d MiB, and its reader %d)", err, b.room>>20, q.MostHeap>>20)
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
		case r.Failure != nil:
			return r.Failure
		}
		if first && (r.Relayed || r.Features > 0) {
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
			return r.Stored.receive(from, b.set)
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
	go exitAbove(q.MostHeap, q.MostTime)
	debug.SetMaxStack(mostStackBytes)
	b, parent := newBuilder(q.Schema, q.Labelled, q.FileBytes), &relay{out: out, replies: gob.NewEncoder(out)}
	b.path = q.Path
	if q.Relays {
		b.overflow = parent
		debug.SetGCPercent(10) // each row group would otherwise come on top of the last
	}
	file, err := os.Open(q.Path)
	if err == nil {
		err = cmp.Or(readByName(io.NewSectionReader(file, 0, q.FileBytes), b), b.bad.Err())
	}
	if errors.Is(err, ErrTooSlow) || (q.MostTime > 0 && timeSpent() > q.MostTime) {
		os.Exit(outOfTime)
	}
	if err == nil {
		return errors.Join(parent.sendSet(b.set), out.Flush())
	}
	parent.send(reply{Failure: failureOf(err)}, nil)
	return errors.Join(parent.err, out.Flush())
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

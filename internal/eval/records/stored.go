package records

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// Stored holds the features of large images or signals, which would not fit in memory.
//
// They are decoded once, into a file that has no name. So every model runs on exactly what was enrolled, whatever then
// happens to the operator's files, and no decoder runs in a time slot. The file goes when the Set is collected.
type Stored struct {
	// File has each record's values in turn. ValueBytes is 1 if those are bytes, and 4 if they are float32.
	File       *os.File
	ValueBytes int
	// For bundles, File is as package bundle has it. Masks then has their true masks, if there are any. It must never reach a model.
	Masks *os.File

	digests  []recordKey // of each record's values
	enrolled []recordKey // what a commitment takes for them: see [image]
	summary  *Set        // a few figures about each record
}

// An image is one record's features, of any shape.
type image struct {
	pixels []byte // if the source has bytes, and otherwise values
	values []float64
	// file is the hash of a JPEG file. Decoders round differently, even from one version of Go to the next,
	// so a commitment to its pixels would not outlast an upgrade.
	file *recordKey
}

// An imageWriter adds images to a builder's set, in memory or on disk as its schema says.
type imageWriter struct {
	*builder
	column   string   // that errors name
	features []column // of a set in memory
	out      *bufio.Writer
	wide     []byte
}

// newImageWriter makes room for so many images. onlyBytes promises that all will have pixels.
func (b *builder) newImageWriter(name string, count int, onlyBytes bool) (_ *imageWriter, err error) {
	w, schema, valueBytes := &imageWriter{builder: b, column: name}, b.set.Schema, 4
	if onlyBytes && schema.IsStored() {
		valueBytes = 1
	}
	if int64(count)*int64(schema.Width())*int64(valueBytes) > b.room {
		return nil, errTooLarge
	}
	if !schema.IsStored() {
		b.expect(int64(count), b.room)
		for i := range schema.Features {
			w.features = append(w.features, b.featureColumn(i))
		}
		return w, nil
	}
	stored := &Stored{ValueBytes: valueBytes, summary: &Set{Schema: Schema{Features: []string{"mean value", "least value", "greatest value"}}}}
	stored.File, err = durable.Scratch(schema.Scratch)
	if err == nil {
		err = explainFull(durable.CheckRoom(stored.File, int64(count)*int64(schema.Width())*int64(valueBytes)))
	}
	b.set.Stored, w.out = stored, bufio.NewWriterSize(stored.File, 1<<20)
	return w, err
}

// add takes the next image, which is in this row. It returns an error if reading must stop.
func (w *imageWriter) add(row int, im image) error {
	for i := range w.features {
		var x float64
		if im.pixels != nil {
			x = float64(im.pixels[i])
		} else {
			x = im.values[i]
		}
		if err := w.addNumber(&w.features[i], x); err != nil {
			if err := w.reject(&RowError{Row: row, Column: w.column, Err: err}); err != nil {
				return err
			}
		}
	}
	if w.features != nil {
		return nil
	}
	if slices.ContainsFunc(im.values, func(x float64) bool { return x != x || math.IsInf(float64(float32(x)), 0) }) {
		return w.reject(&RowError{Row: row, Column: w.column, Err: errNotFinite})
	}
	return w.store(im)
}

func (w *imageWriter) store(im image) error {
	stored := w.set.Stored
	// Whole numbers from 0 to 255 are hashed as bytes, so that an image has one digest in every format.
	if im.pixels == nil && !slices.ContainsFunc(im.values, func(x float64) bool { return x < 0 || x > 255 || x != math.Trunc(x) }) {
		im.pixels = make([]byte, len(im.values))
		for i, x := range im.values {
			im.pixels[i] = byte(x)
		}
	}
	encoded := im.pixels
	if stored.ValueBytes == 4 && im.values != nil {
		encoded = widen(&w.wide, im.values)
	} else if stored.ValueBytes == 4 {
		encoded = widen(&w.wide, im.pixels)
	}
	digest := sha256.Sum256(im.pixels)
	if im.pixels == nil {
		digest = sha256.Sum256(encoded)
		stored.summary.Features = summarise(stored.summary.Features, im.values)
	} else {
		stored.summary.Features = summarise(stored.summary.Features, im.pixels)
	}
	if im.file == nil {
		im.file = &digest
	}
	stored.digests, stored.enrolled = append(stored.digests, digest), append(stored.enrolled, *im.file)
	_, err := w.out.Write(encoded)
	return explainFull(err)
}

// finish writes what is still buffered. Only a sync shows a write that the disk has failed.
func (w *imageWriter) finish() error {
	if w.out == nil {
		return nil
	}
	return explainFull(cmp.Or(w.out.Flush(), w.set.Stored.File.Sync()))
}

func explainFull(err error) error {
	if err != nil {
		return fmt.Errorf("keeping a decoded copy of the records, which takes 1 byte for each pixel and 4 for any other value; make room on that disk: %w", err)
	}
	return nil
}

func widen[T byte | float64](buffer *[]byte, values []T) []byte {
	*buffer = (*buffer)[:0]
	for _, x := range values {
		*buffer = binary.NativeEndian.AppendUint32(*buffer, math.Float32bits(canonical(float32(x))))
	}
	return *buffer
}

func summarise[T byte | float64](figures []float32, values []T) []float32 {
	sum := 0.0
	for _, x := range values {
		sum += float64(x)
	}
	return append(figures, float32(sum/float64(len(values))), float32(slices.Min(values)), float32(slices.Max(values)))
}

// Values returns every record's features, which it reads into memory if they are stored.
func (s *Set) Values() ([]float32, error) {
	if s.Stored == nil {
		return s.Features, nil
	}
	values := make([]float32, 0, s.Len()*s.Schema.Width())
	err := s.EachValues(s.Schema.Width(), func(some []float32) { values = append(values, some...) })
	return values, err
}

// StoredIn returns so many records' features in another set's file. Models can run on those, and they cannot be committed to or compared.
func StoredIn(file *os.File, valueBytes, records int) *Stored {
	return &Stored{File: file, ValueBytes: valueBytes, digests: make([]recordKey, records)}
}

// EachValues calls use with the features of a few records at a time, which have this width. use must not keep them.
func (s *Set) EachValues(width int, use func([]float32)) error {
	const valuesAtOnce = 1 << 18
	step := (valuesAtOnce/width + 1) * width
	if s.Stored == nil {
		for some := range slices.Chunk(s.Features, step) {
			use(some)
		}
		return nil
	}
	size, file := s.Stored.ValueBytes, io.NewSectionReader(s.Stored.File, 0, math.MaxInt64)
	values, encoded := make([]float32, step), make([]byte, step*size)
	for left := s.Len() * width; left > 0; left -= step {
		some := values[:min(step, left)]
		if _, err := io.ReadFull(file, encoded[:len(some)*size]); err != nil {
			return err
		}
		for i := range some {
			if size == 1 {
				some[i] = float32(encoded[i])
			} else {
				some[i] = math.Float32frombits(binary.NativeEndian.Uint32(encoded[4*i:]))
			}
		}
		use(some)
	}
	return nil
}

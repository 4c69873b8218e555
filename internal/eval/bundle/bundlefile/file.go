// Package bundlefile keeps a set's patients on disk.
//
// Package records writes them into one file, with [AppendTensor] and a [Writer].
// A sandbox then takes one patient at a time from that, with a [Reader]. The file never holds a label or a mask.
package bundlefile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
)

// A file of patients begins with where each patient's bytes start, and where the last one's end, as 8 bytes each.
// It is scratch, which a hospital makes again from its own files at each start.

const offsetBytes = 8

var order = binary.LittleEndian

// ErrDamaged is for a file that is not as it was written.
var ErrDamaged = errors.New("the decoded copy of the records is damaged")

// A Writer puts a known number of patients into a file, in order.
type Writer struct {
	file  io.WriterAt
	out   *bufio.Writer
	index []byte
	end   int64
}

// NewWriter begins a file for so many patients.
func NewWriter(file io.WriterAt, patients int) *Writer {
	start := int64(patients+1) * offsetBytes
	return &Writer{file, bufio.NewWriterSize(io.NewOffsetWriter(file, start), chunkBytes), order.AppendUint64(nil, uint64(start)), start}
}

// Add takes the next patient's bytes.
func (w *Writer) Add(patient []byte) error {
	w.end += int64(len(patient))
	w.index = order.AppendUint64(w.index, uint64(w.end))
	_, err := w.out.Write(patient)
	return err
}

// Finish completes the file, once it has every patient.
func (w *Writer) Finish() error {
	_, err := w.file.WriteAt(w.index, 0)
	return errors.Join(err, w.out.Flush())
}

// Section returns the bytes that were added for a patient, who is counted from 0.
func Section(file io.ReaderAt, patient int) (*io.SectionReader, error) {
	var ends [2 * offsetBytes]byte
	if _, err := file.ReadAt(ends[:], int64(patient)*offsetBytes); err != nil {
		return nil, errors.Join(ErrDamaged, err)
	}
	start, end := int64(order.Uint64(ends[:])), int64(order.Uint64(ends[offsetBytes:]))
	if start < 0 || end < start {
		return nil, ErrDamaged
	}
	return io.NewSectionReader(file, start, end-start), nil
}

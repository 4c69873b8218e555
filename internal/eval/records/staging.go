package records

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/tallyboard/tallyboard/internal/host/durable"
)

// To go along the rows of a Parquet file, a reader holds a page and a dictionary of every column, which can take gigabytes.
// So a hospital *stages* a large row group: it decodes one feature's column at a time into a scratch file, and goes along the rows of that.

const (
	// A page or a dictionary of other writers can span a whole row group. One with over mostOpenCells is staged.
	// An open column takes as much as fewestRows would, however short it is.
	fewestRows, mostOpenCells = 1 << 10, 1 << 21
	// A staged cell is a float32, or else firstFault plus the index of what is wrong with it. Those are NaNs that [canonical] never gives.
	// No fault quotes its cell, so a column has only a few.
	firstFault = 0x7fc00001
)

// A stagedColumn gives back the cells of one feature, each with its fault, in the order in which they were staged.
type stagedColumn struct {
	cells  *bufio.Reader
	faults []error
}

// stages reports whether a row group is to be staged.
func (b *builder) stages(rows int64, columns int) bool {
	return rows > 0 && b.overflow != nil && b.set.Schema.Scratch != "" && max(rows, fewestRows) > int64(mostOpenCells/columns)
}

// stage has the features' cursors read a row group from a scratch file, which the caller must close.
func (b *builder) stage(rows int64, chunks []parquet.ColumnChunk, features []cursor) (_ *os.File, err error) {
	if rows > b.room/4/int64(len(features)) {
		return nil, errTooLarge
	}
	folder := b.set.Schema.Scratch
	if err := durable.MkdirAll(folder, 0o700); err != nil {
		return nil, noRoomToStage(err)
	}
	file, err := durable.Scratch(folder)
	if err != nil {
		return nil, noRoomToStage(err)
	}
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	out := bufio.NewWriterSize(file, 4*chunkValues)
	for i := range features {
		if err := durable.CheckRoom(file, 4*rows*int64(len(features)-i)); err != nil {
			return nil, noRoomToStage(err)
		}
		features[i].open(chunks)
		faults, err := features[i].writeCells(out, rows)
		if err != nil {
			return nil, err
		}
		features[i].staged = &stagedColumn{bufio.NewReader(io.NewSectionReader(file, 4*rows*int64(i), 4*rows)), faults}
	}
	if err := out.Flush(); err != nil {
		return nil, noRoomToStage(err)
	}
	if err := file.Sync(); err != nil { // a write that failed later would otherwise read back as zeros
		return nil, noRoomToStage(err)
	}
	return file, nil
}

func noRoomToStage(err error) error {
	return fmt.Errorf("keeping a copy of one row group in the data folder, which takes 4 bytes for each value; make room on that disk, or save smaller row groups: %w", err)
}

// writeCells writes a feature's cells as they are staged, and returns their faults. It then lets go of the column's page and dictionary.
func (c *cursor) writeCells(out *bufio.Writer, rows int64) (faults []error, err error) {
	one := &builder{set: &Set{}, room: math.MaxInt64} // it holds one cell at a time
	for range rows {
		var bits uint32
		one.set.Features = one.set.Features[:0]
		switch err := c.addNext(one); {
		case err == nil:
			bits = math.Float32bits(one.set.Features[0])
		case errors.Is(err, errDamaged):
			return nil, fmt.Errorf("column %q: %w", c.name, err)
		default:
			index := slices.IndexFunc(faults, func(f error) bool { return f.Error() == err.Error() })
			if index < 0 {
				index, faults = len(faults), append(faults, err)
			}
			bits = firstFault + uint32(index)
		}
		if _, err := out.Write(binary.LittleEndian.AppendUint32(out.AvailableBuffer(), bits)); err != nil {
			return nil, noRoomToStage(err)
		}
	}
	c.buffer, c.ahead = nil, nil // whose values may point into a page
	return faults, c.values.Close()
}

func (s *stagedColumn) addNext(b *builder) error {
	cell, err := s.cells.Peek(4)
	if err != nil {
		return errors.Join(errDamaged, err)
	}
	bits := binary.LittleEndian.Uint32(cell)
	_, _ = s.cells.Discard(4) // they are in its buffer
	if index := bits - firstFault; index < uint32(len(s.faults)) {
		return s.faults[index]
	}
	b.addValues(math.Float32frombits(bits))
	return b.take(4)
}

package recordset

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
)

// ErrDamaged means that a disk has changed a set's copy, so nothing that was computed from it may be sent.
var ErrDamaged = errors.New("the data folder's copy of the records is damaged, and is made again; check that disk")

// checksums are those of the files on disk from which a set's reports are computed, as they were written.
type checksums struct {
	of      map[*os.File]uint32
	damaged atomic.Bool
}

func checksumOf(file *os.File) (uint32, error) {
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	_, err := io.CopyBuffer(sum, io.NewSectionReader(file, 0, math.MaxInt64), make([]byte, 128<<10))
	return sum.Sum32(), err
}

// takeChecksums follows the writing of a set's files.
func (s *Set) takeChecksums() (err error) {
	var files []*os.File
	tables := s.tables
	if stored := s.Records.Stored; stored != nil {
		files = append(files, stored.File, stored.Masks)
	} else if len(tables) > 1 {
		tables = tables[1:] // the values as they were read serve only to compare sets
	}
	for _, f := range slices.Concat(tables, s.columns) {
		files = append(files, f.file)
	}
	s.checksums = &checksums{of: map[*os.File]uint32{}}
	for _, file := range files {
		if _, known := s.checksums.of[file]; file != nil && !known && err == nil {
			s.checksums.of[file], err = checksumOf(file)
		}
	}
	return err
}

// Verify must follow each use of the records whose outcome may leave the hospital, unless that is a proof of inference which has succeeded:
// its commitment checks each feature that it reads, and its own check fails on any other damage. It reads all that the set keeps on disk, whatever that holds.
func (s *Set) Verify() error { return s.verify(func(*os.File) bool { return true }) }

// verifyIDs is Verify for a use of the ids alone.
func (s *Set) verifyIDs() error {
	hashes, _ := s.findOnDisk(arrayOf(&s.Records.IDHashes).bytes)
	loose, _ := s.findOnDisk(arrayOf((*[]uint64)(&s.looseIDs)).bytes)
	return s.verify(func(file *os.File) bool { return file == hashes || file == loose })
}

func (s *Set) verify(wasUsed func(*os.File) bool) error {
	defer runtime.KeepAlive(s)
	if s.checksums == nil {
		return nil
	}
	for file, want := range s.checksums.of {
		if !wasUsed(file) {
			continue
		}
		if got, err := checksumOf(file); err != nil || got != want {
			s.checksums.damaged.Store(true)
		}
	}
	if s.IsDamaged() {
		return fmt.Errorf("%s: %w", s.panel, ErrDamaged)
	}
	return nil
}

// IsDamaged reports whether that has ever failed. The set may be nil.
func (s *Set) IsDamaged() bool { return s != nil && s.checksums != nil && s.checksums.damaged.Load() }

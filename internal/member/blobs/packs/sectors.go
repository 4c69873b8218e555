package packs

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
)

const sectorBytes = 4096

// A pastBadSectors reads a sector that gives an error as zeros. That is damage like any other, which costs only
// the frames that it touches, and those are fetched again. It is for one goroutine.
type pastBadSectors struct {
	file io.ReaderAt
	err  error // the last that it passed over
}

// PastBadSectors reads a pack's file as a store does, with zeros for any sector that gives an error.
func PastBadSectors(file io.ReaderAt) io.ReaderAt { return &pastBadSectors{file: file} }

func (r *pastBadSectors) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.file.ReadAt(p, offset)
	if !isBadSector(err) {
		return n, err
	}
	for done := 0; done < len(p); {
		at := offset + int64(done)
		sector := p[done:min(len(p), done+sectorBytes-int(at%sectorBytes))]
		n, err := r.file.ReadAt(sector, at)
		if isBadSector(err) {
			r.err = err
			clear(sector)
		} else if err != nil {
			return done + n, err
		}
		done += len(sector)
	}
	return len(p), nil
}

func isBadSector(err error) bool {
	return err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrClosed)
}

// reread returns the hashes of every blob that is in the file now, or an error if any of it cannot be read.
// Whoever is about to delete the file goes by this. The index leaves out what could not be read at one time, which may be sound.
func (p *pack) reread() ([]Hash, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	file := &pastBadSectors{file: p.file}
	frames, err := scan(file, p.size)
	if err := errors.Join(err, file.err); err != nil {
		return nil, fmt.Errorf("%s stays, since not all of it can be read: %w", p.file.Name(), err)
	}
	maps.Copy(p.frames, frames)
	return slices.Collect(maps.Keys(frames)), nil
}

// Reread is [Store.Index] in no order, and reads the file again, for a caller that may delete the pack. It fails if any of the file cannot be read.
func (s *Store) Reread(packID Hash) (hashes []Hash, _ error) {
	err := s.use(packID, 0, func(p *pack) (_ int64, err error) {
		hashes, err = p.reread()
		return 0, err
	})
	if errors.Is(err, ErrMissing) {
		return nil, nil
	}
	return hashes, err
}

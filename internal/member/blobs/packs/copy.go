package packs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sync"
)

// CopyBytes is the size of the one buffer that [Store.Copy] holds, however large the blob is.
const CopyBytes = 32 << 10

var buffers = sync.Pool{New: func() any { return new([CopyBytes]byte) }}

// Check reads a blob in pieces, and returns its size if it is intact, or else [ErrMissing].
func (s *Store) Check(packID, hash Hash) (size int, _ error) {
	err := s.use(packID, 0, func(p *pack) (int64, error) {
		f, intact := p.find(hash), false
		size, intact = p.check(f)
		if !intact {
			p.drop(f)
			return 0, ErrMissing
		}
		return f.end, nil
	})
	return size, err
}

// Copy writes a blob in pieces. It could find damage only after writing it, so it does not look:
// call [Store.Check] first. It holds no lock while it writes, so w may block for any time.
// If it returns [ErrMissing], it has written nothing.
func (s *Store) Copy(w io.Writer, packID, hash Hash) error {
	slot := s.acquire(packID) // so that the file stays open
	defer s.release(slot)
	var (
		opened *pack
		f      frame
	)
	err := s.use(packID, 0, func(p *pack) (int64, error) {
		opened, f = p, p.find(hash)
		return f.end, nil
	})
	if err != nil {
		return err
	}
	if f.end == 0 {
		return ErrMissing
	}
	_, _, err = copyFrame(w, opened.file, f)
	if errors.Is(err, ErrMissing) {
		return errors.New("the blob was damaged while it was being sent")
	}
	return err
}

// copyFrame writes the blob in a frame, without its escapes, and returns the hash that the frame states, and the size.
func copyFrame(w io.Writer, file io.ReaderAt, f frame) (stated Hash, _ int, _ error) {
	buffer := buffers.Get().(*[CopyBytes]byte)
	defer buffers.Put(buffer)
	size, written := -1, 0
	for at := f.start; written != size; {
		if at >= f.end {
			return stated, 0, ErrMissing
		}
		stored := buffer[:min(CopyBytes, f.end-at)]
		if _, err := file.ReadAt(stored, at); err != nil {
			return stated, 0, err
		}
		if at+int64(len(stored)) < f.end {
			stored = beforeLastEscape(stored)
		}
		at += int64(len(stored))
		pieces := [2][]byte{nil, unescape(stored)}
		if size < 0 {
			var err error
			stated, size, pieces, err = openFrame(file, f, pieces[1])
			if err != nil {
				return stated, 0, err
			}
		}
		for _, piece := range pieces {
			n, err := w.Write(piece[:min(len(piece), size-written)])
			if err != nil {
				return stated, 0, err
			}
			written += n
		}
	}
	return stated, size, nil
}

// openFrame takes a frame's first bytes, without their escapes. It returns what they state, and as much of the blob as they give, in two pieces.
func openFrame(file io.ReaderAt, f frame, first []byte) (stated Hash, size int, pieces [2][]byte, err error) {
	content, found := bytes.CutPrefix(first, frameStart)
	if !found || len(content) < headerBytes {
		return stated, 0, pieces, ErrMissing
	}
	length := binary.BigEndian.Uint64(content)
	stated, pieces[1] = Hash(content[lengthBytes:]), content[headerBytes:]
	if length&sharingBit != 0 {
		length &^= sharingBit
		pieces[0], pieces[1], err = restoreStart(file, f, pieces[1])
	}
	if err == nil && length > uint64(f.end-f.start)+uint64(len(pieces[0])) {
		err = ErrMissing
	}
	return stated, int(length), pieces, err
}

// beforeLastEscape cuts off what may be the start of an escape that goes on in the next piece.
func beforeLastEscape(stored []byte) []byte {
	tail := len(stored) - len(magic)
	if i := bytes.LastIndexByte(stored[tail:], magic[0]); i >= 0 {
		return stored[:tail+i]
	}
	return stored
}

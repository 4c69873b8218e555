package packs

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"os"
	"slices"
)

// A volume is one file of an [Archive]. It holds the frames of many packs, and then a table of them:
//
//	frames | entries | number of entries, 8 bytes big-endian | SHA-256 of tableVersion and the entries
//
// A damaged frame costs one blob, and a damaged table costs the volume.
const (
	tableVersion = "tallyboard volume 1"
	entryBytes   = 2*sha256.Size + 2*lengthBytes
	trailerBytes = lengthBytes + sha256.Size
	// maxEntries keeps a damaged count from asking for much memory.
	maxEntries = 1 << 21
)

var errDamagedTable = errors.New("the volume's table is damaged")

// An entry says where in a volume a blob lies.
type entry struct {
	Pack, Hash Hash
	Start, End int64
}

func (e entry) frame() frame { return frame{e.Hash, e.Start, e.End} }

// A table lists a volume's blobs in the order of their packs' names.
type table []entry

func compareNames(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// of returns the entries of one pack.
func (t table) of(packID Hash) table {
	first, _ := slices.BinarySearchFunc(t, packID, func(e entry, id Hash) int { return compareNames(e.Pack, id) })
	end := first
	for end < len(t) && t[end].Pack == packID {
		end++
	}
	return t[first:end]
}

func (t table) find(packID, hash Hash) (entry, bool) {
	for _, e := range t.of(packID) {
		if e.Hash == hash {
			return e, true
		}
	}
	return entry{}, false
}

func (t table) encode() []byte {
	entries, _ := binary.Append(nil, binary.BigEndian, []entry(t)) // an entry has a fixed size, so this cannot fail
	return slices.Concat(entries, binary.BigEndian.AppendUint64(nil, uint64(len(t))), tableDigest(entries))
}

func tableDigest(entries []byte) []byte {
	digest := sha256.Sum256(append([]byte(tableVersion), entries...))
	return digest[:]
}

// readTable returns errDamagedTable if the file's bytes are wrong, and another error if they cannot be read.
func readTable(file *os.File, size int64) (table, error) {
	if size < trailerBytes {
		return nil, errDamagedTable
	}
	trailer := make([]byte, trailerBytes)
	if _, err := file.ReadAt(trailer, size-trailerBytes); err != nil {
		return nil, err
	}
	count := binary.BigEndian.Uint64(trailer)
	start := size - trailerBytes - int64(count)*entryBytes
	if count > maxEntries || start < 0 {
		return nil, errDamagedTable
	}
	entries := make([]byte, count*entryBytes)
	if _, err := file.ReadAt(entries, start); err != nil {
		return nil, err
	}
	if !bytes.Equal(tableDigest(entries), trailer[lengthBytes:]) {
		return nil, errDamagedTable
	}
	t := make([]entry, count)
	_, err := binary.Decode(entries, binary.BigEndian, t)
	if err != nil || slices.ContainsFunc(t, func(e entry) bool { return e.Start < 0 || e.End <= e.Start || e.End > start }) {
		return nil, errDamagedTable
	}
	return t, nil
}

// A volume is open for the length of one call. Its file is never changed, only replaced.
type volume struct {
	file *os.File
	table
}

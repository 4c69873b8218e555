package consensus

import (
	"errors"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyboard/tallyboard/internal/wire"
)

// A block holds its entries as one compressed transaction. Most of their bytes are the hashes of
// reports, each of which every member names, and CometBFT sends a block over every link.

// maxEntryBytes bounds a block's entries, and leaves room for a pack that did not shrink.
const maxEntryBytes = maxBlockBytes * 3 / 4

// Neither can fail with these options.
var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBlockBytes))
)

// pack returns the transactions of a block that holds as many of the entries as fit, from the first.
func pack(entries [][]byte) [][]byte {
	n, size := 0, 0
	for ; n < min(len(entries), maxBlockEntries) && size+len(entries[n]) <= maxEntryBytes; n++ {
		size += len(entries[n])
	}
	if n == 0 {
		return nil
	}
	return [][]byte{packer.EncodeAll(wire.Encode(&wire.Block{Entries: entries[:n]}), nil)}
}

var errBadPack = errors.New("the block is not one pack of entries")

// unpack undoes pack. No honest member votes for a block on which it fails.
func unpack(transactions [][]byte) ([][]byte, error) {
	if len(transactions) == 0 {
		return nil, nil
	}
	data, err := unpacker.DecodeAll(transactions[0], nil)
	if err != nil || len(transactions) > 1 {
		return nil, errBadPack
	}
	block, err := wire.Decode[wire.Block](data)
	if err != nil || len(block.Entries) > maxBlockEntries {
		return nil, errBadPack
	}
	return block.Entries, nil
}

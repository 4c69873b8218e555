package consensus

import (
	"errors"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A block holds its entries as one compressed transaction. Most of their bytes are the hashes of
// reports, each of which every member names, and CometBFT sends a block over every link.

// A packer is for the blocks of one consortium.
type packer struct {
	// maxEntryBytes bounds a block's entries, and leaves room for a pack that did not shrink.
	maxEntryBytes int
	encoder       *zstd.Encoder
	decoder       *zstd.Decoder
}

func newPacker(members int) *packer {
	p := &packer{maxEntryBytes: blockBytes(members) * 3 / 4}
	// Neither can fail with these options.
	p.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	p.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(uint64(blockBytes(members))))
	return p
}

// fitting returns how many of the entries a block holds, from the first.
func (p *packer) fitting(entries [][]byte) (n int) {
	for size := 0; n < min(len(entries), maxBlockEntries) && size+len(entries[n]) <= p.maxEntryBytes; n++ {
		size += len(entries[n])
	}
	return n
}

// pack returns the transactions of a block that holds as many of the entries as fit, from the first.
func (p *packer) pack(entries [][]byte) [][]byte {
	n := p.fitting(entries)
	if n == 0 {
		return nil
	}
	return [][]byte{p.encoder.EncodeAll(wire.Encode(&wire.Block{Entries: entries[:n]}), nil)}
}

// Pack returns the transactions of a block with a few entries, for tests that make blocks without consensus.
func Pack(entries [][]byte) [][]byte { return newPacker(1).pack(entries) }

var errBadPack = errors.New("the block is not one pack of entries")

// unpack undoes pack. No honest member votes for a block on which it fails.
func (p *packer) unpack(transactions [][]byte) ([][]byte, error) {
	if len(transactions) == 0 {
		return nil, nil
	}
	data, err := p.decoder.DecodeAll(transactions[0], nil)
	if err != nil || len(transactions) > 1 {
		return nil, errBadPack
	}
	block, err := wire.Decode[wire.Block](data)
	if err != nil || len(block.Entries) > maxBlockEntries {
		return nil, errBadPack
	}
	return block.Entries, nil
}

package wire

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"
)

// While a timer runs, as for a hospital that is away, the ledger makes empty blocks. A member cuts its
// pages by their bytes alone, so those can hold very many blocks, or very many small records.
func TestAnHonestPageOfSmallPartsIsRead(t *testing.T) {
	emptyBlocks := func(pageBytes int) *Blocks {
		page := new(Blocks)
		for size := 0; size < pageBytes; {
			height := len(page.Blocks) + 1
			block := Encode(&Block{Height: uint64(height), TimeMs: 1_800_000_000_000 + int64(height)*500, Proposer: uint32(height % 4)})
			page.Blocks, size = append(page.Blocks, block), size+len(block)
		}
		return page
	}
	queue := new(SnapshotPart)
	for number := range 80_000 {
		queue.Keys, queue.Values = append(queue.Keys, fmt.Append(nil, "queued/", number)), append(queue.Values, []byte{8, 1})
	}
	for name, page := range map[string]proto.Message{
		"an audit's page":              emptyBlocks(FullBlocksBytes),
		"a page for a restored member": emptyBlocks(4 << 20),
		"a part of a snapshot":         queue,
	} {
		if err := Unmarshal(Encode(page), page.ProtoReflect().New().Interface()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

package api

import (
	"bufio"
	"bytes"
	"io"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

func TestAMemberGivesTheDigestsOfAModelsChunks(t *testing.T) {
	r, file := newRig(t), bytes.Repeat([]byte("model"), 300<<10)
	lt.Must(0, r.server.Blobs.PutModel(file))
	for range 2 { // the second answer is from memory
		answer, request := new(wire.Blob), &wire.ModelRequest{Hash: wire.Hash(file), LargeBytes: uint32(len(file))}
		err := r.dial(r.Member.Member(1)).Get(t.Context(), wireconnect.PeerServiceCopyModelProcedure, request, link.DigestsOffset, func(body *bufio.Reader) error {
			return wire.Unmarshal(lt.Must(io.ReadAll(body)), answer)
		})
		if err != nil || !bytes.Equal(answer.ChunkDigests, append(wire.Hash(file[:1<<20]), wire.Hash(file[1<<20:])...)) {
			t.Errorf("it gave %x, %v", answer.ChunkDigests, err)
		}
	}
}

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
	c, file := withOneScore(), []byte("a model of one chunk")
	c.Save("ada", "sepsis", string(file))
	r := rigOn(t, c)
	lt.Must(0, r.server.Blobs.PutModel(file))
	for range 2 { // the second answer is from memory
		answer, request := new(wire.Blob), &wire.Number{Tally: 2}
		err := r.dial(r.Key(lt.HospitalName(0))).Get(t.Context(), wireconnect.HospitalServiceGetModelProcedure, request, link.DigestsOffset, func(body *bufio.Reader) error {
			return wire.Unmarshal(lt.Must(io.ReadAll(body)), answer)
		})
		if err != nil || !bytes.Equal(answer.ChunkDigests, wire.Hash(file)) {
			t.Errorf("it gave %x, %v", answer.ChunkDigests, err)
		}
	}
}

package blobs

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type scriptedPeers struct {
	Peers
	pull func(io.WriterAt) error
}

func (p scriptedPeers) PullModel(_ context.Context, _ []byte, _ int, _ func() []uint32, to io.WriterAt) error {
	return p.pull(to)
}

func TestAModelIsPassedOnAsItComes(t *testing.T) {
	const half, from = 1 << 20, 5
	model := make([]byte, 2*half+7)
	rand.NewChaCha8([32]byte{}).Read(model)
	ref := ModelIn(&wire.Submission{Model: wire.Hash(model), ModelBytes: uint32(len(model))})
	for _, fails := range []bool{false, true} {
		k := scored(t, 0).keepers[0]
		begun, goOn, pulled := make(chan struct{}), make(chan struct{}), make(chan error)
		k.Peers = scriptedPeers{k, func(to io.WriterAt) error {
			lt.Must(to.WriteAt(model[:half], 0))
			close(begun)
			<-goOn
			if fails {
				return errors.New("its holder has gone")
			}
			_, err := to.WriteAt(model[half:], half)
			return err
		}}
		go func() { pulled <- k.Pull(t.Context(), ref, fair.Owner{""}, []uint32{1}, k.PutScratch) }()
		<-begun
		passed, w := io.Pipe()
		go func() { w.CloseWithError(k.Arriving(t.Context(), ref, from)(w)) }()
		start := make([]byte, half/2)
		lt.Must(io.ReadFull(passed, start))
		close(goOn)
		if err := <-pulled; (err != nil) != fails { // the pull does not wait for its reader
			t.Fatal(err)
		}
		rest, err := io.ReadAll(passed)
		if (err != nil) != fails || bytes.Equal(append(start, rest...), model[from:]) == fails {
			t.Errorf("%d bytes were passed on, and then: %v", len(start)+len(rest), err)
		}
		if k.Arriving(t.Context(), ref, 0) != nil {
			t.Error("it is still arriving")
		}
	}
}

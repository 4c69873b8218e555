package client_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// clientOf returns a client of members who give only records, and counts the bytes of those. It also returns the first tally's receipt in outline.
func clientOf(t *testing.T, c *lt.Consortium, sent *atomic.Int64) (*client.Client, []byte) {
	tree := merkletree.New(c.Store)
	keys, r := merkletree.NewRecorder(tree), c.Receipt(1)
	r.Reports = nil
	must(receipt.Read(ledger.NewView(c.At, keys).View, 1))
	r.StateProof.Proof = must(tree.Outline(keys.Keys(), func(key string) bool { return state.EnrolledOn(key) != "" }))
	routes := link.Routes{API: map[string]string{}}
	for _, member := range c.Everyone() {
		server := link.NewServer(c.Member(member), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/proto")
			page, size := new(wire.Records), 0
			for _, key := range must(wire.Decode[wire.RecordsRequest](must(io.ReadAll(r.Body)))).Keys {
				if size < wire.FullReportsBytes {
					record := must(merkletree.New(c.Store).Get([]byte(key)))
					page.Records, size = append(page.Records, record), size+len(record)
				}
			}
			sent.Add(int64(size))
			w.Write(wire.Encode(page))
		}), slog.New(slog.DiscardHandler))
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go server.ServeTLS(listener, "", "")
		t.Cleanup(func() { server.Close() })
		routes.API[lt.MemberName(member)] = listener.Addr().String()
	}
	cl := must(client.New(c.Trust, nil, routes))
	t.Cleanup(cl.Close)
	return cl, wire.Encode(r)
}

// The challenge proves no inference, so its panel has no feature commitments.
func TestTheReceiptOfAWidePanelWithManySubgroupsComes(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.ManySubgroupsSpec("regions"), slices.Repeat([]uint64{7560}, 660), "ada")
	r := c.Receipt(c.Pretend("ada", "regions", "model"))
	r.Reports = nil
	want := wire.Encode(r)
	if len(want) <= link.MaxRequest {
		t.Fatalf("the receipt has only %d bytes", len(want))
	}
	cl, outline := clientOf(t, c, new(atomic.Int64))
	var got []byte
	err := cl.Complete(t.Context(), outline, c.Tally(1).Id, func(whole []byte) error { got = whole; return nil })
	if !bytes.Equal(got, want) {
		t.Errorf("of %d bytes, the client takes %d: %v", len(want), len(got), err)
	}
}

// A small panel stands for the widest, whose check takes over half of a gibibyte.
func TestAClientHoldsOneWideReceiptAtATime(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	id := c.Tally(c.Pretend("ada", "sepsis", "model")).Id
	var sent atomic.Int64
	cl, outline := clientOf(t, c, &sent)
	cl.TakeAsWide(1)
	must(0, cl.Complete(t.Context(), outline, id, func([]byte) error {
		first := sent.Load()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := cl.Complete(ctx, outline, id, func([]byte) error { return nil }); err == nil || sent.Load() > first {
			t.Error("a second came during the check of the first")
		}
		return nil
	}))
	first := sent.Load()
	must(0, cl.Complete(t.Context(), outline, id, func([]byte) error { return nil }))
	if sent.Load() == first {
		t.Error("the client kept a wide panel's records")
	}
}

func TestAPanelsRecordsAreFetchedOnce(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	id := c.Tally(c.Pretend("ada", "sepsis", "model")).Id
	var sent atomic.Int64
	cl, outline := clientOf(t, c, &sent)
	must(0, cl.Complete(t.Context(), outline, id, func([]byte) error { return nil }))
	first := sent.Load()
	must(0, cl.Complete(t.Context(), outline, id, func([]byte) error { return nil }))
	if first == 0 || sent.Load() != first {
		t.Errorf("one receipt took %d bytes of records, and two took %d", first, sent.Load())
	}
}

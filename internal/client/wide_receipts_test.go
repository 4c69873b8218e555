package client_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// clientOf returns a client of members who answer every read with the status of the first tally, and each request for a receipt by a function.
func clientOf(t *testing.T, c *lt.Consortium, receipt func(member int, w http.ResponseWriter, r *http.Request)) *client.Client {
	query := &wire.Query{About: &wire.Query_Submission{Submission: c.Tally(1).Id}}
	status := wire.Encode(c.StateProof(func(v *ledger.View) { lt.Must(0, v.Answer(query)) }))
	routes := link.Routes{API: map[string]string{}}
	for _, member := range c.Everyone() {
		server := link.NewServer(c.Member(member), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/proto")
			if r.URL.Path == wireconnect.PublicServiceGetReceiptProcedure {
				receipt(int(member), w, r)
				return
			}
			w.Write(status)
		}), slog.New(slog.DiscardHandler))
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go server.ServeTLS(listener, "", "")
		t.Cleanup(func() { server.Close() })
		routes.API[lt.MemberName(member)] = listener.Addr().String()
	}
	cl := must(client.New(c.Trust, nil, routes))
	t.Cleanup(cl.Close)
	return cl
}

// The challenge proves no inference, so its panel has no feature commitments.
func TestTheReceiptOfAWidePanelWithManySubgroupsComes(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.ManySubgroupsSpec("regions"), slices.Repeat([]uint64{7560}, 660), "ada")
	want := wire.Encode(c.Receipt(c.Pretend("ada", "regions", "model")))
	if len(want) <= link.MaxRequest {
		t.Fatalf("the receipt has only %d bytes", len(want))
	}
	cl := clientOf(t, c, func(_ int, w http.ResponseWriter, _ *http.Request) { w.Write(wire.Encode(&wire.Blob{Data: want})) })
	if got, err := cl.UncheckedReceipt(t.Context(), c.Tally(1).Id); !bytes.Equal(got, want) {
		t.Errorf("of %d bytes, the client takes %d: %v", len(want), len(got), err)
	}
}

// Every member is honest, and slow to send the end of its receipt. A small receipt stands for the widest panel's.
func TestTheWidestReceiptsThatAClientReadsAtOnceFitInAGibibyte(t *testing.T) {
	t.Parallel() // it waits for a minute
	const fit = (1 << 30) / (link.AnswerCopies * ledger.MaxPanelFeatureBytes)
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	answer := wire.Encode(&wire.Blob{Data: wire.Encode(c.Receipt(c.Pretend("ada", "sepsis", "model")))})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var (
		calls   [4]atomic.Int32
		reading atomic.Int32
	)
	cl := clientOf(t, c, func(member int, w http.ResponseWriter, r *http.Request) {
		w.Write(answer[:len(answer)-1])
		http.NewResponseController(w).Flush()
		if calls[member].Add(1) == 1 { // from which the client learns that it is wide
			return
		}
		defer reading.Add(-1)
		if reading.Add(1) > fit {
			cancel()
		}
		<-r.Context().Done()
	})
	cl.TakeAsWide(100)
	_, _ = cl.Receipt(ctx, c.Tally(1).Id)
	if ctx.Err() == context.Canceled {
		t.Errorf("the client read more than %d at once", fit)
	}
}

// The call has no deadline, as a wait for a score has none. A liar alone must not be able to bring the same error about.
func TestAWideReceiptWithNoTemporaryFolderFailsAndSaysWhy(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	answer := wire.Encode(&wire.Blob{Data: wire.Encode(c.Receipt(c.Pretend("ada", "sepsis", "model")))})
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	for _, wide := range []int{1, 4} {
		var wideAnswers atomic.Int32
		cl := clientOf(t, c, func(member int, w http.ResponseWriter, _ *http.Request) {
			switch {
			case member < wide:
				wideAnswers.Add(1)
				w.Write(answer)
			case wideAnswers.Load() < 3:
				w.WriteHeader(http.StatusServiceUnavailable)
			default:
				w.Write(wire.Encode(&wire.Blob{Data: []byte("ordinary")}))
			}
		})
		cl.TakeAsWide(100)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		err := cl.AnyReceipt(ctx, c.Tally(1).Id)
		if ctx.Err() != nil || (err != nil) != (wide > 1) || (err != nil && !strings.Contains(err.Error(), "TMPDIR")) {
			t.Errorf("with %d members that send a wide receipt: %v", wide, err)
		}
		cancel()
	}
}

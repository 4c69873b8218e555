package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// taken returns how often a step has been taken in this process.
func taken(step string) int {
	for _, family := range lt.Must(prometheus.DefaultGatherer.Gather()) {
		for _, metric := range family.Metric {
			if family.GetName() == "tallyboard_member_step_seconds" && metric.Label[0].GetValue() == step {
				return int(metric.Histogram.GetSampleCount())
			}
		}
	}
	return 0
}

func TestABlockCostsNothingForThoseWhoWaitForOtherTallies(t *testing.T) {
	const clients, blocks = 30, 60
	c := membertest.Backlog(clients)
	r, catchUp := membertest.Replica(t, c, 0)
	mux := http.NewServeMux()
	mux.Handle(wireconnect.NewPublicServiceHandler(publicAPI{New(Config{Replica: r})}))
	server := httptest.NewServer(mux)
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	before, began := taken("watch"), time.Now()
	var streams []*connect.ServerStreamForClient[wire.StateProof]
	for number := range uint64(clients) {
		query := &wire.Query{About: &wire.Query_Tally{Tally: number + 1}}
		stream := lt.Must(wireconnect.NewPublicServiceClient(server.Client(), server.URL).Watch(ctx, &wire.ReadRequest{Query: query}))
		streams = append(streams, stream)
		if !stream.Receive() {
			t.Fatal(stream.Err())
		}
	}
	for i := range uint64(blocks) {
		c.Block(c.Vouch(1, &wire.Vouch{Reports: []*wire.ReportRef{lt.MadeUp(2+i/5, uint32(i%5), "")}}))
		catchUp()
		time.Sleep(5 * time.Millisecond) // so that a stream which wakes for every block has time to
	}
	// Each looks when it starts, and then for progress at most once a second.
	if looks, allowed := taken("watch")-before, clients*(2+int(time.Since(began).Seconds())); looks > allowed {
		t.Errorf("%d clients looked at the ledger %d times in %d blocks, and may %d", clients, looks, blocks, allowed)
	}

	c.Collect(1)
	catchUp()
	for verifier := checkpoint.NewVerifier(c.Trust); streams[0].Receive(); {
		at, state, err := verifier.StateProof(streams[0].Msg())
		if lt.Must(ledger.NewView(lt.Must(at, err), state).Tally(1)).Seal != nil {
			return
		}
	}
	t.Errorf("the seal never came: %v", streams[0].Err())
}

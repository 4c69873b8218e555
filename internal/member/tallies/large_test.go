package tallies_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// zeros is a member that answers every call with a MiB of junk.
type zeros struct{}

func (zeros) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(make([]byte, 1<<20)))}, nil
}

// trickler stands for peers of which member 3 sends junk without end, and fast, in place of a large model.
type trickler struct {
	*membertest.Member
	begun chan struct{}
}

func (m trickler) PullModel(ctx context.Context, hash []byte, size int, holders func() []uint32, to io.WriterAt) error {
	for slices.Equal(holders(), []uint32{3}) {
		liar := &link.Link{Client: &http.Client{Transport: zeros{}}, URL: "https://member"}
		liar.Get(ctx, "/", new(wire.Empty), 0, func(body *bufio.Reader) error {
			_, err := io.Copy(io.Discard, body)
			return err
		})
		wait.Nudge(m.begun)
		if !wait.For(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
	return m.Member.PullModel(ctx, hash, size, holders, to)
}

// The liar relays submissions whose models no honest member has yet. One of those is then uploaded to an honest member.
func TestALiarsRelaysHoldUpNoOtherLargeModel(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.MaxModelBytes = 16 << 20
	c.Launch(spec, slices.Repeat([]uint64{10}, hospitals), "ada")
	m, log, fail := membertest.New(t, c), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }
	peers := trickler{m, make(chan struct{}, 8)}
	keeper := lt.Must(blobs.Open(t.Context(), blobs.Config{Dir: t.TempDir(), Replica: m.Replica, Peers: peers, Log: log, Fail: fail, Replicated: func(error) {}}))
	t.Cleanup(keeper.Close)
	r := rig{m, lt.Must(tallies.New(t.Context(), tallies.Config{
		Replica: m.Replica, Peers: m, Submitter: m.Submitter, Blobs: keeper, Log: log, Cores: 2, Fail: fail, EaseBlocks: func(_, _ time.Duration) {},
	})), t}
	r.start()
	relay := func(from uint32, request *wire.SubmitRequest) {
		offer := lt.Must(r.Admit(request, true))
		offer.Holders = []uint32{from}
		lt.Must(0, r.Worker.Accept(t.Context(), offer))
	}
	var (
		file    []byte
		request *wire.SubmitRequest
	)
	asksForUpload := func() {
		if err := r.Worker.Accept(t.Context(), lt.Must(r.Admit(request, false))); connect.CodeOf(err) != link.CodeUploadFirst {
			t.Errorf("its team is not asked to upload the model: %v", err)
		}
	}
	for weight := range 5 {
		const docString = 6
		file = protowire.AppendTag(membertest.Model(float32(weight)), docString, protowire.BytesType)
		file = protowire.AppendBytes(file, make([]byte, wire.LargeModelBytes))
		submission := &wire.Submission{Challenge: "sepsis", Model: wire.Hash(file), ModelBytes: uint32(len(file)), Day: ledger.Day(c.At.TimeMs)}
		request = &wire.SubmitRequest{Submission: c.Key("ada").Sign(c.Trust.ID, submission)}
		relay(3, request)
		if weight == 0 {
			<-peers.begun
			asksForUpload() // while its junk is coming
		}
	}
	<-peers.begun
	asksForUpload()
	r.Hold(file)
	relay(1, request)
	r.Await("its vouch", func() bool { return len(lt.Must(r.View().Agenda()).Offers) == 1 })
}

package tallies_test

import (
	"context"
	"io"
	"log/slog"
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

// trickler stands for peers of which member 3 sends a large model as slowly as a pull allows, which takes hours.
type trickler struct {
	*membertest.Member
	begun chan struct{}
}

func (m trickler) PullModel(ctx context.Context, hash []byte, size int, holders func() []uint32, to io.WriterAt) error {
	for slices.Equal(holders(), []uint32{3}) {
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
	for weight := range 5 {
		const docString = 6
		file = protowire.AppendTag(membertest.Model(float32(weight)), docString, protowire.BytesType)
		file = protowire.AppendBytes(file, make([]byte, wire.LargeModelBytes))
		submission := &wire.Submission{Challenge: "sepsis", Model: wire.Hash(file), ModelBytes: uint32(len(file)), Day: ledger.Day(c.At.TimeMs)}
		request = &wire.SubmitRequest{Submission: c.Key("ada").Sign(c.Trust.ID, submission)}
		relay(3, request)
	}
	<-peers.begun
	if err := r.Worker.Accept(t.Context(), lt.Must(r.Admit(request, false))); connect.CodeOf(err) != link.CodeUploadFirst {
		t.Errorf("its team is not asked to upload the model: %v", err)
	}
	r.Hold(file)
	relay(1, request)
	r.Await("its vouch", func() bool { return len(lt.Must(r.View().Agenda()).Offers) == 1 })
}

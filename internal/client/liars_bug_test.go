package client_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// One member of four answers with true proofs that it has kept from earlier. The other three are up, and honest.
// Each client is new, as on a first use, in a container, or for anyone who last looked before the score came.
func TestOneMemberCannotHideAPublishedScore(t *testing.T) {
	if bugtest.StillOpen(t, "W4") {
		return
	}
	s := newScene(t)
	early := must(direct(s.Consortium, 0).Read(s.ctx, &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_Consortium{Consortium: new(wire.Empty)}}}))
	saved := must(s.Client.Submit(s.ctx, s.team, challenge, s.model(2), ""))
	for _, h := range s.Hospitals {
		h.Pause()
	}
	last := must(s.Client.Submit(s.ctx, s.team, challenge, s.model(3), ""))
	pending := must(direct(s.Consortium, 0).Read(s.ctx, aboutSubmission(last.ID)))
	for _, h := range s.Hospitals {
		h.Resume()
	}
	must(s.Client.WaitPublished(s.ctx, saved.ID, nil))
	must(s.Client.WaitPublished(s.ctx, last.ID, nil))

	const tries = 40
	var boards, statuses, audits int
	for range tries {
		if b := must(through(t, s.Consortium, swapFor(s.boardOfOne)).Leaderboard(s.ctx, challenge)); len(b.Scores) < 4 {
			boards++
		}
		if status := must(through(t, s.Consortium, swapFor(pending)).Status(s.ctx, last.ID)); status.Stage != ledger.Published {
			statuses++
		}
		report := must(audit.Run(s.ctx, audit.Config{Trust: s.Trust, Client: through(t, s.Consortium, swapFor(early)), Patience: time.Minute}))
		if report.Passed && report.Height < last.SavedHeight {
			audits++
		}
	}
	if boards+statuses+audits > 0 {
		t.Errorf("of %d tries each, %d boards lacked three of four scores, %d statuses had a published score pending, and %d audits passed without the last two scores",
			tries, boards, statuses, audits)
	}
}

// The liar gives true blocks, one at a time, each just within the time that a page may take.
func TestOneMemberCannotHoldAnAuditUp(t *testing.T) {
	if bugtest.StillOpen(t, "R6") {
		return
	}
	s := newScene(t)
	at := must(s.Client.Consortium(s.ctx)).At()
	slow := front{after: func(answer proto.Message) {
		if page, ok := answer.(*wire.Blocks); ok {
			page.Blocks = page.Blocks[:1]
			time.Sleep(18 * time.Second)
		}
	}}
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	if err := hearingFirst(t, s.Consortium, slow).Blocks(ctx, must(ledger.Genesis(s.Trust)).Checkpoint, at, func(*wire.Block) error { return nil }); err != nil {
		t.Errorf("three honest members are up, and after a minute the client still lacks a ledger of %d blocks: %v", at.Height, err)
	}
}

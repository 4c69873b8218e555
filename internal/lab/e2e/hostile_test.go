package e2e

import (
	"context"
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The fourth member's key is in an enemy's hands. It needs no node of its own to get entries into blocks.
func TestNoMessageCrashesAMemberOrBendsAScore(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.Members[3].Kill()
	enemy := c.keyOf(c.Members[3])
	c.Hospitals[0].Pause()
	s := c.submit(k.linear(1))

	var gossip []func(any) error
	for _, d := range c.doors(enemy)[:3] {
		c.sendBlanks(d)
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		stream, err := d.link.Open(ctx, link.GossipStream)
		ok(t, err)
		go stream.Next() // to hear the answers to its pings
		gossip = append(gossip, stream.Send)
	}
	for _, d := range c.doors(c.keyOf(c.Hospitals[1]))[:3] {
		c.sendBlanks(d)
	}

	// The lies begin while the tally collects, and go on until it is published.
	lie := func() {
		notes := c.lies(s, enemy)
		for _, send := range gossip {
			send(notes) // fails only if the member has crashed, which fails the test
		}
	}
	lie()
	c.await(func() error {
		mentions, _ := c.sharesOnLedger()
		return atLeast(1, mentions, "lies are in a block")
	})
	c.Hospitals[0].Resume()
	c.await(func() error {
		lie()
		board, err := c.Client.Leaderboard(c.ctx, k.file.Name)
		ok(t, err)
		return atLeast(1, len(board.Scores), "scores are published")
	})
	c.scoreOver(5, s, c.submit(k.linear(2)))

	// A member that replays those blocks reaches the same state.
	c.restart(c.Members[3])
	c.checkAgreement(k, 2)
	c.receiptFrom(c.doors(nil)[3], s)
}

// sendBlanks makes each call with an empty or absurd request.
func (c *cluster) sendBlanks(d door) {
	c.t.Helper()
	fails := func(_ any, err error) {
		c.t.Helper()
		if err == nil {
			c.t.Error("the call succeeded")
		}
	}
	fails(d.Read(c.ctx, new(wire.ReadRequest)))
	fails(d.Submit(c.ctx, new(wire.SubmitRequest)))
	fails(d.Submit(c.ctx, &wire.SubmitRequest{Submission: new(wire.Signed)}))
	fails(d.Post(c.ctx, new(wire.Signed)))
	fails(d.GetReceipt(c.ctx, new(wire.ReceiptRequest)))
	fails(d.GetReports(c.ctx, &wire.ReportsRequest{Tally: 1 << 40, From: 1 << 31, Count: 1 << 31}))
	fails(d.GetEvidence(c.ctx, &wire.EvidenceRequest{TallyId: []byte("../state")}))
	fails(nil, d.deliver(c.ctx, []byte{}))
	fails(d.peer.Relay(c.ctx, new(wire.SubmitRequest)))
	fails(d.peer.CopyModel(c.ctx, new(wire.ModelRequest)))
	// That there is no such board is an answer, with proof.
	page, err := d.GetBoard(c.ctx, &wire.BoardRequest{From: math.MaxUint64})
	ok(c.t, err)
	if _, err := c.view(page.StateProof).Challenge(""); wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND || len(page.Rows) > 0 {
		c.t.Errorf("a board with no name has %d rows, and its state proof says: %v", len(page.Rows), err)
	}
}

// lies returns notes that are empty, cut short or false.
func (c *cluster) lies(s submission, enemy *identity.Key) *wire.GossipMessages {
	made := wire.Hash([]byte("made up"))
	notes := []*wire.GossipMessage{
		{},
		{Is: &wire.GossipMessage_Entry{Entry: []byte("junk")}},
		{Is: &wire.GossipMessage_Share{Share: new(wire.Signed)}},
		{Is: &wire.GossipMessage_Share{Share: enemy.Sign(c.Trust.ID, &wire.Share{Tally: s.tally, TallyId: s.id, Proved: made, Sharing: 1})}},
		{Is: &wire.GossipMessage_Endorsement{Endorsement: &wire.SignedCheckpoint{Checkpoint: &wire.Checkpoint{Height: math.MaxUint64}, Signature: make([]byte, 64)}}},
		{Is: &wire.GossipMessage_Ping{Ping: new(wire.ReadIndex)}},
		{Is: &wire.GossipMessage_Pong{Pong: &wire.ReadIndex{Height: math.MaxUint64}}},
	}
	refs := []*wire.ReportRef{{}, {Tally: s.tally, Hash: made[:5]}, {Tally: s.tally, Seat: math.MaxUint32, Hash: made}}
	for seat := range uint32(len(c.Hospitals)) {
		refs = append(refs, &wire.ReportRef{Tally: s.tally, Seat: seat, Hash: made})
	}
	for _, entry := range []*wire.Entry{
		{},
		{Step: &wire.Entry_Approve{Approve: &wire.Approval{Motion: &wire.Motion{To: &wire.Motion_AdmitChallenge{AdmitChallenge: new(wire.ChallengeSpec)}}}}},
		{Step: &wire.Entry_Approve{Approve: new(wire.Approval)}},
		{Step: &wire.Entry_Dealing{Dealing: &wire.Dealing{Ceremony: 1, Message: &wire.Dealing_Ready{Ready: true}}}},
		{Step: &wire.Entry_Invite{Invite: new(wire.Invite)}},
		{Step: &wire.Entry_Vouch{Vouch: &wire.Vouch{
			// The second offer is well signed, and its model is on nobody's disk.
			Offers:       []*wire.OfferRef{{}, {Submission: new(wire.Signed)}, {Submission: c.request(c.Teams[1].Key, s.task.linear(3)).Submission}},
			Reports:      refs,
			FalseReports: refs,
			Shared:       []uint64{0, s.tally, math.MaxUint64},
			Decryptions:  []*wire.Decryption{{}, {Tally: s.tally, Counts: make([]uint64, 4+2*bins), ShareSet: made, Sharing: 1}},
			FalseShares:  []*wire.ShareRef{{}, {Tally: s.tally, Hash: made}, {Tally: s.tally, Member: math.MaxUint32, Hash: made}},
		}}},
	} {
		notes = append(notes, &wire.GossipMessage{Is: &wire.GossipMessage_Entry{Entry: wire.Encode(enemy.SignEntry(c.Trust.ID, entry))}})
	}
	return &wire.GossipMessages{Messages: notes}
}

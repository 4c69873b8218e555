package api

import (
	"bytes"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/compress"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// partOf returns a range of one of ada's files, with her ticket for a member.
func (r rig) partOf(file []byte, from, to int, member uint32) *wire.ModelPart {
	submission := &wire.Submission{Challenge: "sepsis", Model: wire.Hash(file), ModelBytes: uint32(len(file)), Bins: new(wire.Bins), Day: ledger.Day(r.At.TimeMs)}
	ticket := &wire.UploadTicket{Member: r.Trust.Genesis.Members[member].Key, Model: submission.Model, ModelBytes: submission.ModelBytes}
	team := r.Key("ada")
	return &wire.ModelPart{Ticket: team.Sign(r.Trust.ID, ticket).Signature, Submission: team.Sign(r.Trust.ID, submission), Offset: uint32(from), Data: file[from:to]}
}

func TestAnUploadGoesOnOverAnotherConnection(t *testing.T) {
	r := newRig(t)
	file := bytes.Repeat([]byte("no model. "), 100)
	for _, c := range []struct{ from, to, held int }{{0, 0, 0}, {0, 300, 300}, {0, 100, 300}, {0, 0, 300}, {203, 1000, 1000}} {
		if held := lt.Must(r.public().PutPart(t.Context(), r.partOf(file, c.from, c.to, 0))); int(held.Bytes) != c.held {
			t.Fatalf("after %+v it holds %d", c, held.Bytes)
		}
	}
	// It is judged only if its hash is right.
	part := r.partOf(file, 0, 0, 0)
	_, err := during(r, func() (*wire.StateProof, error) {
		return r.public().Submit(t.Context(), &wire.SubmitRequest{Submission: part.Submission, Ticket: part.Ticket})
	}, func() {})
	if link.Refusal(err).GetReason() != wire.Reason_REASON_BAD_MODEL || r.server.Tallies.FindUpload(part.Ticket) != nil {
		t.Errorf("it is kept, or gave %v", err)
	}
}

func TestACompressedPartExpandsNoFurtherThanAPlainOne(t *testing.T) {
	r := newRig(t)
	file := make([]byte, 2*link.UploadPartBytes)
	put := func(data []byte) (*wire.Held, error) {
		part := r.partOf(file, 0, 0, 0)
		part.Data, part.Compressed = data, true
		return r.public().PutPart(t.Context(), part)
	}
	full := compress.ShrinkPart(file[:link.UploadPartBytes])
	for name, bad := range map[string][]byte{"too long": compress.ShrinkPart(file), "two frames": bytes.Repeat(full, 2), "cut short": full[:len(full)-1]} {
		if _, err := put(bad); link.Refusal(err).GetReason() != wire.Reason_REASON_MALFORMED {
			t.Errorf("%s: %v", name, err)
		}
	}
	if held := lt.Must(put(full)); held.Bytes != link.UploadPartBytes {
		t.Errorf("it holds %d bytes", held.Bytes)
	}
}

func TestAnUploadTakesOnlyItsTeamsOwnFile(t *testing.T) {
	r := newRig(t)
	api, file := r.public(), []byte("a model")
	if _, err := api.PutPart(t.Context(), r.partOf(file, 0, 3, 1)); link.Refusal(err).GetReason() != wire.Reason_REASON_BAD_SIGNATURE {
		t.Errorf("with another member's ticket: %v", err)
	}
	part := r.partOf(file, 0, 0, 0)
	if _, err := api.PutPart(t.Context(), &wire.ModelPart{Ticket: part.Ticket, Data: file}); connect.CodeOf(err) != link.CodeUploadFirst {
		t.Errorf("with no submission: %v", err)
	}
	part.Data = []byte("a longer model")
	if _, err := api.PutPart(t.Context(), part); link.Refusal(err).GetReason() != wire.Reason_REASON_MALFORMED {
		t.Errorf("with more than was stated: %v", err)
	}
	part.Data = []byte("another")
	lt.Must(api.PutPart(t.Context(), part))
	_, err := api.Submit(t.Context(), &wire.SubmitRequest{Submission: part.Submission, Ticket: part.Ticket})
	if link.Refusal(err).GetReason() != wire.Reason_REASON_MALFORMED || r.server.Tallies.FindUpload(part.Ticket) != nil {
		t.Errorf("another file is kept, or gave %v", err)
	}
}

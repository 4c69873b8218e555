package replica

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (n *network) reader(name string) *wire.Reader {
	return &wire.Reader{Nonce: wire.Hash([]byte(name)), Seen: &wire.Seen{Height: n.At.Height, History: n.At.History}}
}

// read returns the first member's answer to a reader, which shares its poll with another.
func (n *network) read(reader *wire.Reader) *wire.StateProof {
	r := n.replicas[0]
	r.joinPoll(nil)
	r.joinPoll(n.reader("another"))
	p, place := r.joinPoll(reader)
	n.deliverAll()
	if !p.isDone() {
		n.t.Fatal("three honest members confirm no read")
	}
	w := ledgertest.Must(r.Prove(func(v *ledger.View) error { _, err := v.Roster(); return err }))
	w.Confirmation = &wire.Confirmation{Question: p.asked.Question, Path: p.nonces.Path(place), Heights: p.signed}
	return w
}

func TestAConfirmationServesOnlyItsReaderAndThePresent(t *testing.T) {
	n := newNetwork(t)
	n.advance(0, 1, 2)
	reader := n.reader("late")
	old := n.read(n.reader("early"))
	n.advance(0, 1, 2)
	good, verifier := n.read(reader), checkpoint.NewVerifier(n.Trust)
	if confirmed, err := verifier.Confirmed(good, reader); !confirmed {
		t.Fatalf("a true answer is not confirmed: %v", err)
	}
	for name, spoil := range map[string]func(*wire.StateProof, *wire.Confirmation){
		"an old proof":        func(w *wire.StateProof, _ *wire.Confirmation) { w.Certificate = old.Certificate },
		"an old confirmation": func(w *wire.StateProof, _ *wire.Confirmation) { w.Confirmation = old.Confirmation },
		"old signatures":      func(_ *wire.StateProof, c *wire.Confirmation) { c.Heights = old.Confirmation.Heights },
		"another generation":  func(w *wire.StateProof, _ *wire.Confirmation) { w.Certificate.Checkpoint.Generation = wire.Hash(nil) },
		"a lowered height":    func(_ *wire.StateProof, c *wire.Confirmation) { c.Heights[1].Height-- },
		"a changed bit":       func(_ *wire.StateProof, c *wire.Confirmation) { c.Heights[1].Holds ^= 4 },
		"another list":        func(_ *wire.StateProof, c *wire.Confirmation) { c.Question.Seen[0].Height++ },
		"one signer twice":    func(_ *wire.StateProof, c *wire.Confirmation) { c.Heights[1] = c.Heights[0] },
		"no member":           func(_ *wire.StateProof, c *wire.Confirmation) { c.Heights[2].Member = 9 },
		"too few":             func(_ *wire.StateProof, c *wire.Confirmation) { c.Heights = c.Heights[1:] },
		"no question":         func(_ *wire.StateProof, c *wire.Confirmation) { c.Question = nil },
		"a ragged path":       func(_ *wire.StateProof, c *wire.Confirmation) { c.Path = append(c.Path, 0) },
	} {
		w := proto.CloneOf(good)
		spoil(w, w.Confirmation)
		if confirmed, err := verifier.Confirmed(w, reader); confirmed || err == nil {
			t.Errorf("%s: confirmed is %t, with %v", name, confirmed, err)
		}
	}
}

func TestNoReaderOfALostHistoryIsConfirmed(t *testing.T) {
	n := newNetwork(t)
	n.advance(0, 1, 2)
	lost := n.reader("lost")
	lost.Seen.History = wire.Hash([]byte("another block"))
	n.advance(0, 1, 2)
	n.deliverAll()
	// The member lies by asking at all, and by saying that it holds that block.
	p, place := n.replicas[0].joinPoll(lost)
	n.deliverAll()
	w := ledgertest.Must(n.replicas[0].Prove(func(*ledger.View) error { return nil }))
	w.Confirmation = &wire.Confirmation{Question: p.asked.Question, Path: p.nonces.Path(place), Heights: p.signed}
	if confirmed, err := checkpoint.NewVerifier(n.Trust).Confirmed(w, lost); confirmed || err != nil {
		t.Errorf("confirmed is %t, with %v", confirmed, err)
	}
}

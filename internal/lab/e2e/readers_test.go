package e2e

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestEachReaderIsSentWhatItCanCheck(t *testing.T) {
	k := newTask("sepsis", 5).withDefaults()
	c := layOut(t, setup{tasks: []*task{k}})
	ok(t, c.Up(c.ctx, nil))
	holder, stranger := c.newClient(), c.newClient()
	holder.HoldModel(k.linear(2).file)
	s := c.submit(k.linear(1))
	own := lt.Must(c.Client.Wait(c.ctx, s.id, nil))
	for who, r := range map[string]*client.Receipt{
		"a stranger":           lt.Must(stranger.ReceiptWithoutInference(c.ctx, s.id)),
		"another model's team": lt.Must(holder.ReceiptWithoutInference(c.ctx, s.id)),
		"the team":             lt.Must(c.Client.ReceiptWithoutInference(c.ctx, s.id)),
	} {
		if !r.WithoutInference || r.InferenceChecked || len(r.Data) >= len(own.Data) {
			t.Errorf("%s has %d bytes, and the whole is %d: %+v", who, len(r.Data), len(own.Data), r.Proved)
		}
	}
	if r := lt.Must(stranger.Wait(c.ctx, s.id, nil)); r.WithoutInference || r.InferenceChecked {
		t.Errorf("a stranger who waits cannot pass the receipt on to the model's team: %+v", r.Proved)
	}
	holder.HoldModel(k.linear(1).file)
	for who, r := range map[string]*client.Receipt{
		"the team that waited":         own,
		"the team":                     lt.Must(c.Client.Receipt(c.ctx, s.id)),
		"one with the file":            lt.Must(holder.Receipt(c.ctx, s.id)),
		"one with the file, who waits": lt.Must(holder.Wait(c.ctx, s.id, nil)),
	} {
		if r.WithoutInference || !r.InferenceChecked {
			t.Errorf("%s has not checked the proofs of inference", who)
		}
	}

	expect := func(exitCode int, text string, args ...string) {
		t.Helper()
		if output, code := c.run(append(args, "--trust", "trust.json")...); code != exitCode || !strings.Contains(strings.Join(strings.Fields(output), " "), text) {
			t.Errorf("%q gave %d, and should say %q:\n%s", args, code, text, output)
		}
	}
	model := c.write("first.onnx", k.linear(1).file)
	expect(0, "but for its proofs of inference", "receipt", "1")
	expect(0, "is in sepsis-1.without-inference.receipt", "receipt", "1", "--without-inference")
	expect(0, "This receipt leaves them out", "verify", "sepsis-1.without-inference.receipt")
	expect(1, "Fetch the whole one", "verify", "sepsis-1.without-inference.receipt", "--model", model)
	expect(0, "each of the 5 hospitals proved", "verify", "sepsis-1.receipt", "--model", model)
}

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// graph returns a model whose output is what blob makes of an input with this many features.
func graph(width, outputs int, blob func(b *onnx.Builder, x string) string) []byte {
	b := onnx.NewBuilder()
	b.Output(blob(b, b.Input("x", onnx.DataType_FLOAT, width)), onnx.DataType_FLOAT, outputs)
	return b.Model().Bytes()
}

// dense returns a chain of matrix products through layers of these widths.
func dense(widths ...int) []byte {
	return graph(widths[0], widths[len(widths)-1], func(b *onnx.Builder, x string) string {
		for i, width := range widths[1:] {
			x = b.Op("MatMul", []string{x, b.Constant(onnx.NewTensor(make([]float32, widths[i]*width), widths[i], width))})
		}
		return x
	})
}

func operator(name string, attributes ...*onnx.Attribute) []byte {
	return graph(features, 1, func(b *onnx.Builder, x string) string { return b.Op(name, []string{x}, attributes...) })
}

// readingFile returns a model whose weights are the first bytes of a file on the hospital's disk.
func readingFile(path string) []byte {
	location := append([]byte{0x0a, 8}, "location"...)
	location = append(append(location, 0x12, byte(len(path))), path...)
	return graph(features, 1, func(b *onnx.Builder, x string) string {
		weights := &onnx.Tensor{Dims: []int64{features, 1}, DataType: onnx.DataType_FLOAT, DataLocation: 1, ExternalData: [][]byte{location}}
		return b.Op("MatMul", []string{x, b.Constant(weights)})
	})
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	k := newTask("sepsis", 6)
	k.file.MaxModelBytes, k.file.MaxModelCost = 200_000, 500
	c := startWith(t, setup{tasks: []*task{k}}, 5)
	organiser, err := identity.ReadKey(c.OrganiserKey())
	ok(t, err)
	invite := func(name string) *wire.Entry {
		return &wire.Entry{Step: &wire.Entry_Invite{Invite: &wire.Invite{Challenge: k.file.Name, Team: identity.NewKey().TeamCard(name)}}}
	}
	posted := organiser.SignEntry(c.Trust.ID, invite("guests"))
	c.await(func() error {
		_, err := c.doors(nil)[0].Post(c.ctx, posted)
		if link.Refusal(err).GetReason() == wire.Reason_REASON_REPLAYED {
			return nil // an earlier try got in
		}
		return err
	})

	c.changesNothing(func() {
		c.refuseModels(k)
		c.refuseRecords(k, 5)

		good := k.linear(1)
		forged, swapped := c.request(c.Teams[0].Key, good), c.request(c.Teams[0].Key, good)
		forged.Submission.Author = c.Teams[1].Key.Public()
		swapped.Model = k.linear(2).file
		c.refuseSubmission("an unknown team", c.request(identity.NewKey(), good), wire.Reason_REASON_NOT_FOUND, "invit")
		c.refuseSubmission("a bad signature", forged, wire.Reason_REASON_BAD_SIGNATURE, "signature")
		c.refuseSubmission("another file than the one signed", swapped, wire.Reason_REASON_MALFORMED, "not the model")
		c.refuseSubmission("an unknown challenge", c.request(c.Teams[0].Key, newTask("stroke", 1).linear(1)), wire.Reason_REASON_NOT_FOUND, "stroke")

		c.refuseEntry("a replayed entry", posted, wire.Reason_REASON_REPLAYED, "already")
		c.refuseEntry("another consortium's entry", organiser.SignEntry(wire.Hash(nil), invite("others")), wire.Reason_REASON_BAD_SIGNATURE, "signature")
		c.refuseEntry("a team's invitation", c.Teams[0].Key.SignEntry(c.Trust.ID, invite("friends")), wire.Reason_REASON_NOT_ALLOWED, "organiser")
	})
	for _, n := range c.Members {
		if stored, err := os.ReadDir(filepath.Join(n.Data(), "models")); err != nil || len(stored) > 0 {
			t.Errorf("%s has stored %v (%v)", n.Name, stored, err)
		}
	}
	c.scoreOver(5, c.submit(k.linear(1)))
}

// refuseModels sends each bad model to every member, and through the command too.
func (c *cluster) refuseModels(k *task) {
	for _, bad := range []struct {
		name, says string
		file       []byte
	}{
		{"a pickle", "not an ONNX model", []byte("\x80\x04\x95cposix\nsystem\n(S'id'\ntR.")},
		{"too many features", "its shape must be", dense(features+1, 1)},
		{"too many classes", "shape [N, 2]", dense(features, 3)},
		{"control flow", "control flow is not allowed", operator("Loop")},
		{"a shape that depends on data", "not allowed", operator("NonZero")},
		{"too large", "too large", dense(features, 20_000, 1)},
		{"too costly", "too costly", dense(features, 200, 200, 1)},
		{"reading a file", "external data", readingFile("sepsis.csv")},
		{"opening a socket", "not allowed", operator("ai.onnx.contrib.PyOp", onnx.String("module", "socket"), onnx.String("class_name", "create_connection"))},
	} {
		c.refuseSubmission(bad.name, c.request(c.Teams[0].Key, &model{task: k, file: bad.file}), wire.Reason_REASON_BAD_MODEL, bad.says)
		out, code := c.run("submit", c.write("bad.onnx", bad.file), "--challenge", k.file.Name, "--trust", c.TrustFile(), "--key", c.Teams[0].KeyFile)
		if code == 0 || !strings.Contains(out, bad.says) {
			c.t.Errorf("%s: the command ended with %d: %s", bad.name, code, out)
		}
	}
}

// refuseRecords has a hospital try to enrol a CSV file with one bad cell.
func (c *cluster) refuseRecords(k *task, hospital int) {
	n := c.Hospitals[hospital]
	settings, err := os.ReadFile(n.Config())
	ok(c.t, err)
	ok(c.t, os.WriteFile(n.Config(), bytes.ReplaceAll(settings, []byte(".parquet"), []byte(".csv")), 0o600))
	table := "a,b,c,d,outcome\n1,2,3,4,ill\n1,2,3,5,well\n1,2,Jane Doe,4,ill\n"
	ok(c.t, os.WriteFile(filepath.Join(n.Folder, k.file.Name+".csv"), []byte(table), 0o600))
	out, code := c.run("hospital", "enrol", "--config", n.Config(), c.accepting(n))
	if code == 0 || !strings.Contains(out, "row 3") || !strings.Contains(out, `column "c"`) || strings.Contains(out, "Jane") {
		c.t.Errorf("enrolling a bad row ended with %d: %s", code, out)
	}
}

func (c *cluster) refuseSubmission(name string, request *wire.SubmitRequest, reason wire.Reason, says string) {
	c.t.Helper()
	c.refuse(name, reason, says, func(d door) error { _, err := d.Submit(c.ctx, request); return err })
}

func (c *cluster) refuseEntry(name string, entry *wire.Signed, reason wire.Reason, says string) {
	c.t.Helper()
	c.refuse(name, reason, says, func(d door) error { _, err := d.Post(c.ctx, entry); return err })
}

// refuse checks that every member refuses a call, for this reason and with these words.
func (c *cluster) refuse(name string, reason wire.Reason, says string, call func(door) error) {
	c.t.Helper()
	for _, d := range c.doors(nil) {
		c.await(func() error {
			err := call(d)
			refusal := link.Refusal(err)
			if err != nil && refusal == nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			if refusal.GetReason() != reason || !strings.Contains(refusal.GetMessage(), says) {
				c.t.Errorf("%s: got %v (%v), and wanted %v with %q", name, refusal.GetReason(), err, reason, says)
			}
			return nil
		})
	}
}

// changesNothing checks that the root of the ledger's whole state is the same after try as before.
func (c *cluster) changesNothing(try func()) {
	c.t.Helper()
	var before *ledger.View
	c.await(func() (err error) {
		before, err = c.Client.Consortium(c.ctx)
		ok(c.t, err)
		agenda, err := before.Agenda()
		if err == nil && len(agenda.Offers)+len(slices.Concat(agenda.Collecting, agenda.Decrypting)) > 0 {
			err = fmt.Errorf("the ledger is busy: %v", agenda)
		}
		return err
	})
	try()
	after, err := c.Client.Consortium(c.ctx)
	ok(c.t, err)
	if !bytes.Equal(before.At().Root, after.At().Root) {
		c.t.Errorf("the state changed between heights %d and %d", before.At().Height, after.At().Height)
	}
}

package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// provingTask has features that are a little off whole numbers in the hospitals' files. Its scales round
// them back, so any model that saw the files' own values would give other counts than the task expects.
func provingTask(name, inference string, hospitals int) (exact, given *task) {
	exact, given = newTask(name, hospitals), newTask(name, hospitals)
	for _, set := range given.sets {
		for i := range set.Features {
			set.Features[i] += 0.3
		}
	}
	given.file.Inference, given.file.DefaultScale = inference, &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)}
	return exact, given
}

// unprovable is a linear model behind an operator that changes nothing here, and that no proof covers.
func unprovable(t *testing.T, m *model) *model {
	file := new(onnx.Model)
	ok(t, proto.Unmarshal(m.file, file))
	last := file.Graph.Node[len(file.Graph.Node)-1]
	file.Graph.Node = append(file.Graph.Node, &onnx.Node{OpType: "Max", Input: slices.Repeat(last.Output, 2), Output: []string{"risk"}})
	file.Graph.Output[0].Name = "risk"
	return &model{m.task, file.Bytes(), m.predict}
}

func TestInferenceIsProved(t *testing.T) {
	const hospitals, liar = 10, 9
	k, given := provingTask("sepsis", challenge.InferenceProvable, hospitals)
	given.file.Subgroups = []challenge.Grouping{{Column: "b", Cuts: []float32{0}}}
	strict, strictGiven := provingTask("strict", challenge.InferenceRequired, 5)
	c := layOut(t, setup{tasks: []*task{given, strictGiven}})
	c.Hospitals[liar].Wrapper = rogue.Command
	ok(t, c.Up(c.ctx, nil))
	team := c.Client
	score := func(m *model, proved bool) *client.Receipt {
		t.Helper()
		r := c.score(c.submit(m))
		if r.Score.InferenceProved != proved || r.InferenceChecked != proved {
			t.Errorf("tally %d: proved is %t and checked is %t", r.Score.Tally, r.Score.InferenceProved, r.InferenceChecked)
		}
		return r
	}
	expect := func(exitCode int, text string, args ...string) {
		t.Helper()
		if output, code := c.run(append(args, "--trust", "trust.json")...); code != exitCode || !strings.Contains(strings.Join(strings.Fields(output), " "), text) {
			t.Errorf("%q gave %d, and should say %q:\n%s", args, code, text, output)
		}
	}

	first := score(k.linear(1), true)
	if len(first.Score.Hospitals) != hospitals || len(first.Score.Subgroups) != 2 {
		t.Errorf("the first score covers %v, in %d subgroups", first.Score.Hospitals, len(first.Score.Subgroups))
	}
	score(unprovable(t, k.linear(2)), false)
	checkProvedReceipt(c, first.Data, k.linear(1).file, k.linear(2).file)
	path, modelPath := c.write("first.receipt", first.Data), c.write("first.onnx", k.linear(1).file)
	expect(0, "but the proofs were not", "verify", path)
	expect(0, "exactly the integer model's results on every record", "verify", path, "--model", modelPath)
	expect(0, "An ONNX file from which it was made may behave otherwise", "verify", path, "--model", modelPath)
	sample := filepath.Join(c.Dir, "sample.csv")
	ok(t, k.sets[0].Save(sample))
	expect(0, "the same class for 100.00%", "model", "check", modelPath, "--challenge", "sepsis", "--sample", sample)

	// Where proofs are required, another model is refused with the reason, and takes no quota.
	_, err := team.Submit(c.ctx, c.Teams[0].Key, "strict", unprovable(t, strict.linear(1)).file, "")
	if wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL || !strings.Contains(err.Error(), "the operator Max") {
		t.Errorf("a model that cannot be proved: %v", err)
	}
	status, err := team.TallyStatus(c.ctx, score(strict.linear(1), true).Score.Tally)
	ok(t, err)
	if status.QuotaLeft != ledger.DailyQuota-3 {
		t.Errorf("%d submissions are left after three", status.QuotaLeft)
	}

	// A hospital and a member lose their disks. The one proves on the same feature commitments, and
	// the other must check that, since the quorum now needs it.
	for _, n := range []*local.Node{c.Hospitals[0], c.Members[0]} {
		n.Kill()
		ok(t, os.RemoveAll(n.Data()))
		c.restart(n)
	}
	c.await(func() error {
		_, err := c.doors(nil)[0].Read(c.ctx, &wire.ReadRequest{Query: &wire.Query{About: &wire.Query_Tally{Tally: 1}}})
		return err
	})
	c.Members[1].Kill()
	if r := score(k.linear(3), true); len(r.Score.Hospitals) != hospitals {
		t.Errorf("after the loss of disks, a score covers %v", r.Score.Hospitals)
	}
	if output, code := c.run("hospital", "audit", "4", "--config", c.Hospitals[0].Config()); code != 0 {
		t.Errorf("the audit of a proved report: %s", output)
	}

	// Counts that are possible but false are caught, and the evidence bears that out.
	ok(t, rogue.Tell(c.Hospitals[liar].Folder, rogue.Favour))
	if r := score(k.linear(4), true); slices.Contains(r.Score.Hospitals, c.Hospitals[liar].Name) {
		t.Error("the liar is in the cohort")
	}
	lie, err := team.Lie(c.ctx, 1)
	ok(t, err)
	if lie.Liar.Name != c.Hospitals[liar].Name || lie.Tally != 5 {
		t.Errorf("the lie on record is %v", lie)
	}
	// That submission is scored again, since it left a hospital out. The liar is asked once more, and lies once more.
	c.await(func() error {
		lie, err = team.Lie(c.ctx, 2)
		return err
	})
	if lie.Liar.Name != c.Hospitals[liar].Name || lie.Tally != 6 {
		t.Errorf("the second lie on record is %v", lie)
	}
	expect(0, "2 are about proofs of inference", "audit")
	expect(0, "each of the 2 lies on record is borne out by its evidence The record", "audit", "--model", c.write("fifth.onnx", k.linear(4).file))
	expect(0, "not proved 2", "leaderboard", "--challenge", "sepsis")

	// A false proof of inference is dear to refuse, so a member soon stops looking at a hospital's.
	c.Hospitals[4].Kill()
	pending, key := c.submit(strict.linear(2)), c.keyOf(c.Hospitals[4])
	door := c.doors(key)[0]
	for try := byte(0); ; try++ {
		report := &wire.Report{Tally: pending.tally, TallyId: pending.id, Inference: []byte{try}}
		err := door.deliver(c.ctx, form.SignReport(c.Trust.ID, key, report))
		if try > 0 && link.RetryAfter(err) > 0 {
			break
		}
		if link.Refusal(err).GetReason() != wire.Reason_REASON_BAD_PROOF || try == 30 {
			t.Fatalf("false report %d: %v", try, err)
		}
	}
}

func checkProvedReceipt(c *cluster, data, model, otherModel []byte) {
	if proved, err := receipt.NewVerifier(c.Trust).Verify(data); err != nil || proved.InferenceChecked || !proved.Score.InferenceProved {
		c.t.Errorf("without the model: %+v, %v", proved, err)
	}
	if _, err := receipt.NewVerifier(c.Trust).VerifyWithModel(data, otherModel); err == nil {
		c.t.Error("the receipt holds for another model")
	}
	// One verifier for all, since what it remembers must excuse nothing.
	verifier := receipt.NewVerifier(c.Trust)
	_, err := verifier.VerifyStream(bytes.NewReader(data), receipt.Options{FindModel: quantize.Finder(model)})
	ok(c.t, err)
	r, err := wire.Decode[wire.Receipt](slices.Clone(data))
	ok(c.t, err)
	at, state, err := checkpoint.NewVerifier(c.Trust).StateProof(r.StateProof)
	ok(c.t, err)
	features, err := ledger.NewView(at, state).FeatureCommitments(form.TestPanel("sepsis"), c.Hospitals[3].Name)
	ok(c.t, err)
	r.StateProof.Proof[bytes.Index(r.StateProof.Proof, features)+len(features)-1] ^= 1
	if _, err := verifier.Verify(wire.Encode(r)); err == nil {
		c.t.Error("a receipt with changed feature commitments passed")
	}
}

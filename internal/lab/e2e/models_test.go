package e2e

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/sklearntest"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestScikitLearnModelsScoreAsInTheClear(t *testing.T) {
	// Where each hospital's share of the records begins. The last spans more than one batch.
	starts := []int{0, 150, 400, 750, 1200, 2500}
	var (
		tasks  []*task
		models []*model
	)
	for _, exported := range sklearntest.Export(t) {
		var sets []*records.Set
		for h, from := range starts[:len(starts)-1] {
			all, to, width := exported.Set, starts[h+1], len(exported.Schema.Features)
			sets = append(sets, &records.Set{Schema: all.Schema, Features: all.Features[from*width : to*width], Labels: all.Labels[from:to]})
		}
		k := taskOf(exported.Name, sets)
		tasks = append(tasks, k)
		for _, m := range exported.Models {
			file, err := os.ReadFile(m.Path)
			ok(t, err)
			// Classes are scikit-learn's own. Risks are the file's, which has fewer digits.
			models = append(models, &model{k, file, func(h, i int) (int, float64) {
				return m.Sklearn.Classes[starts[h]+i], m.ONNXRuntime.Risks[starts[h]+i]
			}})
		}
	}
	if len(models) != 12 {
		t.Fatalf("there are %d models, not three kinds in two forms for two tasks", len(models))
	}
	c := start(t, setup{tasks: tasks})
	c.scoreOver(5, c.submitAll(models...)...)
}

func TestNaNGivesTheDefaultClass(t *testing.T) {
	k := newTask("sepsis", 5)
	k.file.DefaultClass = "ill"
	c := start(t, setup{tasks: []*task{k}})

	// rooted gives a risk of 0 where the first feature is at least floor, and NaN elsewhere.
	rooted := func(floor float32) *model {
		b := onnx.NewBuilder()
		first := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, features), b.Constant(onnx.NewTensor([]float32{1, 0, 0, 0}, features, 1))})
		root := b.Op("Sqrt", []string{b.Op("Sub", []string{first, b.Constant(onnx.NewTensor([]float32{floor}))})})
		b.Output(b.Op("Sub", []string{root, root}), onnx.DataType_FLOAT, 1)
		return &model{k, b.Model().Bytes(), func(h, i int) (int, float64) {
			if k.sets[h].Row(i)[0] < floor {
				return 1, 1
			}
			return 0, 0
		}}
	}
	c.scoreOver(5, c.submitAll(rooted(0), rooted(100))...)
	for _, n := range c.Hospitals {
		log, err := os.ReadFile(n.Log())
		ok(t, err)
		if bytes.Contains(log, []byte("NaN")) {
			t.Errorf("the log of %s tells of the model's failure", n.Name)
		}
	}
}

func TestAPerRecordChallengeScoresAndEachHospitalPassesItsAudit(t *testing.T) {
	perRecord, lanes := newTask("per-record", 5), newTask("lanes", 5)
	perRecord.file.PerRecord = true
	c := start(t, setup{tasks: []*task{perRecord, lanes}})
	saved := c.submitAll(perRecord.linear(1), lanes.linear(1))
	c.scoreOver(5, saved...)

	audit := func(h int, s submission) (string, int) {
		return c.run("hospital", "audit", hex.EncodeToString(s.id), "--config", c.Hospitals[h].Config(), "--json")
	}
	for h := range c.Hospitals {
		for _, s := range saved {
			out, code := audit(h, s)
			var finding hospital.Finding
			if err := json.Unmarshal([]byte(out), &finding); err != nil || code != 0 {
				t.Fatalf("the audit of hospital %d ended with %d: %s", h, code, out)
			}
			size := s.task.sets[h].Len()
			if finding.Tally != s.tally || finding.Records != uint64(size) || s.task == perRecord && finding.Lanes != size {
				t.Errorf("the audit of hospital %d, with %d records, found %+v", h, size, finding)
			}
		}
	}

	changed := *lanes.sets[0]
	changed.Labels = slices.Clone(changed.Labels)
	changed.Labels[0] ^= 1
	ok(t, changed.Save(c.Hospitals[0].Folder+"/lanes.csv"))
	if out, code := audit(0, saved[1]); code == 0 {
		t.Errorf("an audit passed on changed records: %s", out)
	}
}

func TestOnlyMembersAndSeatedHospitalsFetchAModel(t *testing.T) {
	k, other := newTask("sepsis", 5), newTask("stroke", 6)
	c := start(t, setup{tasks: []*task{k, other}})
	s := c.submit(k.linear(1))
	c.scoreOver(5, s)
	hash := wire.Hash(s.file)
	organiser, err := identity.ReadKey(c.OrganiserKey())
	ok(t, err)

	for _, caller := range []struct {
		name           string
		key            *identity.Key
		copies, duties bool
	}{
		{name: "a member", key: c.keyOf(c.Members[0]), copies: true},
		{name: "a seated hospital", key: c.keyOf(c.Hospitals[0]), duties: true},
		{name: "a hospital of another challenge", key: c.keyOf(c.Hospitals[5])},
		{name: "a rival team", key: c.Teams[1].Key},
		{name: "the organiser", key: organiser},
		{name: "an unknown key", key: identity.NewKey()},
		{name: "a caller with no key"},
	} {
		for _, d := range c.doors(caller.key) {
			c.expectModel(caller.name, s, caller.copies, func() (*wire.Blob, error) {
				return d.peer.CopyModel(c.ctx, &wire.ModelRequest{Hash: hash})
			})
			c.expectModel(caller.name, s, caller.duties, func() (*wire.Blob, error) {
				return d.hospital.GetModel(c.ctx, &wire.Number{Tally: s.tally})
			})
			for _, pack := range [][]byte{hash, s.id} {
				if _, err := d.GetEvidence(c.ctx, &wire.EvidenceRequest{TallyId: pack, Hash: hash}); err == nil {
					t.Errorf("%s got the model as evidence", caller.name)
				}
			}
		}
	}
}

// expectModel fetches until it gets the model or a refusal, and fails if that is the wrong one of the two.
func (c *cluster) expectModel(caller string, s submission, allowed bool, fetch func() (*wire.Blob, error)) {
	c.t.Helper()
	c.await(func() error {
		blob, err := fetch()
		if err != nil && link.Refusal(err) == nil {
			return err
		}
		if allowed != (err == nil) || allowed && !bytes.Equal(blob.Data, s.file) {
			c.t.Errorf("%s got %d bytes and the error %v", caller, len(blob.GetData()), err)
		}
		return nil
	})
}

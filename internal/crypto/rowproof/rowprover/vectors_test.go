package rowprover

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
)

// This saves writing vectors by hand. It is off because they are frozen, so give it only to add cases, or for a new version of the protocol. No gain
// was measured, and no journal entry covers it.
var update = flag.Bool("update", false, "rewrite the vectors in testdata")

const vectorPath, halvedPath = "../testdata/vectors.json", "../testdata/vectors-2.json"

// docs/reference/protocol/row-proof.md describes this format.
type vector struct {
	Name        string             `json:"name"`
	Hunts       string             `json:"hunts"`
	Result      string             `json:"result"`
	Key         hexBytes           `json:"key"`
	Context     hexBytes           `json:"context"`
	Bounds      []uint64           `json:"bounds"`
	Constraints []vectorConstraint `json:"constraints,omitempty"`
	Anchors     []vectorAnchor     `json:"anchors,omitempty"`
	Halved      bool               `json:"halved,omitempty"`
	Report      hexBytes           `json:"report"`
	Steps       *vectorSteps       `json:"steps,omitempty"`
}

type vectorConstraint struct {
	Total int64        `json:"total,string"`
	Terms []vectorTerm `json:"terms,omitempty"`
}

type vectorTerm struct {
	Index       int   `json:"index"`
	Anchor      bool  `json:"anchor,omitempty"`
	Coefficient int64 `json:"coefficient,string"`
}

type vectorAnchor struct {
	Ciphertext hexBytes `json:"ciphertext"`
	Bound      uint64   `json:"bound"`
}

// vectorSteps helps the author of another verifier find where it goes astray.
type vectorSteps struct {
	Counts  []uint64 `json:"counts"`
	Rows    int      `json:"rows"`
	Columns int      `json:"columns"`
	Y0      hexBytes `json:"y_0"`
	U1      hexBytes `json:"u_1"`
	W0      hexBytes `json:"w_0"`
}

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

var results = map[string]error{
	"valid": nil, "statement": rowproof.ErrStatement, "length": rowproof.ErrLength, "point": rowproof.ErrPoint, "scalar": rowproof.ErrScalar,
	"commitments": rowproof.ErrCommitments, "randomness": rowproof.ErrRandomness, "counts": rowproof.ErrCounts,
}

func newVector(name, result, hunts string, item rowproof.Item) vector {
	s := item.Statement
	v := vector{Name: name, Hunts: hunts, Result: result, Key: item.Key.Encoded, Context: s.Context, Bounds: s.Bounds, Halved: s.Format == rowproof.Halved, Report: item.Report}
	for _, c := range s.Constraints {
		vc := vectorConstraint{Total: c.Total}
		for _, term := range c.Terms {
			vc.Terms = append(vc.Terms, vectorTerm(term))
		}
		v.Constraints = append(v.Constraints, vc)
	}
	for _, a := range s.Anchors {
		v.Anchors = append(v.Anchors, vectorAnchor{a.Ciphertext[:], a.Bound})
	}
	return v
}

func (v vector) item() (rowproof.Item, error) {
	var pk group.Point
	if err := pk.Decode(v.Key); err != nil {
		return rowproof.Item{}, err
	}
	s := &rowproof.Statement{Context: v.Context, Bounds: v.Bounds, Format: formatOf(v.Halved)}
	for _, vc := range v.Constraints {
		c := rowproof.Constraint{Total: vc.Total}
		for _, term := range vc.Terms {
			c.Terms = append(c.Terms, rowproof.Term(term))
		}
		s.Constraints = append(s.Constraints, c)
	}
	for _, a := range v.Anchors {
		s.Anchors = append(s.Anchors, rowproof.Anchor{Ciphertext: [group.CiphertextSize]byte(a.Ciphertext), Bound: a.Bound})
	}
	key, err := rowproof.NewKey(&pk)
	return rowproof.Item{Key: key, Statement: s, Report: v.Report}, err
}

func readVectors() (all []vector) {
	for _, path := range []string{vectorPath, halvedPath} {
		var file struct{ Vectors []vector }
		all = append(all, must(&file, json.Unmarshal(must(os.ReadFile(path)), &file)).Vectors...)
	}
	return all
}

// Reports on a ledger must pass for ever: if this fails, the protocol has changed.
func TestVectorsAreCurrent(t *testing.T) {
	mustBeCurrent(t, vectorPath, generateVectors())
	mustBeCurrent(t, halvedPath, halvedVectors())
}

func mustBeCurrent(t *testing.T, path string, vectors []vector) {
	lines := [][]byte{}
	for _, v := range vectors {
		lines = append(lines, must(json.Marshal(v)))
	}
	file := []byte(`{"secret_key":"` + hex.EncodeToString(testSecret.Bytes()) + `","vectors":[` + "\n")
	file = append(append(file, bytes.Join(lines, []byte(",\n"))...), "\n]}\n"...)
	if *update {
		if err := os.WriteFile(path, file, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(file, must(os.ReadFile(path))) {
		t.Fatal("the generator no longer gives the stored vectors; to add new ones, run with -update")
	}
}

func TestVectors(t *testing.T) {
	var items []rowproof.Item
	var batched []vector
	for _, v := range readVectors() {
		item, err := v.item()
		if err == nil {
			items, batched = append(items, item), append(batched, v)
			_, err = rowproof.Verify(item.Key, item.Statement, item.Report)
		}
		if want, known := results[v.Result]; !known || !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %s", v.Name, err, v.Result)
		}
	}
	for i, verdict := range rowproof.VerifyBatch(items) {
		v := batched[i]
		if !errors.Is(verdict.Err, results[v.Result]) || (verdict.Err == nil) != (len(verdict.Ciphertexts) > 0) {
			t.Errorf("%s, in one batch with all the others: got %v, want %s", v.Name, verdict.Err, v.Result)
		}
		for j := range verdict.Ciphertexts {
			if v.Steps != nil && !decryptsTo(&verdict.Ciphertexts[j], group.ScalarFromUint64(v.Steps.Counts[j])) {
				t.Errorf("%s: ciphertext %d holds another count", v.Name, j)
			}
		}
	}
}

func formatOf(halved bool) rowproof.Format {
	if halved {
		return rowproof.Halved
	}
	return rowproof.Whole
}

package version

import "slices"

// A Format is a kind of evidence, of which each tally names the version that it has.
// A receipt is judged by that version, whichever rules were in force when it was fetched.
type Format struct {
	what     string
	versions []uint32 // rising; each takes the number of the ledger's rules that brought it in
}

var (
	// Reports are hospitals' ciphertexts and row proofs. In 2, the row proof halves its response.
	// In 3, it also ties totals, errors and losses to the records of their own subgroup.
	// In 4, a model of version 1 has the same proof of inference as any other, and a proof on a large sample sends its answer whole.
	// That proof is signed by its hash, so that a receipt can leave it out.
	// form.FormatOf chooses among them.
	Reports = Format{"reports", []uint32{1, 2, 3, 4}}
	// IntegerModels are the ways from a submitted file to the integer model that is proved.
	// In 1, everyone converts an ONNX file. In 2, the file is the integer model, and the submission has its cuts.
	IntegerModels = Format{"integer models", []uint32{1, 2}}
	// Figures are the formulas that turn published counts into figures and ranks.
	// In 3, intervals hold a figure's whole range under noise and allow for the grid, and bounds allow for noise.
	// In 4, intervals and ranks allow for one hospital that widens the noise, and an error that a grid hides is left out.
	Figures = Format{"figures", []uint32{1, 2, 3, 4}}
)

// Newest returns the last version that this program knows.
func (f Format) Newest() uint32 { return f.versions[len(f.versions)-1] }

// Check returns a [*TooOld] unless this program knows the version that a tally names. Naming none means 1.
func (f Format) Check(named uint32) error {
	if !slices.Contains(f.versions, max(named, 1)) {
		return &TooOld{What: f.what, Found: named, Known: f.Newest()}
	}
	return nil
}

package inferenceprover

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
)

// A receipt should stay under 3 MB. With noise, the rest of one from the rush takes 1 MB.
func TestTheProofsOfALargeForestLeaveAReceiptShort(t *testing.T) {
	p := must(compile.Model(intmodeltest.Forest(rand.New(rand.NewPCG(1, 2)), benchFeatures, 10, 500, 6)))
	m, bytes := must(inference.NewModel(inference.Schema{Features: benchFeatures, Rows: []int{10}}, p, nil)), 0
	for _, records := range panel() {
		bytes += must(m.Size(records, inference.Strides{Front: 250, Rest: 250}, inference.Padded)).Bytes
	}
	if bytes > 1_900_000 {
		t.Errorf("40 proofs for 500 trees take %d bytes", bytes)
	}
}

package sumcheckprover

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/sumcheck"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// ProvePadded spoils the vectors. It fails only if the workers' context ends.
func ProvePadded(workers parallel.Pool, w *tape.Writer, weights []group.Scalar, pairs []Pair, pads []group.Scalar) (*sumcheck.Claims, error) {
	lengths := lists.Map(pairs, func(p Pair) int { return len(p.A) })
	point, lastWeights, err := prove(workers, w, weights, pairs, pads)
	if err != nil {
		return nil, err
	}
	cross, ofLefts, lefts := pads[2*len(point)], pads[2*len(point)+1:], make([]group.Scalar, len(pairs))
	for i, p := range pairs {
		scalars.AddProduct(&cross, scalars.Product(&lastWeights[i], &ofLefts[i]), &p.B[0])
		lefts[i] = p.A[0]
	}
	w.Scalars("cross", &cross)
	c := sumcheck.NewClaims(weights, lengths, point, w.Challenge("s"))
	scalars.AddScaled(lefts, &c.Last, ofLefts)
	w.Vector("left", lefts)
	c.Lefts = lefts
	return c, nil
}

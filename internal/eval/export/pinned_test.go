package export_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	v1 "github.com/tallyboard/tallyboard/internal/eval/export/v1"
	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The file of a job of version 1 follows from what that version's converter refused. Its own converter gave this digest. Never remake it.
func TestDrawnJobsOfVersion1KeepTheirFiles(t *testing.T) {
	if testing.Short() {
		t.Skip("converts thousands of models")
	}
	const pinned = "38 divided, 48 multiplied, 924e77dcdf279e630111183e"
	digest, divided, multiplied := sha256.New(), 0, 0
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 2))
		features, classes := 2+random.IntN(60), []int{2, 2, 3, 10}[random.IntN(4)]
		spec := []*wire.ChallengeSpec{onDefaultScales(features, classes), onTightScales(features, classes)}[random.IntN(2)]
		file := jobfile.File{Model: "softmax", ExactSums: true, Scaling: map[string][2]float32{"x1": {0.004, 0.002}, "*": {14, float32(1 + random.IntN(8))}}}
		switch {
		case seed%2 == 0:
			file.Model, file.Hidden = "network", uint32(1+random.IntN(16))
		case classes == 2 && seed%4 == 1:
			file.Model, spec.Targets[0].Bins, spec.Targets[0].Threshold = "logistic", 32, 0.05
		}
		if seed%3 == 0 {
			spec.Scales[0] = &wire.Scale{Decimals: 1, High: 300, Missing: true}
		}
		plan := must(file.Plan(spec))
		weights, most := make([]int64, plan.Parameters), int64(training.One*training.MaxWeight)>>random.IntN(24)
		for i := range weights {
			weights[i] = random.Int64N(2*most+1) - most
		}
		content, divisor := v1.ONNX(plan, spec, weights)
		fmt.Fprintf(digest, "%x %v\n", content, divisor)
		if divisor > 1 {
			divided++
		} else if divisor < 1 {
			multiplied++
		}
	}
	if got := fmt.Sprintf("%d divided, %d multiplied, %x", divided, multiplied, digest.Sum(nil)[:12]); got != pinned {
		t.Errorf("got %q, want %q", got, pinned)
	}
}

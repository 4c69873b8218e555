package inference_test

import (
	_ "embed"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
	"github.com/tallyboard/tallyboard/internal/eval/sklearntest"
)

//go:embed testdata/twin.py
var twin []byte

// A change of format must go into the specification, and from there into the twin.
func TestAVerifierFromTheSpecificationGivesEveryVectorsResult(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some thirty seconds")
	}
	for _, format := range []string{"2", "4"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			checkTwin(t, format)
		})
	}
}

func checkTwin(t *testing.T, format string) {
	path := "testdata/vectors-" + format + ".json.gz"
	var set struct {
		Proofs []struct{ Name, Result string }
	}
	var got []string
	vectors.Read(t, path, &set)
	sklearntest.Python(t, twin, &got, path, format)
	if len(got) == 0 || len(got) != len(set.Proofs) {
		t.Fatalf("%d results for %d proofs", len(got), len(set.Proofs))
	}
	for i, v := range set.Proofs {
		if got[i] != v.Result {
			t.Errorf("%s: got %s, want %s", v.Name, got[i], v.Result)
		}
	}
}

package v1

import (
	"bytes"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Version 1 wrote these vectors. Never remake them.
func TestEachFileGivesTheIntegerModelThatVersion1Did(t *testing.T) {
	var list []struct {
		Name      string
		Classes   int
		Targets   []*wire.Target
		Scales    [][3]int32
		Missing   bool
		Edges     []float32
		Threshold float32
		File      vectors.Hex
		Integer   vectors.Hex `json:"integer_model"`
	}
	vectors.Read(t, "testdata/vectors.json", &list)
	for _, v := range list {
		spec, given := &wire.ChallengeSpec{Targets: v.Targets, Features: make([]string, len(v.Scales))}, binning.Waived()
		for _, s := range v.Scales {
			spec.Scales = append(spec.Scales, &wire.Scale{Decimals: s[0], Low: s[1], High: s[2], Missing: v.Missing})
		}
		if v.Targets == nil {
			spec.Targets = []*wire.Target{{Classes: make([]string, v.Classes), Threshold: v.Threshold}}
		}
		if v.Edges != nil {
			spec.Targets[0].Bins, given = uint32(len(v.Edges)+1), binning.Between(v.Edges...)
		}
		m := must(OfSubmission(MaxWork, spec, v.File, given))
		if got := m.Integer.Encode(); !bytes.Equal(got, v.Integer) {
			t.Errorf("%s: got %x", v.Name, got)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

package form

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// termsOfVersion1 returns terms that version 1's own check admitted. Between them they stand on its limits. Never remake them.
func termsOfVersion1(t *testing.T) (specs []*wire.ChallengeSpec) {
	var encoded [][]byte
	vectors.Read(t, "testdata/terms-v1.json.gz", &encoded)
	for _, b := range encoded {
		spec := new(wire.ChallengeSpec)
		if err := proto.Unmarshal(b, spec); err != nil {
			t.Fatal(err)
		}
		specs = append(specs, spec)
	}
	return specs
}

func TestTermsThatVersion1AdmittedStillPass(t *testing.T) {
	for i, spec := range termsOfVersion1(t) {
		if err := CheckSpec(spec); err != nil {
			t.Errorf("terms %d: %v", i, err)
		}
	}
}

// Version 1's formulas and converter read tables and bins through today's packages. That version's own code gave this digest.
func TestTablesAndBinsAreWhatTheyWereInVersion1(t *testing.T) {
	const want = "e3cd01fe43d1ff415497a9dd7d0173b3b76433d24ec81271357bacebf28ae928"
	digest := sha256.New()
	for _, spec := range termsOfVersion1(t) {
		tables := target.Tables(spec.Targets)
		all, err := binning.All(tables, binning.Waived())
		if err != nil {
			t.Fatal(err)
		}
		for i, table := range tables {
			fmt.Fprintln(digest, table.Name(), table.Of, int(table.Kind), table.Positive, table.AgainstRest, table.Rows, table.Columns, table.HasBins(), table.HasClasses())
			b := all[i]
			for bin := range b.Len() {
				low, high := b.Range(bin)
				fmt.Fprintln(digest, low, high, b.Risks[bin], b.Threshold, b.Negative, b.Clinical, b.Unfitted, binning.Log(max(float64(high), 1e-9)))
				if len(table.Grid) > 0 {
					row, isInside := target.Nearest(table.Grid, high)
					fmt.Fprintln(digest, row, isInside)
				}
			}
		}
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)); got != want {
		t.Errorf("the digest is %s, so a stored score could now get other figures", got)
	}
}

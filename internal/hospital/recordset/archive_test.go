package recordset

import (
	"archive/zip"
	"bytes"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F316.
func TestAZippedSetWithTwoTablesIsReadOnlyAsItWasEnrolled(t *testing.T) {
	zipped := func(tables ...string) string {
		var file bytes.Buffer
		archive := zip.NewWriter(&file)
		for _, table := range tables {
			lt.Must(lt.Must(archive.Create("labels.csv")).Write([]byte(table)))
		}
		lt.Must(0, archive.Close())
		return ht.WriteFile(t, "records.zip", file.String())
	}
	const older, newer = "x,y,note\n1,well,\n2,ill,\n", "x,y,note\n1,ill,\n2,well,\n"
	spec, panel, loader := ht.Spec("notes"), form.TestPanel("notes"), testLoader(ht.Key)
	spec.Inputs = []*wire.Input{{Name: "note", Shape: []uint32{2}, Missing: true}}
	commitment := func(table string) []byte {
		return lt.Must(loader.Load(t.Context(), zipped(table), panel, spec)).Commitment
	}
	for _, other := range [][]byte{nil, commitment(newer)} {
		_, err := loader.LoadEnrolled(t.Context(), zipped(older, newer), panel, spec, other)
		ht.WantError(t, err, "the same name")
	}
	_, err := loader.LoadEnrolled(t.Context(), zipped(older, newer), panel, spec, commitment(older))
	ht.WantError(t, err, "")
}

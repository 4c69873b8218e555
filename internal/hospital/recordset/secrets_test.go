package recordset

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// K13.
func TestAKeyWithoutTheRecordsGivesNeitherNoiseNorEnrolledCounts(t *testing.T) {
	load := func(rows string) *Set {
		return lt.Must(testLoader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", rows), form.TestPanel("first"), ht.Spec("first")))
	}
	set, restored, guessed := load("x,y\n1,well\n2,ill\n"), load("y,x\nwell,1.0\nill,2.0\n"), load("x,y\n1,well\n3,ill\n")
	key := tallytest.New(4, 3).Key
	for version := range uint32(4) {
		tally, isOld := &wire.Tally{ReportFormat: version}, version < 3
		own := set.NoiseKey(tally).Public()
		if !own.Equal(restored.NoiseKey(tally).Public()) {
			t.Errorf("in version %d, a restored hospital draws other noise", version)
		}
		if own.Equal(ht.Key.Public()) != isOld || own.Equal(guessed.NoiseKey(tally).Public()) != isOld {
			t.Errorf("in version %d, the key alone gives the noise: %t", version, !isOld)
		}
	}
	ciphertexts, openings := tallyprover.EncryptApart(key, set.statement.Context, set.classCounts, ht.Key.Derive("anchor seed", ht.Consortium, []byte(set.panel)))
	if bytes.HasPrefix(lt.Must(set.Enrolment(key, 0)).ClassCounts, ciphertexts) {
		t.Error("the key alone confirms a guess at the enrolled counts")
	}
	if !reflect.DeepEqual(set.openAnchors(&form.Form{Key: key, Enrolment: &wire.Enrolment{Anchors: ciphertexts}}), openings) {
		t.Error("counts that were enrolled with the key alone cannot be opened")
	}
}

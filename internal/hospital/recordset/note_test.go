package recordset

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestANoteShowsNothingAndOpensOnlyWithTheKeyTheRecordsAndTheTally(t *testing.T) {
	key := identity.NewKey()
	setOf := func(withRecords *identity.Key) *Set {
		spec := &wire.ChallengeSpec{Noise: &wire.Noise{Withdrawals: form.MaxWithdrawals}}
		return &Set{Spec: spec, Records: &records.Set{Schema: records.Schema{Features: []string{"x"}}, Features: make([]float32, 100*form.MaxWithdrawals), Labels: make([]int, 100*form.MaxWithdrawals)}, secrets: secrets{keyAlone: key, withRecords: withRecords}}
	}
	set, asked := setOf(key.WithRecords([32]byte{1})), &form.Form{Tally: &wire.Tally{Id: []byte{1}}}
	most := make([]int, form.MaxWithdrawals)
	for i := range most {
		most[i] = 99 * i
	}
	for _, withdrawn := range [][]int{nil, {0}, {7, 9999}, most} {
		note := Note{Seed: [32]byte{31: 1}, Withdrawn: withdrawn}
		sealed := set.SealNote(asked, note)
		if len(sealed) != form.MaxNoteBytes || bytes.Contains(set.SealNote(asked, note), sealed[20:28]) {
			t.Errorf("a note on %d patients has %d bytes, or is like another", len(withdrawn), len(sealed))
		}
		if opened, err := set.OpenNote(asked, sealed); err != nil || !reflect.DeepEqual(opened, note) {
			t.Errorf("%v comes back as %v, with the error %v", note, opened, err)
		}
		_, noRecords := setOf(key).OpenNote(asked, sealed)
		_, otherTally := set.OpenNote(&form.Form{Tally: &wire.Tally{Id: []byte{2}}}, sealed)
		if noRecords == nil || otherTally == nil {
			t.Error("the key alone opens it, or it passes for another tally's")
		}
	}
}

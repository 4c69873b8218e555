package enrolment

import (
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// F325. Each file has patient p, in a column that its commitment does not cover.
func TestAColumnOfIDsThatWasPassedOverStillShowsItsPatients(t *testing.T) {
	listed := func(challenge, file, idColumn string) *standing {
		st := &standing{Listing: settings.Listing{Challenge: challenge, Panel: form.TestPanel(challenge), Path: ht.WriteFile(t, "records.csv", file)}, open: true}
		st.Limits.IDColumn, st.Limits.OneRowPerPatient = idColumn, true
		st.set = lt.Must(recordsettest.Loader(ht.Key).ForEnrolling().WithIDColumn(idColumn).Load(t.Context(), st.Path, st.Panel, ht.Spec(challenge)))
		st.enrolment = st.set.AsEnrolled()
		return st
	}
	same, others := listed("stroke", "patient_id,x,y\np,8,ill\nr,9,well\n", "patient_id"), listed("stroke", "patient_id,x,y\ns,8,ill\nr,9,well\n", "patient_id")
	for name, file := range map[string]string{
		"beside row numbers":   "id,patient_id,x,y\n1,p,1,ill\n2,q,2,well\n",
		"alone":                "patient_id,x,y\np,1,ill\nq,2,well\n",
		"behind another":       "id,mrn,patient_id,x,y\n1,m,p,1,ill\n2,n,q,2,well\n",
		"with several visits":  "id,patient_id,x,y\n1,p,1,ill\n2,p,2,well\n",
		"with a cell left out": "patient_id,x,y\np,1,ill\n,2,well\n",
	} {
		t.Run(name, func(t *testing.T) {
			old := listed("sepsis", file, "")
			ht.WantError(t, same.avoidsLikeIDs([]*standing{old}), "shares records")
			ht.WantError(t, old.avoidsLikeIDs([]*standing{same}), "shares records")
			ht.WantError(t, others.avoidsLikeIDs([]*standing{old}), "")

			_, err := old.holding().leaveOut([]string{"p"}, nil)
			ht.WantError(t, err, `"patient_id"`)
			old.Retired = true
			_, err = planWithdrawals([]holding{old.holding()}, []string{"p"}, nil)
			ht.WantError(t, err, "")
			_, err = planWithdrawals([]holding{old.holding()}, []string{"s"}, nil)
			ht.WantError(t, err, "no listed set has")
		})
	}
}

package hospital

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// enrolled returns the form that the ledger would give for a tally, once it had checked set's enrolment.
func enrolled(set *recordSet) *ledger.Form {
	key := tallytest.New(4, 3).Key
	enrol := must(set.enrolment(key, 0))
	e := &wire.Enrolment{Key: testKey.Public(), Commitment: enrol.Commitment, Records: enrol.Records}
	for _, anchor := range must(key.CheckEnrolment(must(ledger.EnrolmentStatement(testConsortium, enrol.Panel, set.spec, e)), enrol.ClassCounts)) {
		e.Anchors = append(e.Anchors, anchor.Ciphertext[:]...)
	}
	t := &wire.Tally{Number: 1, Id: wire.Hash(nil), Panel: enrol.Panel}
	t.Submission = &wire.Signed{Payload: wire.Encode(&wire.Submission{Bins: new(wire.Bins)})}
	return &ledger.Form{Consortium: testConsortium, Tally: t, Spec: set.spec, Enrolment: e, Key: key}
}

// reportOf returns a report that members would accept, whether or not it is true.
func reportOf(t *testing.T, set *recordSet, form *ledger.Form, counts []uint64) ([]byte, *auditRecord) {
	t.Helper()
	blob, kept, err := set.report(form, testKey, counts)
	wantError(t, err, "")
	report, author, err := identity.Parse[wire.Report](testConsortium, blob)
	wantError(t, err, "")
	_, errs := form.Key.CheckReports([]tally.SentReport{must(form.Sent(report, author))})
	wantError(t, errs[0], "")
	return blob, &kept
}

func TestAuditPassesOnlyATrueReport(t *testing.T) {
	// The model's risk is the feature's square root, so it fails on the last record.
	set := setOf(t, "first", "0.01,well", "0.81,well", "0.81,ill", "-1,well")
	b := onnx.NewBuilder()
	b.Output(b.Op("Sqrt", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	form := enrolled(set)
	cfg := &Config{Challenges: []Challenge{{Name: "first", Records: writeFile(t, "records.csv", "x,y\n0.01,well\n0.81,well\n0.81,ill\n-1,well\n")}}}
	s := &site{key: testKey, trust: &identity.Trust{ID: testConsortium}}
	r := &recounter{site: s, cfg: cfg, pool: must(newPool(cfg)), sets: map[string]*recordSet{}}
	defer r.pool.Close()
	counts := must(r.recount(t.Context(), form, b.Model().Bytes()))
	matrix, histogram, lanes := []uint64{1, 2, 0, 1}, []uint64{1, 2, 0, 1}, []uint64{2, 0}
	if want := slices.Concat(matrix, histogram, lanes); !slices.Equal(counts, want) {
		t.Fatalf("counted %v, want %v", counts, want)
	}

	blob, kept := reportOf(t, set, form, counts)
	wantError(t, checkReport(form, blob, kept, counts), "")
	if again, _ := reportOf(t, set, form, counts); bytes.Equal(again[:400], blob[:400]) {
		t.Error("a second report has the first one's ciphertexts")
	}

	for want, lie := range map[string][]uint64{
		"5 of its 10 counts differ": {2, 1, 0, 1, 2, 1, 0, 1, 2, 1},
		"2 of its 10 counts differ": slices.Concat(matrix, histogram, []uint64{1, 1}), // only the lanes
	} {
		blob, kept := reportOf(t, set, form, lie)
		wantError(t, checkReport(form, blob, kept, counts), want)
		kept.Counts = counts
		if err := checkReport(form, blob, kept, counts); !errors.Is(err, ErrNotTrue) {
			t.Errorf("with the true counts written into its audit record, a false report gave %v", err)
		}
	}

	cfg.Challenges[0].Records = writeFile(t, "records.csv", "x,y\n0.01,well\n0.01,well\n0.81,ill\n-1,well\n")
	clear(r.sets) // as at the next audit
	_, err := r.recount(t.Context(), form, b.Model().Bytes())
	wantError(t, err, "not the set that was enrolled")
}

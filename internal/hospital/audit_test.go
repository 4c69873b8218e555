package hospital

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/hospital/auditlog"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// enrolled returns the form that the ledger would give for a tally, once it had checked set's enrolment.
func enrolled(set *recordset.Set) *form.Form {
	key := tallytest.New(4, 3).Key
	enrol := lt.Must(set.Enrolment(key, 0, 2))
	e := &wire.Enrolment{Key: ht.Key.Public(), Commitment: enrol.Commitment, Records: enrol.Records}
	for _, anchor := range lt.Must(key.CheckEnrolment(lt.Must(form.EnrolmentStatement(ht.Consortium, enrol.Panel, set.Spec, e)), enrol.ClassCounts)) {
		e.Anchors = append(e.Anchors, anchor.Ciphertext[:]...)
	}
	t := &wire.Tally{Number: 1, Id: wire.Hash(nil), Panel: enrol.Panel}
	t.Submission = &wire.Signed{Payload: wire.Encode(&wire.Submission{Bins: new(wire.Bins)})}
	return &form.Form{Consortium: ht.Consortium, Tally: t, Spec: set.Spec, Enrolment: e, Key: key}
}

// reportOf returns a report that members would accept, whether or not it is true.
func reportOf(t *testing.T, set *recordset.Set, form *form.Form, counts []uint64) ([]byte, *auditlog.Record) {
	t.Helper()
	var seed [auditlog.SeedSize]byte
	rand.Read(seed[:])
	encrypted, err := set.Encrypt(form, counts, seed)
	ht.WantError(t, err, "")
	blob := form.Blob(ht.Key, encrypted, nil, nil)
	report, author, err := identity.Parse[wire.Report](ht.Consortium, blob)
	ht.WantError(t, err, "")
	_, errs := form.Key.CheckReports([]tally.SentReport{lt.Must(form.Sent(report, author))})
	ht.WantError(t, errs[0], "")
	return blob, &auditlog.Record{Seed: seed[:], Counts: counts}
}

func TestAuditPassesOnlyATrueReport(t *testing.T) {
	// The model's risk is the feature's square root, so it fails on the last record.
	set := recordsettest.Of(t, "first", "0.01,well", "0.81,well", "0.81,ill", "-1,well")
	b := onnx.NewBuilder()
	b.Output(b.Op("Sqrt", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	form := enrolled(set)
	cfg := &settings.Config{Challenges: []settings.Challenge{{Name: "first", Records: ht.WriteFile(t, "records.csv", "x,y\n0.01,well\n0.81,well\n0.81,ill\n-1,well\n")}}}
	r := &recounter{loader: recordsettest.Loader(ht.Key), cfg: cfg, pool: lt.Must(worker.NewPool(cfg)), sets: map[string]*recordset.Set{}}
	defer r.pool.Close()
	_, refused := r.load(t.Context(), form)
	ht.WantError(t, refused, "allow_unproved_models")
	cfg.AllowUnprovedModels = true
	counts := lt.Must(r.recount(t.Context(), lt.Must(r.load(t.Context(), form)), form, b.Model().Bytes())).Counts
	matrix, histogram, lanes := []uint64{1, 2, 0, 1}, []uint64{1, 2, 0, 1}, []uint64{2, 0}
	if want := slices.Concat(matrix, histogram, lanes); !slices.Equal(counts, want) {
		t.Fatalf("counted %v, want %v", counts, want)
	}

	blob, kept := reportOf(t, set, form, counts)
	ht.WantError(t, checkReport(form, blob, kept, counts), "")

	for want, lie := range map[string][]uint64{
		"5 of its 10 counts differ": {2, 1, 0, 1, 2, 1, 0, 1, 2, 1},
		"2 of its 10 counts differ": slices.Concat(matrix, histogram, []uint64{1, 1}), // only the lanes
	} {
		blob, kept := reportOf(t, set, form, lie)
		ht.WantError(t, checkReport(form, blob, kept, counts), want)
		kept.Counts = counts
		if err := checkReport(form, blob, kept, counts); !errors.Is(err, ErrNotTrue) {
			t.Errorf("with the true counts written into its audit record, a false report gave %v", err)
		}
	}

	cfg.Challenges[0].Records = ht.WriteFile(t, "records.csv", "x,y\n0.01,well\n0.01,well\n0.81,ill\n-1,well\n")
	clear(r.sets) // as at the next audit
	_, err := r.load(t.Context(), form)
	ht.WantError(t, err, "not the set that was enrolled")
}

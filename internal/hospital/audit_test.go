package hospital

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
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
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// enrolled returns the form that the ledger would give for a tally, once it had checked set's enrolment.
func enrolled(set *recordset.Set) *form.Form {
	key := tallytest.New(4, 3).Key
	enrol := lt.Must(set.Enrolment(key, 0))
	e := &wire.Enrolment{Key: ht.Key.Public(), Commitment: enrol.Commitment, Records: enrol.Records}
	for _, anchor := range lt.Must(key.CheckEnrolment(lt.Must(form.EnrolmentStatement(ht.Consortium, enrol.Panel, set.Spec, e)), enrol.ClassCounts)) {
		e.Anchors = append(e.Anchors, anchor.Ciphertext[:]...)
	}
	t := &wire.Tally{Number: 1, Id: wire.Hash(nil), Panel: enrol.Panel}
	t.Submission = &wire.Signed{Payload: wire.Encode(&wire.Submission{Bins: new(wire.Bins)})}
	return &form.Form{Consortium: ht.Consortium, Tally: t, Spec: set.Spec, Enrolment: e, Key: key}
}

// reportOf returns a report that members would accept, whether or not it is true.
func reportOf(t *testing.T, set *recordset.Set, form *form.Form, counts []uint64) (encrypted []byte, seed [32]byte) {
	t.Helper()
	rand.Read(seed[:])
	encrypted = lt.Must(set.Encrypt(form, counts, seed))
	_, errs := form.Key.CheckReports([]tally.SentReport{lt.Must(form.Sent(&wire.Report{Tally: 1, TallyId: form.Tally.Id, Proved: encrypted}, ht.Key.Public()))})
	ht.WantError(t, errs[0], "")
	return encrypted, seed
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

	audit := func(blob []byte) error {
		sent, kept, err := r.open(set, form, blob)
		if err != nil {
			return err
		}
		return checkReport(form, sent, kept, counts)
	}
	onlyLanes := slices.Concat(matrix, histogram, []uint64{1, 1})
	for i, reported := range [][]uint64{counts, {2, 1, 0, 1, 2, 1, 0, 1, 2, 1}, onlyLanes} {
		encrypted, seed := reportOf(t, set, form, reported)
		noted, old := form.Blob(ht.Key, encrypted, nil, nil, set.SealNote(form, recordset.Note{Seed: seed})), form.Blob(ht.Key, encrypted, nil, nil, nil)
		cfg.Data = t.TempDir()
		ht.WantError(t, audit(old), "restore the file named audit.log")
		line := fmt.Sprintf("\n%x {\"tally\":1,\"seed\":%q,\"counts\":[1]}", wire.Hash(old), base64.StdEncoding.EncodeToString(seed[:]))
		lt.Must(0, os.WriteFile(auditlog.Path(cfg.Data), []byte(line), 0o600))
		for _, blob := range [][]byte{noted, old} {
			if err := audit(blob); (err == nil) != (i == 0) || errors.Is(err, ErrNotTrue) == (i == 0) {
				t.Errorf("the report of %v gives %v", reported, err)
			}
		}
		ht.WantError(t, audit(form.Blob(ht.Key, encrypted, nil, nil, []byte("of another's"))), "was not sealed with this key")
		ht.WantError(t, audit(form.Blob(ht.Key, encrypted, nil, nil, make([]byte, 461))), "note has at most 460 bytes") // as members say too
	}

	cfg.Challenges[0].Records = ht.WriteFile(t, "records.csv", "x,y\n0.01,well\n0.01,well\n0.81,ill\n-1,well\n")
	clear(r.sets) // as at the next audit
	_, err := r.load(t.Context(), form)
	ht.WantError(t, err, "not the set that was enrolled")
}

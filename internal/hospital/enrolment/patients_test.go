package enrolment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// V1. Patient 4 has three visits, and the column "id" only numbers the visits.
func TestVisitsBesidePatientsAreRefusedInEveryFormat(t *testing.T) {
	type visit struct {
		ID      int64   `parquet:"id"`
		Patient int64   `parquet:"patient_id"`
		X       float64 `parquet:"x"`
		Y       string  `parquet:"y"`
	}
	asParquet := filepath.Join(t.TempDir(), "records.parquet")
	lt.Must(0, parquet.WriteFile(asParquet, []visit{{1, 4, 1, "ill"}, {2, 4, 2, "ill"}, {3, 4, 3, "ill"}, {4, 9, 4, "well"}}))
	for _, path := range []string{asParquet, ht.WriteFile(t, "records.csv", "id,patient_id,x,y\n1,4,1,ill\n2,4,2,ill\n3,4,3,ill\n4,9,4,well\n")} {
		st := &standing{Listing: settings.Listing{Challenge: "sepsis", Panel: form.TestPanel("sepsis"), Path: path}}
		st.set = lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), path, st.Panel, ht.Spec("sepsis")))
		ht.WantError(t, st.checkProtection(), `id_column = "patient_id"`)
		_, err := st.holding().leaveOut([]string{"4"}, nil) // if it has been enrolled all the same
		ht.WantError(t, err, `may be in "patient_id"`)
	}
}

// N1, N2, J8. Patient 2 withdraws. The command and the node must agree.
func TestAWithdrawalTakesOutJustThatPatientOrStopsTheSet(t *testing.T) {
	const (
		plain, anonymous = "id,x,y\n2,1,ill\n1,2,well\n", "x,y\n1,ill\n2,well\n"
		numbered         = "id,pseudonym,x,y\n1,2,1,ill\n2,1,2,well\n"
		named, stated    = "id_column = 'pseudonym'", "one_row_per_patient = true"
		stops            = "cannot tell"
	)
	for name, c := range map[string]struct {
		file, enrolledAs, enrolledUnder, line, twin string
		want                                        []int
		refusal                                     string
	}{
		"plain ids":                   {file: plain, want: []int{0}},
		"a column that was named":     {file: numbered, enrolledUnder: "pseudonym", line: named, want: []int{0}},
		"a column that is named late": {file: numbered, line: named, refusal: stops},
		"and that the file lacks":     {file: plain, line: named, refusal: stops},
		"and that lacks the patient":  {file: "id,pseudonym,x,y\n7,8,1,ill\n", line: named},
		"the same column, named late": {file: numbered, line: "id_column = 'ID'", want: []int{1}},
		"rows beside patients":        {file: "id,patient_id,x,y\n1,2,1,ill\n2,1,2,well\n", line: stated, refusal: stops},
		"ids that were passed over":   {file: "ID,x,y\n2,1,ill\n1,2,well\n", enrolledAs: anonymous, line: stated, refusal: stops},
		"and are other patients'":     {file: "ID,x,y\n7,1,ill\n8,2,well\n", enrolledAs: anonymous},
		"no ids":                      {file: anonymous, refusal: stops},
		"no ids, and other patients":  {file: anonymous, line: stated},
		"no ids, and the same":        {file: anonymous, line: stated, twin: plain, refusal: stops},
		"the same, without this one":  {file: anonymous, line: stated, twin: "id,x,y\n7,1,ill\n8,2,well\n"},
		"exact sums":                  {file: plain, line: "training.allow_exact_sums = true", refusal: "allow_exact_sums"},
	} {
		for _, use := range []string{"test", "final", "training"} {
			if (c.twin != "" && use == "training") || (name == "exact sums" && use != "training") {
				continue
			}
			t.Run(name+" in "+use, func(t *testing.T) {
				text, sets := northTop, map[string]*recordset.Set{}
				list := func(challenge, file, enrolledAs, enrolledUnder, line string) {
					spec, panel, path := ht.Spec(challenge), challenge+"/"+use, ht.WriteFile(t, "records.csv", file)
					spec.SameRecordsAs = "first"
					text += fmt.Sprintf("[[challenge]]\nname = '%s'\n%srecords = '%s'\n%s\n", challenge, map[string]string{"final": "final_", "training": "training."}[use], path, line)
					loader, joined := recordsettest.Loader(ht.Key), lt.Must(settings.ReadConfig(ht.WriteFile(t, "hospital.toml", text))).Joined()
					enrolled := lt.Must(loader.WithIDColumn(enrolledUnder).Load(t.Context(), ht.WriteFile(t, "records.csv", cmp.Or(enrolledAs, file)), panel, spec))
					sets[panel] = lt.Must(loader.WithIDColumn(joined[len(joined)-1].IDColumn).LoadEnrolled(t.Context(), path, panel, spec, enrolled.Commitment))
					spec.Noise = &wire.Noise{Withdrawals: 10}
				}
				list("sepsis", c.file, c.enrolledAs, c.enrolledUnder, c.line)
				if c.twin != "" {
					list("stroke", c.twin, "", "", "")
				}
				cfg := lt.Must(settings.ReadConfig(ht.WriteFile(t, "hospital.toml", text)))
				k := keeperOf(t, cfg)
				surveyAlone(t, k, sets)
				_, err := planWithdrawals(k.holdings, []string{"02"}, []string{"02"})
				ht.WantError(t, err, c.refusal)

				ht.WantError(t, cfg.WriteWithdrawn([]string{"02"}), "")
				k.ConfirmConsent()
				seats, _ := k.Seats.Get()
				if seat := seats.Ready("sepsis/" + use); (seat == nil) != (c.refusal != "") || (seat != nil && !slices.Equal(seat.Withdrawn, c.want)) {
					t.Errorf("the node has the seat %+v", seat)
				}
			})
		}
	}
}

func TestAnotherSpellingOfAnIDIsNotPassedOver(t *testing.T) {
	h := holding{Listing: settings.Listing{Path: ht.WriteFile(t, "records.csv", patients("AB ", 0))}}
	h.set = lt.Must(recordsettest.Loader(ht.Key).ForEnrolling().Load(t.Context(), h.Path, form.TrainingPanel("sepsis"), ht.Spec("sepsis")))
	_, err := planWithdrawals([]holding{h}, []string{"ab7"}, nil)
	ht.WantError(t, err, "withdraw that spelling too")
	_, err = planWithdrawals([]holding{h}, []string{"AB 7"}, []string{"ab7"})
	ht.WantError(t, err, "")
}

// offline returns the settings of a hospital whose members are all down. Its node has served sepsis, which lets one patient withdraw.
func offline(t *testing.T, more string) *settings.Config {
	path := ht.WriteFile(t, "hospital.toml", northTop+"[[challenge]]\nname = 'sepsis'\ntraining.records = '"+ht.WriteFile(t, "records.csv", "id,x,y\na,1,ill\nb,2,well\n")+"'\n"+more)
	cfg, c := lt.Must(settings.ReadConfig(path)), lt.Found(4, 3)
	cfg.Routes.Proxy, cfg.Patience = closedProxy(t), 50*time.Millisecond
	ht.WantError(t, errors.Join(identityfile.WriteKey(ht.Key, cfg.Key), identityfile.WriteTrust(c.Trust, cfg.Trust), os.Mkdir(cfg.Data, 0o700)), "")
	spec, own := c.Spec("sepsis"), ht.Spec("sepsis")
	spec.Features, spec.Targets[0].Label, spec.Targets[0].Classes = own.Features, "y", own.Targets[0].Classes
	served := *cfg
	served.Challenges = nil
	r := lt.Must(openRegistrar(&served, nil))
	defer r.site.Close()
	set := lt.Must(r.loader.Load(t.Context(), cfg.Challenges[0].Training.Records, form.TrainingPanel("sepsis"), spec))
	ht.WantError(t, r.memory.NoteServed(form.TrainingPanel("sepsis"), set.Commitment, spec), "")
	ht.WantError(t, os.WriteFile(filepath.Join(cfg.Data, "seen"), fmt.Appendln(nil, link.Seen{History: []byte{0}}), 0o600), "")
	return cfg
}

func closedProxy(t *testing.T) string {
	proxy := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(proxy.Close)
	return proxy.URL
}

// K21.
func TestAPatientWithdrawsWhileTheLedgerIsStopped(t *testing.T) {
	cfg := offline(t, "[[challenge]]\nname = 'unserved'\nrecords = '"+ht.WriteFile(t, "records.csv", "id,z\nc,1\n")+"'\n[[challenge]]\nname = 'unwritten'\nrecords = 'none.csv'\n")
	for _, c := range [][2]string{{"nobody", "no listed set has"}, {"a", "not yet saved"}, {"b", "its terms and its size allow 1"}, {"c", "not yet saved"}} {
		_, err := Withdraw(t.Context(), cfg, c[:1])
		ht.WantError(t, err, c[1])
	}
	if ids := lt.Must(cfg.ReadWithdrawn()); !slices.Equal(ids, []string{"a", "c"}) {
		t.Errorf("the list has %q", ids)
	}
}

// A set whose terms were not at hand can turn out to allow fewer than have withdrawn.
func TestARepeatNeverSaysThatNobodyWasWithdrawn(t *testing.T) {
	cfg := offline(t, "")
	lt.Must(0, cfg.WriteWithdrawn([]string{"a", "b"}))
	_, err := Withdraw(t.Context(), cfg, []string{"b"})
	ht.WantError(t, err, "the patients are withdrawn, but that is not yet saved")
}

// The members would see when it ran.
func TestAWithdrawalAsksNoMember(t *testing.T) {
	for _, unserved := range []string{"id,z\nc,1\n", "id,z\na,1\n", "id,z\nA,1\n", "z\n1\n"} {
		cfg := offline(t, "[[challenge]]\nname = 'unserved'\nrecords = '"+ht.WriteFile(t, "records.csv", unserved)+"'\n")
		var asked atomic.Bool
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked.Store(true)
			http.NotFound(w, r)
		}))
		cfg.Routes.Proxy, cfg.Patience = proxy.URL, time.Second
		_, err := Withdraw(t.Context(), cfg, []string{"a"})
		proxy.Close()
		ht.WantError(t, err, "not yet saved")
		if asked.Load() {
			t.Errorf("beside %q, it asks", unserved)
		}
	}
}

// F140.
func TestAWithdrawalSucceedsOnlyOnceTheLedgersMemoHasItsPatients(t *testing.T) {
	for inMemo, refusal := range map[string]string{"": "has not got a memo", "x": "has not got a memo", "x a": "", "a x y": "", "x a lost": "its list lacks some of them"} {
		cfg := offline(t, "")
		node, s := lt.Must(durable.Lock(cfg.Data)), lt.Must(site.Open(cfg))
		lt.Must(0, cfg.WriteWithdrawn([]string{"x", "a", "y"}))
		showMemo(cfg.Data, memo{}.with(marksOf(s, strings.Fields(inMemo))).seal(s))
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		ht.WantError(t, awaitSaved(ended, s, cfg, []string{"a"}), refusal)
		node.Close()
		_, err := Withdraw(t.Context(), cfg, []string{"a"})
		ht.WantError(t, err, strings.Replace(refusal, "has not got a memo", "the node is not running", 1))
		s.Close()
	}
}

// N4.
func TestACommandKeepsReportFalseWithoutTheLedger(t *testing.T) {
	cfg := offline(t, "report = false\n")
	_, err := Enrol(t.Context(), cfg, nil, nil)
	ht.WantError(t, err, "nothing was posted")
	cfg.Challenges[0].Report = nil
	r := lt.Must(openRegistrar(cfg, nil))
	defer r.site.Close()
	if !r.memory.IsRetired("sepsis") {
		t.Error("without the line, the hospital reports again")
	}
}

// N7.
func TestAWithdrawalPartsNoFileFromItsOtherNames(t *testing.T) {
	for want, link := range map[string]func(string, string) error{"not yet saved": os.Symlink, "add the line": os.Link} {
		cfg, managed := offline(t, ""), t.TempDir()
		file, list := filepath.Join(managed, "hospital.toml"), ht.WriteFile(t, "list.txt", "")
		ht.WantError(t, errors.Join(os.Rename(cfg.Path, file), link(file, cfg.Path), os.Symlink(list, filepath.Join(filepath.Dir(cfg.Path), "north.withdrawn.txt"))), "")
		_, err := Withdraw(t.Context(), cfg, []string{"a"})
		ht.WantError(t, err, want)
		if !os.SameFile(lt.Must(os.Stat(file)), lt.Must(os.Stat(cfg.Path))) || string(lt.Must(os.ReadFile(list))) != "a\n" {
			t.Error("a link was replaced")
		}
	}
}

// N4. No work comes, and no member answers.
func TestAnIdleNodeKeepsReportFalse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := ht.WriteFile(t, "hospital.toml", northTop+sepsisTable)
		k := keeperOf(t, lt.Must(settings.ReadConfig(path)))
		go k.AnswerRecalls(t.Context(), nil)
		for _, line := range []string{"report = false", ""} {
			ht.WantError(t, os.WriteFile(path, []byte(northTop+sepsisTable+line), 0o600), "")
			time.Sleep(commandsEvery)
			synctest.Wait()
		}
		if !k.registrar.memory.IsRetired("sepsis") {
			t.Error("without the line, the hospital reports again")
		}
	})
}

// K2.
func TestARunningNodeForgetsNoWithdrawalWhenItsListsAreRestored(t *testing.T) {
	cfg := lt.Must(settings.ReadConfig(ht.WriteFile(t, "hospital.toml", northTop+sepsisTable)))
	k := keeperOf(t, cfg)
	for _, list := range [][]string{{"a", "b"}, {"a"}, {"a", "c"}} {
		ht.WantError(t, cfg.WriteWithdrawn(list), "")
		k.ConfirmConsent()
	}
	if !slices.Equal(k.withdrawn, []string{"a", "b", "c"}) {
		t.Errorf("it leaves out %q", k.withdrawn)
	}
}

func TestANodePassesOverNoOtherSpellingOnItsList(t *testing.T) {
	h := holding{Listing: settings.Listing{Path: ht.WriteFile(t, "records.csv", patients("AB ", 0))}}
	h.set = lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), h.Path, form.TrainingPanel("sepsis"), ht.Spec("sepsis")))
	for _, c := range []struct {
		listed         []string
		allowed, stops bool
		recordsLeftOut int
	}{
		{listed: []string{"ab7"}, stops: true},
		{listed: []string{"AB 7"}, recordsLeftOut: 1},
		{listed: []string{"ab7", "AB 7"}, recordsLeftOut: 1},
		{listed: []string{"ab7"}, allowed: true},
		{listed: []string{"cd7"}},
	} {
		h.Limits.AllowLookAlikeRecords = c.allowed
		if places, err := h.leaveOut(c.listed, []holding{h}); (err != nil) != c.stops || len(places) != c.recordsLeftOut {
			t.Errorf("%+v: it leaves out %v, and says %v", c, places, err)
		}
	}
}

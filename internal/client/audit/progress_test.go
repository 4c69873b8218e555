package audit_test

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func auditedOnce(t *testing.T) member {
	c := ledgertest.New(4)
	c.Launch(c.Spec("sepsis"), []uint64{10, 20, 30, 40, 50}, "ada")
	c.Score("ada", "sepsis", "first")
	m := member{c: c, receipts: c, falsePages: new(atomic.Int32), progress: t.TempDir()}
	if report := m.audit(t, time.Minute); !report.Passed || report.ResumedAt != 0 {
		t.Fatalf("the first audit gave %+v", report)
	}
	return m
}

func TestAnAuditGoesOnFromWhereItWasStopped(t *testing.T) {
	m := auditedOnce(t)
	m.c.Score("ada", "sepsis", "later")
	accuseHospital(m.c, func(n uint64) []byte { return m.c.FalseReport(n, 0) })
	ctx, stop := context.WithCancel(t.Context())
	if report, err := m.auditThrough(ctx, time.Minute, func(call string) bool {
		if call == "GetReceipt" {
			stop()
		}
		return call != "GetReceipt"
	}); err == nil {
		t.Fatalf("an audit that was stopped gave %+v", report)
	}
	// A crash leaves a part of a digest.
	log := ledgertest.Must(os.OpenFile(filepath.Join(m.progress, "checked"), os.O_APPEND|os.O_WRONLY, 0))
	ledgertest.Must(log.WriteString("torn"))
	log.Close()

	for _, earlier := range []int64{1, 3} {
		resumed := ledgertest.Must(m.auditThrough(t.Context(), time.Minute, func(call string) bool {
			if call == "GetBlocks" || (earlier == 3 && call != "Read") {
				t.Errorf("it calls %s again", call)
			}
			return true
		}))
		afresh := m
		afresh.progress = ""
		if want := afresh.audit(t, time.Minute); !resumed.Passed || resumed.CheckedEarlier != earlier || !reflect.DeepEqual(resumed.Checks[1:], want.Checks[1:]) {
			t.Errorf("it gave %+v, and one from the start %+v", resumed, want)
		}
	}
}

func TestAResumedAuditRepeatsAFinding(t *testing.T) {
	m := auditedOnce(t)
	accuseHospital(m.c, func(n uint64) []byte { return m.c.Report(n, 0) })
	for range 2 {
		if _, findings := failed(m.audit(t, time.Minute).Checks); !strings.Contains(findings, "is good") {
			t.Errorf("its findings are %q", findings)
		}
	}
	ledgertest.Forge(m.c, "team/ada", func(team *wire.Team) { team.Used = 0 })
	if _, findings := failed(m.audit(t, time.Minute).Checks); !strings.Contains(findings, "broke the rules") {
		t.Errorf("on a forged state, its findings are %q", findings)
	}
}

func TestAnAuditDoesNotGoOnFromAnotherHistoryOrADamagedFile(t *testing.T) {
	m := auditedOnce(t)
	refuses := func(m member, want string) {
		t.Helper()
		if report, err := m.auditThrough(t.Context(), 2*time.Second, func(string) bool { return true }); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("it gave %+v and %v", report, err)
		}
	}
	forked := m
	forked.c = m.c.Clone()
	m.c.Score("ada", "sepsis", "second")
	m.audit(t, time.Minute)
	refuses(forked, "may not go on from the one that was audited")
	forked.c.Score("ada", "sepsis", "another")
	forked.c.Score("ada", "sepsis", "and another")
	refuses(forked, "may not go on from the one that was audited")

	path := filepath.Join(m.progress, "replay")
	whole := ledgertest.Must(os.ReadFile(path))
	flipped := append([]byte(nil), whole...)
	flipped[strings.LastIndex(string(whole), "team/ada")+5]++
	for _, damaged := range [][]byte{nil, whole[:len(whole)/2], whole[:len(whole)-1], flipped} {
		ledgertest.Must(0, os.WriteFile(path, damaged, 0o600))
		refuses(m, "is damaged")
	}
}

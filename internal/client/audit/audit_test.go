package audit_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// member serves a consortium's public record over a real link.
type member struct {
	wireconnect.UnimplementedPublicServiceHandler
	c *ledgertest.Consortium
	// receipts is the history that receipts come from.
	receipts *ledgertest.Consortium
	// falsePages is how many more pages of blocks the members will falsify between them.
	falsePages *atomic.Int32
	// With lostReports, a receipt comes without them, and the call for them fails.
	lostReports bool
	// progress is the auditor's folder, if it has one.
	progress string
}

func (m member) Read(_ context.Context, request *wire.ReadRequest) (*wire.StateProof, error) {
	return m.c.StateProof(func(v *ledger.View) { _ = v.Answer(request.Query) }), nil
}

func (m member) GetBlocks(_ context.Context, request *wire.BlocksRequest) (*wire.Blocks, error) {
	page := new(wire.Blocks)
	for _, block := range m.c.Blocks[request.From-1 : request.To] {
		page.Blocks = append(page.Blocks, wire.Encode(block))
	}
	if m.falsePages.Add(-1) >= 0 {
		censored := proto.CloneOf(m.c.Blocks[request.To-1])
		censored.Entries = censored.Entries[1:]
		page.Blocks[len(page.Blocks)-1] = wire.Encode(censored)
	}
	return page, nil
}

func (m member) GetReceipt(_ context.Context, request *wire.ReceiptRequest) (*wire.Blob, error) {
	t, err := m.receipts.View().Submission(request.Submission)
	if err != nil {
		return nil, err
	}
	receipt := m.receipts.Receipt(t.Number)
	if m.lostReports {
		receipt.Reports = nil
	}
	return &wire.Blob{Data: wire.Encode(receipt)}, nil
}

func (m member) GetEvidence(_ context.Context, request *wire.EvidenceRequest) (*wire.Blob, error) {
	return &wire.Blob{Data: m.c.Blobs[string(request.Hash)]}, nil
}

func (m member) audit(t *testing.T, patience time.Duration) *audit.Report {
	report, err := m.auditThrough(t.Context(), patience, func(string) bool { return true })
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// auditThrough audits over a link that carries only the calls which it is told to.
func (m member) auditThrough(ctx context.Context, patience time.Duration, carries func(call string) bool) (*audit.Report, error) {
	mux := http.NewServeMux()
	service, handler := wireconnect.NewPublicServiceHandler(m)
	mux.HandleFunc(service, func(w http.ResponseWriter, r *http.Request) {
		if !carries(strings.TrimPrefix(r.URL.Path, service)) {
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(w, r)
	})
	routes := link.Routes{API: map[string]string{}}
	for _, id := range m.c.Everyone() {
		listener := ledgertest.Must(net.Listen("tcp", "127.0.0.1:0"))
		server := link.NewServer(m.c.Member(id), mux, slog.New(slog.DiscardHandler))
		go server.ServeTLS(listener, "", "")
		defer server.Close()
		routes.API[ledgertest.MemberName(id)] = listener.Addr().String()
	}
	outsider := ledgertest.Must(client.New(m.c.Trust, nil, routes))
	defer outsider.Close()
	return audit.Run(ctx, audit.Config{Trust: m.c.Trust, Client: outsider, Patience: patience, Progress: m.progress})
}

func failed(checks []audit.Check) (names []string, findings string) {
	for _, check := range checks {
		if len(check.Findings) > 0 {
			names, findings = append(names, check.Name), findings+strings.Join(check.Findings, "\n")+"\n"
		}
	}
	return names, findings
}

func accuseHospital(c *ledgertest.Consortium, evidence func(number uint64) []byte) {
	number := c.Save("ada", "sepsis", "second")
	c.Accept(c.Vouches(c.Everyone()[:2], &wire.Vouch{FalseReports: []*wire.ReportRef{c.Keep(number, 0, evidence(number))}})...)
}

func accuseMember(c *ledgertest.Consortium, evidence func(number uint64) *wire.Signed) {
	number := c.Save("ada", "sepsis", "third")
	c.Collect(number)
	ref := &wire.ShareRef{Tally: number, Member: 3, Hash: c.KeepBlob(wire.Encode(evidence(number)))}
	c.Accept(c.Vouches(c.Everyone()[:2], &wire.Vouch{FalseShares: []*wire.ShareRef{ref}})...)
}

func TestRun(t *testing.T) {
	base := ledgertest.New(4)
	base.Launch(base.Spec("sepsis"), []uint64{10, 20, 30, 40, 50}, "ada")
	base.Score("ada", "sepsis", "first")

	for _, test := range []struct {
		name           string
		play           func(c *ledgertest.Consortium, m *member)
		check, finding string
		// neverProved marks evidence that the audit asks for until its patience ends.
		neverProved bool
	}{
		{name: "honest", play: func(*ledgertest.Consortium, *member) {}},
		{name: "members that serve false blocks are passed over", play: func(_ *ledgertest.Consortium, m *member) { m.falsePages.Store(2) }},
		{name: "true accusations", play: func(c *ledgertest.Consortium, _ *member) {
			accuseMember(c, func(n uint64) *wire.Signed { return c.FalseShare(n, 3, c.Sum(n)) })
			accuseHospital(c, func(n uint64) []byte { return c.FalseReport(n, 0) })
		}},
		{name: "a quorum signs a state that the blocks do not give", check: "replay", finding: "broke the rules", play: func(c *ledgertest.Consortium, _ *member) {
			ledgertest.Forge(c, "team/ada", func(team *wire.Team) { team.Used = 0 })
		}},
		{name: "a quorum publishes false counts", check: "scores", finding: `"counts"`, neverProved: true, play: func(c *ledgertest.Consortium, _ *member) {
			number := c.Save("ada", "sepsis", "second")
			c.Collect(number)
			decryption := c.Decryption(number)
			decryption.Counts[0]++
			c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Decryptions: []*wire.Decryption{decryption}})...)
		}},
		{name: "a quorum vouches for reports that do not exist", check: "scores", finding: `"reports"`, neverProved: true, play: func(c *ledgertest.Consortium, _ *member) {
			c.Pretend("ada", "sepsis", "second")
		}},
		{name: "every member has lost the reports", check: "scores", finding: "no member gave", neverProved: true, play: func(_ *ledgertest.Consortium, m *member) {
			m.lostReports = true
		}},
		{name: "a good receipt from a fork", check: "scores", finding: "another history", play: func(c *ledgertest.Consortium, m *member) {
			m.receipts = c.Clone()
			m.receipts.Score("ada", "sepsis", "second")
			c.Score("ada", "sepsis", "second")
		}},
		{name: "a good report is held against a hospital", check: "lies", finding: "is good", play: func(c *ledgertest.Consortium, _ *member) {
			accuseHospital(c, func(n uint64) []byte { return c.Report(n, 0) })
		}},
		{name: "another hospital's false report is", check: "lies", finding: "another hospital", play: func(c *ledgertest.Consortium, _ *member) {
			accuseHospital(c, func(n uint64) []byte { return c.FalseReport(n, 1) })
		}},
		{name: "a good share is held against a member", check: "lies", finding: "is good", play: func(c *ledgertest.Consortium, _ *member) {
			accuseMember(c, func(n uint64) *wire.Signed { return c.Share(n, 3, c.Sum(n)) })
		}},
		{name: "another member's false share is", check: "lies", finding: "another member's", play: func(c *ledgertest.Consortium, _ *member) {
			accuseMember(c, func(n uint64) *wire.Signed { return c.FalseShare(n, 2, c.Sum(n)) })
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := base.Clone()
			m := member{c: c, receipts: c, falsePages: new(atomic.Int32)}
			test.play(c, &m)
			var patience time.Duration
			if test.neverProved {
				patience = 20 * time.Second
			}
			report := m.audit(t, patience)
			names, findings := failed(report.Checks)
			if report.Passed != (test.check == "") || !slices.Equal(names, strings.Fields(test.check)) || !strings.Contains(findings, test.finding) {
				t.Errorf("passed is %v, with findings in %q; want %q in %q:\n%s", report.Passed, names, test.finding, test.check, findings)
			}
			if m.falsePages.Load() >= 0 {
				t.Error("no member was asked for blocks after the false ones")
			}
		})
	}
}

// W512 and S200: an auditor whose own link drops, or is slow, must end, and has found nothing against the members.
func TestAnAuditThatIsCutOffGivesNoVerdict(t *testing.T) {
	scored, trained := ledgertest.New(4), ledgertest.New(4)
	scored.Launch(scored.Spec("sepsis"), []uint64{10, 20, 30, 40, 50}, "ada")
	scored.Score("ada", "sepsis", "first")
	trained.LaunchTraining(trained.Spec("sepsis"), 5, &wire.Policy{AnyTeam: true, ExactSums: true}, "ada")
	trained.PlayRounds(trained.Start("ada", ledgertest.JobSpec("sepsis", 1, 0)), 2)
	for name, test := range map[string]struct {
		c      *ledgertest.Consortium
		from   string
		isSlow bool
		drops  int32 // so many of those calls lose their link, in each try, before the rest are slow
	}{
		"in the blocks":      {c: scored, from: "GetBlocks"},
		"in a receipt":       {c: scored, from: "GetReceipt"},
		"in a job's receipt": {c: trained, from: "GetReceipt"},
		"a slow receipt":     {c: scored, from: "GetReceipt", isSlow: true},
		"slow, with drops":   {c: scored, from: "GetReceipt", isSlow: true, drops: 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute) // against a hang
			defer cancel()
			isCut, calls := new(atomic.Bool), new(atomic.Int32)
			c := test.c.Clone()
			m := member{c: c, receipts: c, falsePages: new(atomic.Int32)}
			report, err := m.auditThrough(ctx, 3*time.Second, func(call string) bool {
				if test.isSlow && call != test.from {
					calls.Store(0)
					return true
				}
				if test.isSlow {
					if calls.Add(1) > test.drops {
						<-ctx.Done()
					}
					return false
				}
				isCut.CompareAndSwap(false, call == test.from)
				return !isCut.Load()
			})
			if !errors.Is(err, client.ErrNoAnswer) || ctx.Err() != nil {
				t.Errorf("got the report %+v and the error %v; want an end for want of an answer", report, err)
			}
		})
	}
}

// Members must not escape a finding by falling silent afterwards.
func TestAnAuditThatIsCutOffKeepsWhatItFound(t *testing.T) {
	c := ledgertest.New(4)
	c.Launch(c.Spec("sepsis"), []uint64{10, 20, 30, 40, 50}, "ada")
	accuseHospital(c, func(n uint64) []byte { return c.FalseReport(n, 0) })
	m := member{c: c, receipts: c.Clone(), falsePages: new(atomic.Int32)}
	m.receipts.Score("ada", "sepsis", "forked")
	c.Score("ada", "sepsis", "forked")
	ctx, cutOff := context.WithCancel(t.Context())
	defer cutOff()
	report, err := m.auditThrough(ctx, 0, func(call string) bool {
		if call == "GetEvidence" {
			cutOff()
		}
		return ctx.Err() == nil
	})
	if err != nil || report.Passed || len(report.Checks) != 1 || report.Checks[0].Name != "scores" {
		t.Errorf("got the report %+v and the error %v; want only the finding on the score", report, err)
	}
}

package cli_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// record serves as much of a ledger as an audit needs if there are no scores.
type record struct {
	wireconnect.UnimplementedPublicServiceHandler
	c *lt.Consortium
}

func (r record) Read(_ context.Context, request *wire.ReadRequest) (*wire.StateProof, error) {
	return r.c.StateProof(func(v *ledger.View) { _ = v.Answer(request.Query) }), nil
}

func (r record) GetBlocks(_ context.Context, request *wire.BlocksRequest) (*wire.Blocks, error) {
	page := new(wire.Blocks)
	for _, block := range r.c.Blocks[request.From-1 : request.To] {
		page.Blocks = append(page.Blocks, wire.Encode(block))
	}
	return page, nil
}

// The only member has signed a state that its blocks do not give.
func TestAFailedAuditHasItsErrorBesideItsResult(t *testing.T) {
	listener, key, name := lt.Must(net.Listen("tcp", "127.0.0.1:0")), identity.NewKey(), lt.MemberName(0)
	card := key.MemberCard(name, listener.Addr().String(), "localhost:2")
	trust := lt.Must(identity.NewTrust(&wire.Genesis{Name: "valley", FoundedMs: lt.Founded.UnixMilli(), Threshold: 1, Rules: version.Rules, Members: []*wire.Card{card}}))
	c := lt.NewWith(trust, map[string]*identity.Key{name: key})
	c.Pass(c.HospitalMotion("h1"))
	lt.Forge(c, "hospital/h1", func(h *wire.Hospital) { h.Revoked = true })

	mux := http.NewServeMux()
	mux.Handle(wireconnect.NewPublicServiceHandler(record{c: c}))
	server := link.NewServer(key, mux, slog.New(slog.DiscardHandler))
	go server.ServeTLS(listener, "", "")
	defer server.Close()
	dir := t.TempDir()
	if err := identityfile.WriteTrust(trust, filepath.Join(dir, "trust.json")); err != nil {
		t.Fatal(err)
	}

	cmd := exec.Command("tallyboard", "audit", "--json", "--trust", filepath.Join(dir, "trust.json"))
	cmd.Env = append(os.Environ(), client.StateVariable+"="+dir, "XDG_CONFIG_HOME="+dir)
	out, _ := cmd.Output()
	var result struct {
		audit.Report
		cli.Failure
	}
	err := json.Unmarshal(out, &result) // which refuses a second value
	if err != nil || cmd.ProcessState.ExitCode() != cli.ExitFailed || result.Passed || len(result.Checks) == 0 || !strings.Contains(result.Error, "the audit failed") {
		t.Errorf("it ends with %v, and prints (%v):\n%s", cmd.ProcessState, err, out)
	}
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/cli/doctor"
	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// OnlyMembersKeepTime is why a wrong clock is only a warning for other parties.
const OnlyMembersKeepTime = "the ledger goes by the members' clocks, but times shown here will mislead"

func Survey(ctx context.Context, trustFile string, routes link.Routes, nodeFolders ...string) ([]*doctor.Reply, error) {
	trust, err := client.ReadTrust(trustFile)
	if err != nil {
		return nil, err
	}
	// While the ledger is stopped no answer shows who the members are now, but a node has kept that.
	for _, folder := range nodeFolders {
		if kept, err := trust.Resume(filepath.Join(folder, identity.KeptTrust)); err == nil { // a folder in disorder must not stop its own diagnosis
			trust = kept
		}
	}
	return doctor.Survey(ctx, trust, routes), nil
}

func (a *App) PrintFindings(findings []doctor.Finding) error {
	var failed error
	var result any = findings
	if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Fail }) {
		failed = errors.New("a check has failed; do what it says, and run this again")
		result = struct {
			Findings []doctor.Finding `json:"findings"`
			*Failure
		}{findings, a.FailureOf(failed)}
	}
	err := a.Print(result, func(w io.Writer) {
		for _, f := range findings {
			lead := fmt.Sprintf("%-6s%-14s", f.Verdict, f.Check)
			for line := range strings.Lines(f.Detail) {
				Wrap(w, lead, line)
				lead = strings.Repeat(" ", len(lead))
			}
		}
	})
	return errors.Join(failed, err)
}

package player

import (
	"context"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/checker"
)

// followRebuild has the checker follow a member that has lost its disk, until it loses another, or lies, or the run ends.
func (p *player) followRebuild(ctx context.Context, n *node, lost time.Time) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	n.endRebuild = func() { cancel(); <-ended }
	go func() {
		defer close(ended)
		findings, sampled, err := checker.Rebuild{Trust: p.consortium.Trust, Newcomers: p.Layout.Newcomers, Member: n.index, Folder: n.Data(), Lost: lost}.Check(ctx)
		if err != nil {
			findings = []checker.Finding{{Promise: checker.RebuildsFirst, Evidence: "it could not be checked: " + err.Error()}}
		}
		if sampled > 0 {
			p.Say("%s answers again, and its disk was searched for %d reports", n.Name, sampled)
		}
		if len(findings) > 0 {
			// If this cannot be kept on disk, the driver is told all the same.
			_ = p.remember(func(m *memory) { m.Status.Findings = slices.Concat(m.Status.Findings, findings) })
		}
	}()
}

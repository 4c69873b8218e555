package player

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/checker"
)

// bytesUnder passes over files that go while it counts.
func bytesUnder(folder string) (total int64) {
	_ = filepath.Walk(folder, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

// followRebuild has the checker follow a member that has lost its disk, until it loses another, or lies, or the run ends.
func (p *player) followRebuild(ctx context.Context, n *node, lost time.Time) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	n.endRebuild = func() { cancel(); <-ended }
	go func() {
		defer close(ended)
		findings, sampled, err := checker.Rebuild{Trust: p.consortium.Trust, Newcomers: p.Layout.Newcomers, Member: n.index, Folder: n.Data(), Lost: lost}.Check(ctx, func(ended time.Time) {
			back := checker.Return{Node: n.Name, From: lost, To: ended, Bytes: bytesUnder(n.Data()), Mbit: p.Plan.Network.MemberMbit}
			_ = p.remember(func(m *memory) { m.Status.Returns = slices.Concat(m.Status.Returns, []checker.Return{back}) }) // as below
		})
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

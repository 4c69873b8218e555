package player

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/lab/checker"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// stopAndSearch stops this machine's nodes, and looks for hospitals' secrets in every node's metrics
// and in its members' logs, disks and traffic.
func (p *player) stopAndSearch(ctx context.Context) ([]checker.Finding, error) {
	secrets, err := checker.NewSecrets(ctx, p.Plan, p.World)
	if err != nil {
		return nil, err
	}
	var leaks []checker.Finding
	for _, n := range p.own {
		leaks = append(leaks, searchMetrics(secrets, n)...)
	}
	p.consortium.Stop()

	found := make([][]checker.Finding, len(p.machine.Members))
	var work errgroup.Group
	work.SetLimit(runtime.GOMAXPROCS(0))
	for i, member := range p.machine.Members {
		work.Go(func() (err error) {
			n := p.members[member]
			found[i], err = secrets.SearchFolder(n.Folder)
			if err != nil || !p.Layout.Tap {
				return err
			}
			traffic, err := searchTraffic(secrets, n)
			found[i] = append(found[i], traffic...)
			return err
		})
	}
	err = work.Wait()
	return append(leaks, slices.Concat(found...)...), err
}

// searchMetrics finds nothing in a node that does not answer. If that has crashed, it is reported as a crash.
func searchMetrics(secrets *checker.Secrets, n *node) []checker.Finding {
	sieve := secrets.Sieve("the metrics of " + n.Name)
	metrics, _ := n.metrics()
	sieve.Write(metrics)
	return sieve.Findings()
}

func searchTraffic(secrets *checker.Secrets, n *node) ([]checker.Finding, error) {
	file, err := os.Open(filepath.Join(n.Folder, rogue.TapFile))
	if err != nil {
		return nil, err
	}
	sieve, lines := secrets.Sieve("the traffic of "+n.Name), bufio.NewScanner(file)
	lines.Buffer(nil, 2*link.MaxResponse)
	for lines.Scan() {
		var m rogue.Message
		if json.Unmarshal(lines.Bytes(), &m) == nil { // a kill may have cut a line short
			sieve.Write(append(m.Data, m.Error...))
		}
	}
	return sieve.Findings(), errors.Join(lines.Err(), file.Close())
}

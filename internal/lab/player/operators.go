package player

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// operatorPatience is how long an operator waits for a member, which may be paused.
const operatorPatience = 15 * time.Second

// playOperators stands in for the operators of this machine's members until ctx ends, if the workload has more than f of their disks lost.
// They sign only a plan that leaves nobody out, and there is none unless so many were lost that the ledger has stopped.
func (p *player) playOperators(ctx context.Context) {
	lost := 0
	for _, f := range p.Plan.Faults {
		if losesDisk(f) && !f.Who.IsHospital() {
			lost += f.Count
		}
	}
	if lost <= identity.Faulty(p.Plan.FewestMembers()) {
		return
	}
	for _, i := range p.machine.Members {
		go func() {
			for wait.For(ctx, time.Second) {
				p.attend(ctx, p.members[i])
			}
		}()
	}
}

func (p *player) attend(ctx context.Context, n *node) {
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	health := n.health(ctx)
	if health == http.StatusOK {
		n.lostDisk.Store(false)
	}
	// Up to f lost disks must heal without operators. Those on other machines are not known here.
	lost := slices.DeleteFunc(slices.Clone(p.members), func(m *node) bool { return m.own && !m.lostDisk.Load() })
	if health != http.StatusServiceUnavailable || len(lost) <= identity.Faulty(p.Plan.FewestMembers()) {
		return
	}
	if status, err := n.SignUsualRecovery(ctx); err == nil {
		p.Say("the operator of %s signs a recovery at height %d of %d", n.Name, status.Plan.Base.Height, status.Decided)
	}
}

// health returns the status of /health/ready, or 0.
func (n *node) health(ctx context.Context) int {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.monitor+"/health/ready", nil)
	if err != nil {
		return 0
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	return answer.StatusCode
}

package player

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	layoutFile = "layout.json"
	// ConsortiumFolder is where a run's folder keeps what package local lays out.
	ConsortiumFolder = "consortium"
)

// A Layout says which machine does what in a run.
type Layout struct {
	// Run tells this run from any other on the same addresses.
	Run      string             `json:"run"`
	Workload *workload.Workload `json:"workload"`
	// Driver is the address of the driver's notices.
	Driver   string    `json:"driver"`
	Machines []Machine `json:"machines"`
	// Newcomers are the members that join during the run.
	Newcomers []*wire.Card `json:"newcomers,omitempty"`
	// Gateway is where the driver's clients enter the workload's network, if it has one. The player on the driver's machine serves it.
	Gateway string `json:"gateway,omitempty"`
	// Listen is the interface on which everything listens.
	Listen string `json:"listen"`
	// Tap makes members record their traffic. For when to set it, see the Options of package bench.
	Tap bool `json:"tap,omitempty"`
}

// A Machine is one that has a player. It runs nodes, or the gateway, or both, or else the readers.
type Machine struct {
	Host  string `json:"host"`
	Cores int    `json:"cores"`
	// Address is that of its status.
	Address   string `json:"address"`
	Members   []int  `json:"members,omitempty"`
	Hospitals []int  `json:"hospitals,omitempty"`
	Readers   bool   `json:"readers,omitempty"`
}

// A Host is a machine that is offered for nodes.
type Host struct {
	Name  string
	Cores int
}

// Place deals members out in turn, and gives each hospital, largest first, to the host on which
// that leaves the fewest records for a core. A host may be in both lists.
func Place(plan *workload.Plan, memberHosts, hospitalHosts []Host) []Machine {
	var machines []Machine
	machine := func(h Host) *Machine {
		i := slices.IndexFunc(machines, func(m Machine) bool { return m.Host == h.Name })
		if i < 0 {
			i, machines = len(machines), append(machines, Machine{Host: h.Name, Cores: h.Cores})
		}
		return &machines[i]
	}
	for member := range plan.AllMembers() {
		m := machine(memberHosts[member%len(memberHosts)])
		m.Members = append(m.Members, member)
	}
	held := map[string]int{}
	for hospital := range plan.TestRecords {
		records := weightOf(plan, hospital)
		load := func(h Host) float64 { return float64(held[h.Name]+records) / float64(h.Cores) }
		best := slices.MinFunc(hospitalHosts, func(a, b Host) int { return cmp.Compare(load(a), load(b)) })
		held[best.Name] += records
		m := machine(best)
		m.Hospitals = append(m.Hospitals, hospital)
	}
	return machines
}

// weightOf returns a hospital's part of the work, in records. A proof on a sample costs the smallest hospital
// about as much again as 85,000 records would.
func weightOf(plan *workload.Plan, hospital int) int {
	const ofASample = 85_000
	if slices.ContainsFunc(plan.Challenges, func(c workload.Challenge) bool { return c.Sample > 0 }) {
		return plan.TestRecords[hospital] + ofASample
	}
	return plan.TestRecords[hospital]
}

// ReadLayout reads a run's folder.
func ReadLayout(dir string) (*Layout, error) {
	l := new(Layout)
	if err := readJSON(filepath.Join(dir, layoutFile), l); err != nil || l.Workload == nil {
		return nil, fmt.Errorf("%s is not the folder of a run that was laid out: %w", dir, cmp.Or(err, errors.New("it has no workload")))
	}
	return l, nil
}

// Write saves the layout in a run's folder.
func (l *Layout) Write(dir string) error { return writeJSON(filepath.Join(dir, layoutFile), l) }

// Cards returns those of the founders and the newcomers, by index.
func (l *Layout) Cards(trust *identity.Trust) []*wire.Card {
	return slices.Concat(trust.Genesis.Members, l.Newcomers)
}

// DriverHost returns the name of the driver's machine.
func (l *Layout) DriverHost() string {
	host, _, _ := net.SplitHostPort(l.Driver) // no machine has the empty name
	return host
}

// listenFor returns where to listen, so as to be reached at an address.
func (l *Layout) listenFor(address string) string {
	_, port, _ := net.SplitHostPort(address) // listening fails if there is none
	return net.JoinHostPort(l.Listen, port)
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "\t")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(data, '\n'), 0o644)
}

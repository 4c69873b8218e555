package player

import (
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/checker"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/meter"
)

// A Stage is how far a run has come. The driver announces each, and players say when they have done their part in it.
type Stage int

// The stages, in order.
const (
	Starting Stage = iota + 1 // players make their records and start their nodes
	SetUp                     // the challenges are open: players copy the disks that they may roll back to
	Running                   // from the start time, players measure their nodes and play faults
	Stopped                   // players stop measuring, and end every fault
	Counting                  // players stop their nodes, search what those left, and count in the clear
	Over                      // players exit
)

// A Notice is all that the driver makes known.
type Notice struct {
	Stage Stage     `json:"stage"`
	Start time.Time `json:"start,omitzero"`
	// At SetUp, readers on a machine of their own get the driver's time, and the id of each arrival's submission.
	Sent        time.Time `json:"sent,omitzero"`
	Submissions [][]byte  `json:"submissions,omitempty"`
	// Leaders is the argument of [workload.Workload.Victims].
	Leaders   map[int][]int `json:"leaders,omitempty"`
	Questions []Question    `json:"questions,omitempty"`
}

// A Status is all that a player makes known.
type Status struct {
	Stage Stage `json:"stage"`
	// Failure says why the player cannot go on.
	Failure string `json:"failure,omitempty"`
	// Crashes has a sentence for each node that ended when it was not meant to.
	Crashes []string `json:"crashes,omitempty"`
	// Restarts is how often the player was started again while the clock ran.
	Restarts int    `json:"restarts,omitempty"`
	Cost     Cost   `json:"cost"`
	Reads    *Reads `json:"reads,omitempty"`
	// Faults are those that have been played on this machine's nodes.
	Faults []checker.Fault `json:"faults,omitempty"`
	// Returns are those of its members from lost disks.
	Returns []checker.Return `json:"returns,omitempty"`
	// Withdrawals are those of this machine's hospitals.
	Withdrawals []Withdrawal `json:"withdrawals,omitempty"`
	// Findings are what the checker found on this machine's disks and in its traffic.
	Findings []checker.Finding `json:"findings,omitempty"`
	// Answers are to the notice's questions. Those that another machine answers are empty.
	Answers []clear.Result `json:"answers,omitempty"`
}

// Cost is what some nodes used while the clock ran.
type Cost struct {
	Members   []meter.Usage `json:"members,omitempty"`
	Hospitals []meter.Usage `json:"hospitals,omitempty"`
	// MemberDiskBytes is the growth of all the members' data, models aside.
	MemberDiskBytes int64 `json:"member_disk_bytes"`
	// PlayerCPU went on relaying and measuring, and is no node's.
	PlayerCPU time.Duration `json:"player_cpu_ns"`
}

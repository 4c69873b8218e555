// Package version holds the version of each thing that outlasts a program, or passes between two.
//
// Old formats are read and never written, and old rules are never run.
// docs/guides/upgrading.md says how a consortium upgrades, and CONTRIBUTING.md what a developer must do to raise each number here.
package version

import "fmt"

const (
	// Rules is the version of the ledger's rules that this program runs. It migrates the state of earlier ones.
	//
	// It is also the version of receipts, since each carries a checkpoint that states the rules in force.
	// So a quorum has signed it, and a receipt's format changes only when every reader has had time to upgrade.
	Rules = 4

	// Link is the version of the calls between parties. Both ends must have the same.
	Link = 4

	// MemberData and HospitalData are the layouts of the two kinds of data folder.
	MemberData, HospitalData = 4, 2
)

// TooOld is the error of a program that has met something from a newer one. Nothing is wrong with that thing.
type TooOld struct {
	What         string // such as "the ledger's rules"
	Found, Known uint32
}

func (e *TooOld) Error() string {
	return fmt.Sprintf("this program is too old: it knows %s up to version %d, and this takes version %d; upgrade Tallyboard", e.What, e.Known, e.Found)
}

// CheckRules returns a [*TooOld] if this program cannot read what a version of the rules writes.
func CheckRules(found uint32) error {
	if found > Rules {
		return &TooOld{What: "the ledger's rules and receipts", Found: found, Known: Rules}
	}
	return nil
}

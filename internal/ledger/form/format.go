package form

import (
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Format is all in which the reports of two versions differ.
type Format struct {
	Rows rowproof.Format
	// Slack means that the row proof of a score also shows its inequalities.
	Slack     bool
	Inference inference.Format
	// ByHash means that a hospital signs only the hash of that proof. See [wire.JoinReport].
	ByHash bool
	// MostRecords is on how many of one hospital's records that proof fits in a report.
	MostRecords uint32
}

// sameRoom is up to how many records a model has the same room in both formats of the proof of inference.
// Beyond that, version 1's were shorter for the smallest circuits.
const sameRoom = 1 << 20

// FormatOf returns the format of a tally's reports. Every unsealed tally names the newest version, so no other is written.
func FormatOf(t *wire.Tally) Format {
	f := Format{Rows: rowproof.Halved, Slack: true, Inference: inference.Padded, ByHash: t.ReportFormat >= 4, MostRecords: t.Proof.GetMostRecords()}
	if t.ReportFormat < 2 {
		f.Rows = rowproof.Whole
	}
	if t.ReportFormat < 3 {
		f.Slack = false
	}
	if t.ReportFormat == 2 || t.ReportFormat == 3 {
		f.Inference = inference.Halving
	}
	// A model that was submitted under version 1 kept that version's proof until version 4, and its room was worked out for that.
	switch {
	case t.Proof == nil || t.Proof.Version >= 2:
	case t.ReportFormat < 4:
		f.Inference = inference.Masked
	default:
		f.MostRecords = min(f.MostRecords, sameRoom)
	}
	return f
}

package teamcmd

import (
	"fmt"
	"io"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
)

// inferenceReport says whether a model's scores will carry proofs of inference.
type inferenceReport struct {
	Proved bool   `json:"proved"`
	Reason string `json:"reason,omitempty"` // if not

	Cost    uint32 `json:"cost,omitempty"`
	MaxCost uint32 `json:"max_cost,omitempty"`
	// Agreement is the share of the trial's records to which the integer model gives the original's class,
	// and BinAgreement the share that it puts in the same bin of risk.
	Agreement    *float64 `json:"agreement,omitempty"`
	BinAgreement *float64 `json:"bin_agreement,omitempty"`
}

func reportInference(m *prepare.Model) *inferenceReport {
	if m.Integer == nil {
		return &inferenceReport{Reason: m.Why.Error()}
	}
	return &inferenceReport{Proved: true, Cost: m.ProofCost, MaxCost: m.Spec.MaxProofCost}
}

func (r *inferenceReport) write(w io.Writer) {
	if !r.Proved {
		fmt.Fprintf(w, "inference\twill not be proved: %s\n", r.Reason)
		return
	}
	fmt.Fprintf(w, "inference\twill be proved, at a cost of %d, of at most %d\n", r.Cost, r.MaxCost)
	if r.Agreement == nil && r.BinAgreement != nil {
		fmt.Fprintf(w, "integer model\tgives the same bin for %.2f%% of the records\n", 100**r.BinAgreement)
	}
	if r.Agreement == nil {
		return
	}
	fmt.Fprintf(w, "integer model\tgives the same class for %.2f%% of the records", 100**r.Agreement)
	if r.BinAgreement != nil {
		fmt.Fprintf(w, ", and the same bin of risk for %.2f%%", 100**r.BinAgreement)
	}
	fmt.Fprintln(w)
}

var inferenceTerms = map[string]string{
	challenge.InferenceProvable: "is proved for every model that can be, and the others are ranked apart; \"tallyboard model check\" says whether yours can",
	challenge.InferenceRequired: "must be proved, so models that cannot be are refused",
	challenge.InferenceOff:      "is not proved",
}

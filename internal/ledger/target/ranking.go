package target

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Rankings returns the names of the table's figures by which a board can be ranked.
// Its other figures are won by a model that ignores the patient.
func (t Table) Rankings() (names []string) {
	if t.HasClasses() && !t.AgainstRest {
		names = append(names, "accuracy", "balanced_accuracy", "macro_f1", "mcc", "kappa")
		if t.Rows == 2 {
			names = append(names, "f1")
		}
		if t.Ordered {
			names = append(names, "quadratic_kappa")
		}
		if t.Loss.GetRule() == wire.Loss_RULE_COST {
			names = append(names, "cost")
		}
	}
	switch t.Kind {
	case Risk:
		names = append(names, "auroc", "average_precision", "brier")
		if t.AtSpecificity > 0 {
			names = append(names, "partial_auroc", "sensitivity_at_specificity")
		}
		if t.Loss.GetRule() == wire.Loss_RULE_LOG_LOSS {
			names = append(names, "log_loss")
		}
	case Region:
		names = append(names, "dice")
		if len(t.Mask.Tolerances) > 0 {
			names = append(names, "surface_dice")
		}
		if t.Mask.Hd95Cap > 0 {
			names = append(names, "hd95")
		}
	case Survival:
		names = append(names, "c_index")
	case Number:
		names = append(names, t.Figure("mae"), t.Figure("rmse"), t.Figure("r2"))
	}
	return names
}

const needsSpecificity = "; or for two classes, also give at_specificity, such as 0.95"

var hints = map[string]string{
	"log_loss": "; or also give bins",
	"cost":     `; or also give loss = { rule = "cost", costs = [...] }`, "partial_auroc": needsSpecificity, "sensitivity_at_specificity": needsSpecificity,
	"surface_dice": "; or for a mask, also give a tolerance", "hd95": "; or for a mask, also give hd95_cap",
}

// CheckRanking says why a challenge with these tables cannot rank by the named figure, if it cannot.
func CheckRanking(name string, tables []Table) error {
	var possible []string
	for _, t := range tables {
		for _, name := range t.Rankings() {
			if !slices.Contains(possible, name) {
				possible = append(possible, name)
			}
		}
	}
	if !slices.Contains(possible, name) {
		return fmt.Errorf("with these targets and bins, rank_by must be one of %s%s", strings.Join(possible, ", "), hints[name])
	}
	return nil
}

package v1

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/v1/target"
)

func checkRanking(name string, tables []target.Table) error {
	if !slices.ContainsFunc(tables, func(t target.Table) bool { return canRank(name, t) }) {
		return fmt.Errorf("with these targets and bins, rank_by cannot be %.60q", name)
	}
	return nil
}

func canRank(name string, t target.Table) bool {
	isMatrix := t.HasClasses() && !t.AgainstRest
	switch name {
	case "accuracy", "balanced_accuracy", "macro_f1", "mcc", "kappa":
		return isMatrix
	case "f1":
		return isMatrix && t.Rows == 2
	case "auroc", "average_precision", "brier":
		return t.Kind == target.Risk
	case "c_index":
		return t.Kind == target.Survival
	case "mae", "rmse", "r2":
		return t.Kind == target.Number && !t.Clipped
	case "clipped_mae", "clipped_rmse", "clipped_r2":
		return t.Kind == target.Number && t.Clipped
	}
	return false
}

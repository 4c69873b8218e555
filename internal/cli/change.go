package cli

import (
	"fmt"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// DescribeChange says in a few words what a change of roster does.
func DescribeChange(change *wire.Change) string {
	var exposes string
	if len(change.Exposed) > 0 {
		exposes = ", which exposes " + strings.Join(change.Exposed, " and ")
	}
	switch {
	case change.Admit != nil:
		return change.Admit.Name + " for " + change.Retire
	case len(change.Remove) > 0:
		return "removing " + strings.Join(change.Remove, ", ") + exposes
	case len(change.Add) > 0:
		names := lists.Map(change.Add, (*wire.Card).GetName)
		return "adding " + strings.Join(names, ", ") + exposes
	}
	return fmt.Sprint("fresh shares at threshold ", change.Threshold)
}

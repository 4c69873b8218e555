package challenge

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Takes says what a challenge's models are given, to someone who is about to export one.
func Takes(spec *wire.ChallengeSpec) string {
	if len(spec.Inputs) > 0 {
		names := lists.Map(Given(spec), func(e Entry) string { return e.Name })
		return "One patient at a time, as inputs with these names: " + strings.Join(names, ", ") + "."
	}
	sides, values := fmt.Sprint(len(spec.Features)), "Its columns are the features, in order"
	if len(spec.Shape) > 0 {
		sides, values = strings.ReplaceAll(strings.Trim(fmt.Sprint(spec.Shape), "[]"), " ", ", "), "Values come as they are stored, channels first"
	}
	if slices.ContainsFunc(form.Dictionary(spec), func(c *wire.Column) bool { return c.Missing }) {
		values += ", with NaN where one is missing"
	}
	return fmt.Sprintf("One float32 input of shape [N, %s], for any number N of patients. %s. Do any scaling inside the model.", sides, values)
}

// Gives says what they must put out.
func Gives(spec *wire.ChallengeSpec) string {
	var parts []string
	rows, columns := "N", 0
	if len(spec.Inputs) > 0 {
		rows = "1"
	}
	for _, t := range spec.Targets {
		words, width := t.Label, 1
		switch {
		case t.Mask != nil:
			words, width = "the mask "+t.Label+", as an output of its own", 0
		case t.Event != "":
			words = "a risk of " + t.Event + " on any scale, where higher means sooner"
		case len(t.Classes) == 2:
			words = fmt.Sprintf("the probability that %s is “%s”", t.Label, t.Classes[1])
		case len(t.Classes) > 2:
			words, width = fmt.Sprintf("the probability of each of the %d classes of %s", len(t.Classes), t.Label), len(t.Classes)
		}
		parts, columns = append(parts, words), columns+width
	}
	said := strings.Join(parts, "; then ")
	switch {
	case columns == 0:
		return "For each patient, " + said + "."
	case len(parts) > 1:
		return fmt.Sprintf("Floats of shape [%s, %d], in one output or several, each named for its targets: %s.", rows, columns, said)
	case len(spec.Targets[0].Classes) == 2:
		return fmt.Sprintf("Floats of shape [%s, 1]: %s. Both classes’ probabilities, as [%[1]s, 2], will do too.", rows, said)
	}
	return fmt.Sprintf("Floats of shape [%s, %d]: %s.", rows, columns, said)
}

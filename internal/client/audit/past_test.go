package audit

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

// A field that is neither would be forgotten by an audit that goes on from an earlier one.
func TestEveryFieldOfARecordIsInTheStateOrInItsPast(t *testing.T) {
	inState := []string{"revoked", "roster", "latestSize"}
	inPast := []string{"allowances", "keyMakers", "sizes", "gap", "formats", "seals", "testSets", "choices", "invitations"}
	for field := range reflect.TypeFor[Record]().Fields() {
		isTable := strings.HasPrefix(field.Type.String(), "map[string]*wire.")
		if !isTable && !slices.Contains(inState, field.Name) && !slices.Contains(inPast, field.Name) {
			t.Errorf("if the latest state does not show Record.%s, add it to Past and raise replayFormat; then list it here", field.Name)
		}
	}
}

package wire

import (
	"fmt"
	"strings"
)

// EnumName returns the name by which JSON and the public API know a value: bad_model for REASON_BAD_MODEL.
func EnumName(value fmt.Stringer) string {
	_, name, _ := strings.Cut(value.String(), "_")
	return strings.ToLower(name)
}

package cli

import (
	"strings"
	"testing"
)

func TestAMissingSiblingSaysWhereToGetIt(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	_, err := FindProgram(HospitalProgram)
	if err == nil || !strings.Contains(err.Error(), "tallyboard-hospital") || !strings.Contains(err.Error(), "make build") {
		t.Errorf("got %v", err)
	}
}

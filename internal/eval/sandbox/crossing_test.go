package sandbox

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/crossingtest"
)

// The model has a frame of its own, no encoder is admitted in a child, and the other fields are one side's alone.
func TestNoFieldIsLostBetweenProcesses(t *testing.T) {
	crossingtest.Check(t, func(sent *request) *request {
		arrived := new(request)
		header, err := json.Marshal(sent)
		if err := errors.Join(err, json.Unmarshal(header, arrived)); err != nil {
			t.Fatal(err)
		}
		return arrived
	}, "Model", "Admits.isUnpadded", "Admits.isUnguarded", "walked", "padding", "judge", "parent", "memoryBytes", "patience")
}

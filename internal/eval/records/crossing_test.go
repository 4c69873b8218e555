package records

import (
	"bytes"
	"encoding/gob"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/crossingtest"
)

func throughGob[T any](t *testing.T, sent T) *T {
	pipe, arrived := new(bytes.Buffer), new(T)
	if err := gob.NewEncoder(pipe).Encode(sent); err != nil {
		t.Fatal(err)
	}
	if err := gob.NewDecoder(pipe).Decode(arrived); err != nil {
		t.Fatal(err)
	}
	return arrived
}

// V1.
func TestNoFieldIsLostBetweenProcesses(t *testing.T) {
	crossingtest.Check(t, func(q *request) *request { return throughGob(t, *q) })
	// The parent has the schema, and the features follow the reply. A table is never stored, and its ids are hashed later.
	crossingtest.Check(t, func(read *Set) *Set {
		arrived := new(Set)
		throughGob(t, replyOf(read)).complete(arrived)
		return arrived
	}, "Schema", "Features", "Stored", "IDHashes")
}

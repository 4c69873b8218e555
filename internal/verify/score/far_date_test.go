package score

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAScoreOfAnyDateIsRefusedOrCanBeWritten(t *testing.T) {
	spec := &wire.ChallengeSpec{Name: "sepsis", Targets: []*wire.Target{{Classes: []string{"no", "yes"}}}}
	publishedIn := func(year int) (refusal, unwritten error) {
		s, refusal := describe(spec, new(wire.Panel), &wire.Row{PublishedMs: time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()})
		_, unwritten = json.Marshal(s)
		return refusal, unwritten
	}
	if refusal, unwritten := publishedIn(2027); refusal != nil || unwritten != nil {
		t.Fatal([]error{refusal, unwritten})
	}
	if refusal, unwritten := publishedIn(10_000); refusal == nil && unwritten != nil {
		t.Error("a score of the year 10000 is accepted, and cannot be written:", unwritten)
	}
}

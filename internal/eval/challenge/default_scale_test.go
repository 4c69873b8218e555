package challenge

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestTheDictionaryGivesOnlyAnOrganisersRange(t *testing.T) {
	for given, want := range map[Scale]string{defaultScale: "a number, in years", {Min: -80, Max: 80}: "a number, in years", {Min: 0, Max: 120}: "0 to 120, in years"} {
		s, err := given.spec()
		if err != nil {
			t.Fatal(err)
		}
		spec := &wire.ChallengeSpec{Features: []string{"age"}, Scales: []*wire.Scale{s}, Columns: []*wire.Column{{Name: "age", Unit: "years"}}}
		if got := Dictionary(spec)[0].Values; got != want {
			t.Errorf("%v is shown as %q", given, got)
		}
	}
}

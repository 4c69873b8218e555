package labcmd

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestARehearsalSuggestsOnlyCommandsThatItsChallengeTakes(t *testing.T) {
	for _, c := range []struct {
		terms       *wire.ChallengeSpec
		says, omits string
	}{
		{&wire.ChallengeSpec{}, "submit MODEL.onnx --wait", "final wait"},
		{&wire.ChallengeSpec{NoBoard: true}, "final wait", "leaderboard"},
		{&wire.ChallengeSpec{ExternalModel: &wire.ExternalModel{}}, "report study.receipt", "MODEL.onnx"},
	} {
		var said strings.Builder
		r := running{Pages: []string{"page"}, TeamKeys: []string{"team.key"}, Challenges: []sampleFiles{{Name: "flu", terms: c.terms}}}
		r.write(&said)
		if !strings.Contains(said.String(), c.says) || strings.Contains(said.String(), c.omits) {
			t.Errorf("for %v it says:\n%s", c.terms, &said)
		}
	}
}

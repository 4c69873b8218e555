package form

import (
	"strings"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// TestPanel returns the name of the panel that holds a challenge's test sets.
func TestPanel(challenge string) string { return challenge + "/test" }

// FinalPanel returns the name of the panel that holds the test sets of a challenge's final, and of its board.
func FinalPanel(challenge string) string { return challenge + "/final" }

// TrainingPanel returns the name of the panel that holds a challenge's training sets. It has its
// own cells, so K and the rule against subtraction hold over all the rounds of all its jobs.
func TrainingPanel(challenge string) string { return challenge + "/training" }

// ChallengeOf returns the name of a panel's challenge. That saves reading the panel, which lists every hospital.
func ChallengeOf(panel string) string {
	challenge, _, _ := strings.Cut(panel, "/")
	return challenge
}

// HasFinal reports whether a challenge ends with a final.
func HasFinal(spec *wire.ChallengeSpec) bool { return spec.FinalPatienceMs != 0 }

// PanelOfFinal returns the panel on which a challenge's finalists are scored. With no leaderboard, the test sets serve the final.
func PanelOfFinal(spec *wire.ChallengeSpec) string {
	if spec.NoBoard {
		return TestPanel(spec.Name)
	}
	return FinalPanel(spec.Name)
}

// IsFinal reports whether that is this one of the challenge's panels.
func IsFinal(panel string, spec *wire.ChallengeSpec) bool {
	return strings.HasSuffix(panel, "/final") || (spec.GetNoBoard() && strings.HasSuffix(panel, "/test"))
}

// SubmissionOf returns what the team signed for a tally. The rules checked that signature.
func SubmissionOf(t *wire.Tally) (*wire.Submission, error) {
	return wire.Decode[wire.Submission](t.GetSubmission().GetPayload())
}

// IsPair reports whether a tally compares two models.
func IsPair(t *wire.Tally) bool {
	submission, err := SubmissionOf(t)
	return err == nil && submission.Bins.GetPair()
}

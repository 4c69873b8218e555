package api

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/fair"
)

// F684.
func TestTheTeamsOfAllChallengesShareARateThatNoNodeWaitsFor(t *testing.T) {
	one, other := pacedAs(fair.Owner{teams, "sepsis", "ada"}, true), pacedAs(fair.Owner{teams, "stroke", "eve"}, true)
	if one.Group == other.Group || one.Class == "" || one.Class != other.Class {
		t.Errorf("teams of two challenges are paced as %v and %v", one, other)
	}
	for _, class := range []string{members, hospitals} {
		if pacing := pacedAs(fair.Owner{class, "north"}, true); pacing.Class == one.Class {
			t.Errorf("%s wait with the teams", class)
		}
	}
}

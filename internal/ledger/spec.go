package ledger

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/metrics"
	"github.com/tallyboard/tallyboard/internal/scorecard"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// Bounds on a challenge.
const (
	// MinHospitals is the least K that an organiser can choose.
	MinHospitals = 5
	// MaxModelBytes is the most that an organiser can allow a model.
	MaxModelBytes = 32 << 20

	maxFeatures = 8192
	minTimerMs  = 2_000
	maxTimerMs  = 3_600_000
)

// TestPanel returns the name of the panel that holds a challenge's test sets.
func TestPanel(challenge string) string { return pairID(challenge, "test") }

// Layout returns what a report on this challenge holds.
func Layout(spec *wire.ChallengeSpec) scorecard.Layout {
	return scorecard.Layout{Classes: len(spec.Classes), Bins: int(spec.Bins), Lanes: int(spec.Lanes), PerRecord: spec.PerRecord}
}

// CheckSpec refuses a challenge that could not be run, or not safely.
func CheckSpec(spec *wire.ChallengeSpec) error {
	if err := identity.CheckName(spec.GetName()); err != nil {
		return err
	}
	for _, check := range []func(*wire.ChallengeSpec) error{checkTexts, checkColumns, checkSettings, checkInference} {
		if err := check(spec); err != nil {
			return wire.Refuse(wire.Reason_REASON_MALFORMED, "challenge %s: %v", spec.Name, err)
		}
	}
	return nil
}

func checkTexts(spec *wire.ChallengeSpec) error {
	if err := CheckText("the title", spec.Title, 120); err != nil {
		return err
	}
	return CheckText("the description", strings.ReplaceAll(spec.Description, "\n", " "), 4000)
}

func checkColumns(spec *wire.ChallengeSpec) error {
	if len(spec.Features) < 1 || len(spec.Features) > maxFeatures {
		return fmt.Errorf("give 1 to %d features, not %d", maxFeatures, len(spec.Features))
	}
	if err := checkDistinct("column", append(slices.Clip(spec.Features), spec.Label)); err != nil {
		return err
	}
	if err := checkDistinct("class", spec.Classes); err != nil {
		return err
	}
	size := uint64(1)
	for _, side := range spec.Shape {
		size = min(size*uint64(side), maxFeatures+1)
	}
	if len(spec.Shape) > 3 || len(spec.Shape) > 0 && size != uint64(len(spec.Features)) {
		return fmt.Errorf("the shape must have at most 3 sides, whose product is the number of features, %d", len(spec.Features))
	}
	return Layout(spec).Validate()
}

func checkDistinct(what string, names []string) error {
	seen := map[string]bool{}
	for _, name := range names {
		if name == "" || seen[name] {
			return fmt.Errorf("each %s needs a name of its own, and %.60q is not one", what, name)
		}
		if err := CheckText("the name of a "+what, name, 64); err != nil {
			return err
		}
		seen[name] = true
	}
	return nil
}

func checkSettings(spec *wire.ChallengeSpec) error {
	switch {
	case len(spec.Organiser) != ed25519.PublicKeySize:
		return fmt.Errorf("give the organiser's card")
	case int(spec.DefaultClass) >= len(spec.Classes):
		return fmt.Errorf("the default class must be one of the classes")
	case spec.MinHospitals < MinHospitals || spec.MinHospitals > maxSeats:
		return fmt.Errorf("min_hospitals must be from %d to %d, not %d", MinHospitals, maxSeats, spec.MinHospitals)
	case spec.SilenceMs < minTimerMs || spec.StallMs < spec.SilenceMs || spec.StallMs > maxTimerMs:
		return fmt.Errorf("silence must be at least %d s, and stall from that to %d s", minTimerMs/1000, maxTimerMs/1000)
	case spec.MaxModelBytes < 1 || spec.MaxModelBytes > MaxModelBytes:
		return fmt.Errorf("max_model_bytes must be from 1 to %d", MaxModelBytes)
	case spec.MaxModelCost < 1:
		return fmt.Errorf("give max_model_cost")
	}
	return metrics.CheckRanking(spec.RankBy, len(spec.Classes), int(spec.Bins))
}

// CheckText refuses text that is too long, or that could take over a terminal.
// It goes by code point, not by Unicode's tables, which differ between versions of Go.
func CheckText(what, text string, maxBytes int) error {
	unsafe := func(r rune) bool {
		return unicode.IsControl(r) || 0x2028 <= r && r <= 0x202e || 0x2066 <= r && r <= 0x2069
	}
	if len(text) > maxBytes || !utf8.ValidString(text) || strings.ContainsFunc(text, unsafe) {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "%s must be plain text of at most %d bytes", what, maxBytes)
	}
	return nil
}

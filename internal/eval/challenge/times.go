package challenge

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const defaultFinalPatience = 10 * time.Minute

// Time is a moment with its zone, so that members in different places read one file alike.
type Time struct{ time.Time }

// UnmarshalTOML takes a date-time, or the same as a string.
func (t *Time) UnmarshalTOML(value any) error {
	switch v := value.(type) {
	case time.Time:
		// The library marks a time with no zone by the name of its location.
		t.Time = v
		if !strings.HasSuffix(v.Location().String(), "-local") {
			return nil
		}
	case string:
		if t.UnmarshalText([]byte(v)) == nil {
			return nil
		}
	}
	return errors.New("give a date and a time with its zone, such as 2030-03-01T12:00:00Z")
}

func (t *Time) ms() int64 {
	if t == nil {
		return 0
	}
	return t.UnixMilli()
}

func timeOf(ms int64) *Time {
	if ms == 0 {
		return nil
	}
	return &Time{time.UnixMilli(ms).UTC()}
}

// HasFinal reports whether the challenge ends with a final. One that closes does unless it says otherwise,
// because a board that teams can probe, and on which the luckiest of many tries leads, should not decide the ranking.
func (f *File) HasFinal() bool {
	if f.Final != nil {
		return *f.Final
	}
	return f.Closes != nil && f.ExternalModel == nil
}

func (f *File) setTimes(spec *wire.ChallengeSpec) (err error) {
	spec.OpensMs, spec.ClosesMs, spec.FinalShortlist = f.Opens.ms(), f.Closes.ms(), f.FinalShortlist
	spec.NoBoard = !*cmp.Or(f.Leaderboard, new(true))
	spec.SealedFinal, spec.CentredRound = *cmp.Or(f.SealedFinal, &spec.NoBoard), f.CentredRound
	switch {
	case spec.NoBoard && !spec.SealedFinal:
		return errors.New("with leaderboard = false, only a sealed final can score the models; leave out sealed_final = false")
	case spec.SealedFinal && f.Closes == nil:
		return errors.New("a sealed final starts at the close, so say when that is, as in closes = 2030-06-01T17:00:00Z")
	case spec.SealedFinal && !f.HasFinal():
		return errors.New("a sealed final is a final; leave out final = false")
	}
	if f.HasFinal() {
		spec.FinalPatienceMs, err = milliseconds("final_patience", f.FinalPatience, max(defaultFinalPatience, time.Duration(spec.StallMs)*time.Millisecond))
		spec.FinalPatienceMs = max(spec.FinalPatienceMs, 1) // too short, where 0 would mean no final
	} else if f.FinalPatience != "" {
		err = errors.New("final_patience is for a challenge with a final")
	}
	return err
}

func patienceOf(spec *wire.ChallengeSpec) string {
	if !form.HasFinal(spec) {
		return ""
	}
	return (time.Duration(spec.FinalPatienceMs) * time.Millisecond).String()
}

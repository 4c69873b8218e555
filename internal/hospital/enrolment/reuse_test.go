package enrolment

import (
	"cmp"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The terms here include some that the ledger refuses, since a hospital must not depend on that.
func TestRecordsServeALaterChallengeOnlyWholeAndOnTheSameTerms(t *testing.T) {
	const patients = "id,x,y\na,1,well\nb,2,ill\nc,3,ill\n"
	noise := func(left uint32) *wire.Noise { return &wire.Noise{Budget: 1e9, Delta: 1e-6, LeftPerMille: left} }
	for name, c := range map[string]struct {
		firstPanel, panel, file string
		change                  func(first, later *wire.ChallengeSpec)
		firstNeverOpens         bool
		want                    string
	}{
		"the same file":                 {},
		"other columns, labels, order":  {file: "id,z,y\nc,7,well\na,8,well\nb,9,ill\n", change: func(_, l *wire.ChallengeSpec) { l.Features = []string{"z"} }},
		"no ids, and the same features": {file: "x,y\n3,well\n1,ill\n2,ill\n"},
		"a final for a final":           {firstPanel: "first/final", panel: "later/final"},
		"no ids, and other columns":     {file: "z,y\n1,well\n2,ill\n3,ill\n", change: func(_, l *wire.ChallengeSpec) { l.Features = []string{"z"} }, want: "exactly the patients"},
		"no ids, and one row twice":     {file: "x,y\n1,well\n1,ill\n2,ill\n", want: "exactly the patients"},
		"a subset":                      {file: "id,x,y\na,1,well\nb,2,ill\n", want: "exactly the patients"},
		"one more":                      {file: patients + "d,4,ill\n", want: "exactly the patients"},
		"one exchanged":                 {file: "id,x,y\na,1,well\nb,2,ill\nd,3,ill\n", want: "exactly the patients"},
		"a challenge that does not ask": {change: func(_, l *wire.ChallengeSpec) { l.SameRecordsAs = "" }, want: "shares records with"},
		"one that names another":        {change: func(_, l *wire.ChallengeSpec) { l.SameRecordsAs = "third" }, want: "shares records with"},
		"a final for an open board":     {firstPanel: "first/final", want: "shares records with"},
		"an open board for a final":     {panel: "later/final", want: "shares records with"},
		"training":                      {firstPanel: form.TrainingPanel("first"), panel: form.TrainingPanel("later"), want: "shares records with"},
		"exact counts after noise":      {change: func(_, l *wire.ChallengeSpec) { l.Noise = nil }, want: "exact counts would undo"},
		"noise beside exact counts":     {change: func(f, _ *wire.ChallengeSpec) { f.Noise = nil }, want: "no privacy budget can hold"},
		"more than was left":            {change: func(_, l *wire.ChallengeSpec) { l.Noise.LeftPerMille-- }, want: "have left 400"},
		"a larger budget":               {change: func(_, l *wire.ChallengeSpec) { l.Noise.Budget++ }, want: "one privacy budget"},
		"after one that never opened":   {change: func(_, l *wire.ChallengeSpec) { l.SameRecordsAs, l.Noise = "", nil }, firstNeverOpens: true},
	} {
		t.Run(name, func(t *testing.T) {
			firstSpec, laterSpec := ht.Spec("first"), ht.Spec("later")
			firstSpec.Noise, laterSpec.Noise, laterSpec.SameRecordsAs = noise(400), noise(600), "first"
			if c.change != nil {
				c.change(firstSpec, laterSpec)
			}
			on := func(panel string, spec *wire.ChallengeSpec, file string) *standing {
				path := ht.WriteFile(t, "records.csv", file)
				set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), path, panel, spec))
				return &standing{Listing: settings.Listing{Challenge: spec.Name, Panel: panel, Path: path}, set: set}
			}
			first, later := on(cmp.Or(c.firstPanel, "first/test"), firstSpec, patients), on(cmp.Or(c.panel, "later/test"), laterSpec, cmp.Or(c.file, patients))
			first.enrolment, first.neverOpens = &wire.Enrolment{Commitment: first.set.Commitment}, c.firstNeverOpens
			judge([]*standing{first, later})
			ht.WantError(t, later.problem, cmp.Or(c.want, errUnenrolled.Error()))

			// Had it got onto the ledger all the same, the hospital would not report on it.
			later.enrolment, later.problem = &wire.Enrolment{Commitment: later.set.Commitment}, nil
			judge([]*standing{first, later})
			ht.WantError(t, first.problem, "")
			ht.WantError(t, later.problem, c.want)
		})
	}
}

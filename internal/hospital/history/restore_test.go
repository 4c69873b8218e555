package history

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/site"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// A restoreWitness is a member that is asked for the last restore.
type restoreWitness struct {
	wireconnect.HospitalServiceClient
	height uint64
	names  []string
	delay  time.Duration
	down   bool
	starts time.Time
}

func (w restoreWitness) GetRestore(ctx context.Context, _ *wire.Empty) (*wire.Restore, error) {
	if w.down || time.Now().Before(w.starts) || !wait.For(ctx, w.delay) {
		return nil, errors.New("out of reach")
	}
	return &wire.Restore{Height: w.height, Challenges: slices.Clone(w.names)}, nil
}

// Of the members that know of no restore, one may lie, and another may not have started since, or may have started on an empty disk.
func TestAHospitalRulesOutARestoreOnlyOnTheWordOfAQuorum(t *testing.T) {
	var (
		none, knows = restoreWitness{}, restoreWitness{height: 7}
		slow, down  = restoreWitness{height: 7, delay: 10 * time.Second}, restoreWitness{down: true}
		hung        = restoreWitness{delay: time.Hour}
		starting    = restoreWitness{starts: time.Date(2000, 1, 1, 0, 0, 5, 0, time.UTC)} // a bubble's clock begins 5 s before
	)
	for name, c := range map[string]struct {
		members []restoreWitness
		height  uint64
		refusal string
	}{
		"a witness is slow":      {members: []restoreWitness{none, none, knows, slow}, height: 7},
		"both are slow":          {members: []restoreWitness{none, none, slow, slow}, height: 7},
		"a witness is away":      {members: []restoreWitness{none, none, knows, down}, refusal: "3 of 4 members answered, of whom 1 knew of a restore"},
		"no restore, one down":   {members: []restoreWitness{none, none, none, down}},
		"one is starting":        {members: []restoreWitness{none, none, starting, down}},
		"no restore, one hung":   {members: []restoreWitness{none, none, none, hung}},
		"no restore, one liar":   {members: []restoreWitness{knows, none, none, none}},
		"a survivor, one hung":   {members: []restoreWitness{none, knows, knows, hung}, height: 7},
		"a restore, and no more": {members: []restoreWitness{down, knows, knows, knows}, height: 7},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := &Memory{site: new(site.Site)}, time.Now()
			for _, w := range c.members {
				s.site.Members = append(s.site.Members, &site.Member{Hospital: w})
			}
			got, err := s.lastRestore(t.Context())
			if got.GetHeight() != c.height || (err == nil) != (c.refusal == "") || (err != nil && !strings.Contains(err.Error(), c.refusal)) || (err == nil && time.Since(began) >= site.AskTimeout) {
				t.Errorf("%s: after %v, the restore is at %d, with the error %v", name, time.Since(began), got.GetHeight(), err)
			}
		})
	}
}

// After two restores, a liar and a member that has missed the second both tell of the first.
func TestAHospitalRulesOutASecondRestoreOnlyOnTheWordOfEnoughMembers(t *testing.T) {
	var (
		old, both     = []string{"old"}, []string{"new", "old"}
		first, nearly = restoreWitness{height: 7, names: old}, restoreWitness{height: 8, names: old}
		second, slow  = restoreWitness{height: 70, names: both}, restoreWitness{height: 70, names: both, delay: 10 * time.Second}
		same, late    = restoreWitness{height: 70, names: old}, restoreWitness{height: 70, names: old, delay: 10 * time.Second}
		other, down   = restoreWitness{height: 1, names: []string{"other"}}, restoreWitness{down: true}
	)
	for name, c := range map[string]struct {
		members      []restoreWitness
		seen, height uint64 // no height is a refusal
	}{
		"it has another challenge":     {[]restoreWitness{first, first, second, slow}, 0, 70},
		"a copy from between the two":  {[]restoreWitness{first, first, same, late}, 30, 70},
		"a witness is away":            {[]restoreWitness{first, first, second, down}, 0, 0},
		"heights differ, one down":     {[]restoreWitness{first, first, nearly, down}, 0, 7},
		"a copy from after, one down":  {[]restoreWitness{first, first, second, down}, 90, 7},
		"a liar widens":                {[]restoreWitness{first, first, first, second}, 0, 7},
		"all answer, and two disagree": {[]restoreWitness{first, first, second, other}, 0, 7},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Memory{site: new(site.Site)}
			s.height = c.seen
			for _, w := range c.members {
				s.site.Members = append(s.site.Members, &site.Member{Hospital: w})
			}
			if got, err := s.lastRestore(t.Context()); got.GetHeight() != c.height || (err != nil) != (c.height == 0) {
				t.Errorf("%s: the restore is at %d, with the error %v", name, got.GetHeight(), err)
			}
		})
	}
}

package hospital

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// A restoreWitness is a member that is asked for the last restore.
type restoreWitness struct {
	wireconnect.HospitalServiceClient
	height uint64
	delay  time.Duration
	down   bool
	starts time.Time
}

func (w restoreWitness) GetRestore(ctx context.Context, _ *wire.Empty) (*wire.Restore, error) {
	if w.down || time.Now().Before(w.starts) || !wait.For(ctx, w.delay) {
		return nil, errors.New("out of reach")
	}
	return &wire.Restore{Height: w.height}, nil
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
			s, began := new(site), time.Now()
			for _, w := range c.members {
				s.members = append(s.members, &member{hospital: w})
			}
			got, err := s.lastRestore(t.Context())
			if got.GetHeight() != c.height || (err == nil) != (c.refusal == "") || (err != nil && !strings.Contains(err.Error(), c.refusal)) || (err == nil && time.Since(began) >= askTimeout) {
				t.Errorf("%s: after %v, the restore is at %d, with the error %v", name, time.Since(began), got.GetHeight(), err)
			}
		})
	}
}

package bench

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// resize plays the operators who approve each change in the number of members. It returns why one has not come about.
func (d *driver) resize(ctx context.Context) error {
	cards, rosters := d.layout.Cards(d.trust), d.plan.Rosters()
	for i, resize := range d.plan.Resizes {
		change := &wire.Change{Roster: uint32(i), Threshold: uint32(identity.Quorum(resize.To))}
		for member, card := range cards {
			switch before, after := slices.Contains(rosters[i], member), slices.Contains(rosters[i+1], member); {
			case after && !before:
				change.Add = append(change.Add, card)
			case before && !after:
				change.Remove = append(change.Remove, card.Name)
			}
		}
		wait.Until(ctx, d.start.Add(resize.At.Duration()))
		d.say("%4.0f s: the operators approve a change to %d members", d.now().Seconds(), resize.To)
		if err := d.consortium.Change(ctx, change); err != nil {
			return fmt.Errorf("the change to %d members has not ended: %w", resize.To, err)
		}
		d.say("%4.0f s: there are %d members, with a key of their own; %q have left", d.now().Seconds(), resize.To, change.Remove)
	}
	return nil
}

package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// basePatience is how long a member at first has for each part of the base.
const basePatience = 5 * time.Second

// BaseState returns the last state under earlier rules, whose checkpoint is known to be true. The limit is on the wait for each part.
//
// A record that is left out shows only at the end, so all the parts come from one member. Each has its turn, and all have longer if any was slow.
func (c *Client) BaseState(ctx context.Context, limit Limit, base *wire.Checkpoint) (*merkletree.Memory, error) {
	for patience := basePatience; ; patience *= 2 {
		var failures error
		for _, m := range c.preferred() {
			store, api, part := new(merkletree.Memory), wireconnect.NewRecoveryServiceClient(m.charged, m.link.URL, link.Calling(link.MaxRequest)), uint32(0)
			next := func() (*wire.SnapshotPart, error) {
				asking, cancel := limit(ctx)
				defer cancel()
				asking, stop := context.WithTimeoutCause(asking, patience, errPassedOver)
				defer stop()
				part++
				answer, err := api.GetBase(asking, &wire.BaseRequest{Part: part})
				if err != nil {
					return nil, errors.Join(err, context.Cause(asking))
				}
				return answer, nil
			}
			err := link.ReadSnapshot(base, next, func(writes []merkle.Write) error { store.Apply(writes); return nil })
			if err == nil {
				return store, nil
			}
			failures = errors.Join(failures, fmt.Errorf("%s: %w", m.card.Name, err))
		}
		if !errors.Is(failures, errPassedOver) || ctx.Err() != nil {
			return nil, fmt.Errorf("no member gave the state from before the upgrade: %w", failures)
		}
	}
}

var errPassedOver = errors.New("it was slow")

package client

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// spread gives an entry to members until f+1 have dealt with it, counting the carrier that says it has got it in. One of those is honest,
// so a liar that accepts an entry and drops it only delays it. If the carrier told the truth, the others refuse the same bytes, and order nothing.
func (c *Client) spread(signed *wire.Signed, carrier *member) {
	ctx, cancel := context.WithTimeout(c.life, letterLife)
	defer cancel()
	give := func(ctx context.Context, m *member) (dealtWith bool, err error) {
		if m == carrier {
			return true, nil
		}
		_, err = m.api.Post(ctx, signed)
		if link.Refusal(err) != nil {
			return true, nil
		}
		return err == nil, err
	}
	// Its sender sees from the ledger whether the entry counted.
	_, _ = askSeveral(ctx, c, &pace{least: writeDelay}, c.present().faulty()+1, nil, give, func(dealtWith bool) (bool, error) { return dealtWith, nil })
}

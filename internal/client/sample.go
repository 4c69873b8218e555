package client

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// PublishSample puts an admitted challenge's sample data on the ledger, with a member's or the organiser's key.
// It is safe to call again.
func (c *Client) PublishSample(ctx context.Context, challenge string, file []byte) error {
	for _, part := range ledger.SampleParts(challenge, file) {
		entry := &wire.Entry{Step: &wire.Entry_SamplePart{SamplePart: part}}
		err := c.enact(ctx, entry, aboutSamplePart(challenge, part.Index), func(v *ledger.View) bool {
			_, err := v.SamplePart(challenge, part.Index)
			return err == nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Sample returns a challenge's sample data, checked against the hash in its spec.
func (c *Client) Sample(ctx context.Context, spec *wire.ChallengeSpec) ([]byte, error) {
	return ledger.JoinSample(spec, func(challenge string, index uint32) (*wire.SamplePart, error) {
		return lookUp(ctx, c, aboutSamplePart(challenge, index), func(v *ledger.View) (*wire.SamplePart, error) { return v.SamplePart(challenge, index) })
	})
}

func aboutSamplePart(challenge string, index uint32) *wire.Query {
	return &wire.Query{About: &wire.Query_SamplePart{SamplePart: &wire.SamplePart{Challenge: challenge, Index: index}}}
}

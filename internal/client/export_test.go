package client

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// TeachDownloads makes the client take downloads to last so long, as a run of slow answers would.
func (c *Client) TeachDownloads(typical time.Duration) { c.downloads.typical.Store(int64(typical)) }

// TakeAsWide makes the client take any receipt of over so many bytes for a wide one.
func (c *Client) TakeAsWide(bytes int) { c.ordinaryReceipt = bytes }

// UncheckedReceipt returns what the first member sends of a receipt, apart from its reports.
func (c *Client) UncheckedReceipt(ctx context.Context, id []byte) ([]byte, error) {
	blob, err := c.fetchReceipt(ctx, c.present().members[0], &wire.ReceiptRequest{Submission: id, WithoutReports: true})
	if err != nil {
		return nil, err
	}
	leave, err := c.load(ctx, blob)
	if err != nil {
		return nil, err
	}
	leave()
	return blob.Data, nil
}

// AnyReceipt returns nil once some member has sent a whole answer.
func (c *Client) AnyReceipt(ctx context.Context, id []byte) error {
	fetch := func(ctx context.Context, m *member) (*heldBlob, error) {
		return c.fetchReceipt(ctx, m, &wire.ReceiptRequest{Submission: id, WithoutReports: true})
	}
	_, err := ask(ctx, c, &c.downloads, fetch, func(*heldBlob) (any, error) { return nil, nil })
	return err
}

// Nearest returns the link to the member that calls turn to first, or nil.
func (c *Client) Nearest() *link.Link {
	if m := c.near(); m != nil {
		return m.link
	}
	return nil
}

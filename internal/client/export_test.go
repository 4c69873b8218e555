package client

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// HaveSeen makes the client have seen a checkpoint just now, long after it last caught up.
func (c *Client) HaveSeen(at *wire.Checkpoint) { c.advance(markOf(at)) }

// TeachDownloads makes the client take downloads to last so long, as a run of slow answers would.
func (c *Client) TeachDownloads(typical time.Duration) { c.downloads.typical.Store(int64(typical)) }

// TakeAsWide makes the client take any panel whose records have over so many bytes for a wide one.
func (c *Client) TakeAsWide(bytes int) { c.ordinaryPanel = bytes }

// Complete gives use a receipt with the records that its outline lacks, and without its reports.
func (c *Client) Complete(ctx context.Context, encoded, id []byte, use func([]byte) error) error {
	return c.complete(ctx, encoded, id, func(context.Context, *outline) ([][]byte, error) { return nil, nil }, use)
}

// IsNearest reports whether the member in this place has won the last race.
func (c *Client) IsNearest(place int) bool { return c.near() == c.present().members[place] }

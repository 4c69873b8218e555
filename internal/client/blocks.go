package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Limit gives one call its time.
type Limit func(context.Context) (context.Context, context.CancelFunc)

// Blocks calls visit on each block after one checkpoint, up to and including another. The first
// is the ledger's genesis or one that the caller has reached before, and the second is a view's.
//
// Only the end of the hash chain is signed, so the pages are fetched from the last to the first. Each is then
// proved as it comes, and can come from any member. They wait in a temporary file until the first is there.
// The limit is on the wait for each page, however many there are.
func (c *Client) Blocks(ctx context.Context, limit Limit, after, upTo *wire.Checkpoint, visit func(*wire.Block) error) error {
	spool, err := os.CreateTemp("", "tallyboard-blocks-")
	if err != nil {
		return err
	}
	defer os.Remove(spool.Name())
	defer spool.Close()

	var (
		sizes []int
		end   int64
	)
	for last := markOf(upTo).Seen; last.Height > after.Height; {
		asking, cancel := limit(ctx)
		page, err := c.pageOfBlocks(asking, after, last)
		cancel()
		if err != nil {
			return fmt.Errorf("fetching the ledger's blocks: %w", err)
		}
		size, err := spool.Write(wire.Encode(page))
		if err != nil {
			return err
		}
		sizes, end = append(sizes, size), end+int64(size)
		last = link.Seen{Height: last.Height - uint64(len(page.Blocks)), History: page.Before}
	}
	for _, size := range slices.Backward(sizes) {
		end -= int64(size)
		data := make([]byte, size)
		if _, err := spool.ReadAt(data, end); err != nil {
			return err
		}
		if err := visitBlocks(data, visit); err != nil {
			return err
		}
	}
	return nil
}

// pageOfBlocks returns blocks that end with a known one, and go back no further than a checkpoint.
func (c *Client) pageOfBlocks(ctx context.Context, after *wire.Checkpoint, last link.Seen) (*wire.Blocks, error) {
	request, wanted := &wire.BlocksRequest{From: after.Height + 1, To: last.Height, FromEnd: true}, last.Height-after.Height
	return ask(ctx, c, &c.downloads,
		func(ctx context.Context, m *member) (*wire.Blocks, error) {
			page, err := m.api.GetBlocks(ctx, request)
			return page, unproved(err)
		},
		func(page *wire.Blocks) (*wire.Blocks, error) {
			count := uint64(len(page.Blocks))
			if count == wanted {
				page.Before = after.History
			}
			history, size := page.Before, 0
			for _, block := range page.Blocks {
				history, size = ledger.NextHistory(history, block), size+len(block)
			}
			if count > wanted || !bytes.Equal(history, last.History) {
				return nil, errors.New("the blocks do not lead to the signed checkpoint")
			}
			// Pages end at a known size, so that a liar cannot dole the blocks out one by one.
			if count < wanted && size < wire.FullBlocksBytes {
				return nil, errors.New("the page of blocks stops short")
			}
			return page, nil
		})
}

func visitBlocks(data []byte, visit func(*wire.Block) error) error {
	page, err := wire.Decode[wire.Blocks](data)
	if err != nil {
		return err
	}
	for _, data := range page.Blocks {
		block, err := wire.Decode[wire.Block](data)
		if err == nil {
			err = visit(block)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

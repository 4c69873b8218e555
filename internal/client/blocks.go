package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const pageTimeout = 20 * time.Second

// Blocks calls visit on each block after one checkpoint, up to and including another. The first
// is the ledger's genesis or one that the caller has reached before, and the second is a view's.
//
// Only the end of the hash chain proves a block. So the blocks wait in a temporary file, and
// visit sees none until all are proved. They come from one member, who is to blame if they fail.
func (c *Client) Blocks(ctx context.Context, after, upTo *wire.Checkpoint, visit func(*wire.Block) error) error {
	spool, err := os.CreateTemp("", "tallyboard-blocks-")
	if err != nil {
		return err
	}
	defer os.Remove(spool.Name())
	defer spool.Close()

	for failures := 0; ; failures++ {
		m := c.preferred()[0]
		err := spoolBlocks(ctx, m, after, upTo, spool)
		if err == nil {
			return visitBlocks(spool, visit)
		}
		if _, local := errors.AsType[*os.PathError](err); local {
			return err
		}
		m.fail(err)
		if !wait.For(ctx, backoff(failures)) {
			return fmt.Errorf("no member gave the ledger's blocks (%w); the last one asked was %s: %.200v", context.Cause(ctx), m.card().Name, err)
		}
	}
}

func spoolBlocks(ctx context.Context, m *member, after, upTo *wire.Checkpoint, spool *os.File) error {
	if _, err := spool.Seek(0, io.SeekStart); err != nil {
		return err
	}
	if err := spool.Truncate(0); err != nil {
		return err
	}
	height, history := after.Height, after.History
	for height < upTo.Height {
		pageCtx, cancel := context.WithTimeout(ctx, pageTimeout)
		request := &wire.BlocksRequest{From: height + 1, To: upTo.Height}
		page, err := m.api.GetBlocks(pageCtx, request)
		// Starting again elsewhere would only add to the load.
		for link.RetryAfter(err) > 0 && wait.For(pageCtx, link.RetryAfter(err)) {
			page, err = m.api.GetBlocks(pageCtx, request)
		}
		cancel()
		if err != nil {
			return err
		}
		if len(page.Blocks) == 0 {
			return errors.New("it has too few blocks")
		}
		for _, block := range page.Blocks {
			height, history = height+1, ledger.NextHistory(history, block)
		}
		if _, err := protodelim.MarshalTo(spool, page); err != nil {
			return err
		}
	}
	if !bytes.Equal(history, upTo.History) {
		return falseAnswer(errors.New("the blocks do not lead to the signed checkpoint"))
	}
	return nil
}

func visitBlocks(spool *os.File, visit func(*wire.Block) error) error {
	if _, err := spool.Seek(0, io.SeekStart); err != nil {
		return err
	}
	pages := bufio.NewReader(spool)
	for {
		page := new(wire.Blocks)
		if err := (protodelim.UnmarshalOptions{MaxSize: link.MaxResponse}).UnmarshalFrom(pages, page); err == io.EOF {
			return nil
		} else if err != nil {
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
	}
}

package e2e

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/klauspost/compress/zstd"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// eachWholeBlock is eachBlock with the entries that were refused too, which only consensus keeps, and
// only for its last 500 blocks. So blocks older than 400 come without them. It asks the first member that is running.
func (c *cluster) eachWholeBlock(visit func(*wire.Block)) {
	c.t.Helper()
	running := 0
	for c.Members[running].PID() == 0 {
		running++
	}
	l := c.doors(c.keyOf(c.Members[running]))[running].link
	source := wireconnect.NewRecoveryServiceClient(l, l.URL)
	decoder, err := zstd.NewReader(nil)
	ok(c.t, err)
	defer decoder.Close()
	view, err := c.Client.Consortium(c.ctx)
	ok(c.t, err)
	var page []*wire.Decision
	c.eachBlock(func(kept *wire.Block) {
		if kept.Height+400 < view.At().Height {
			visit(kept)
			return
		}
		if len(page) == 0 {
			c.await(func() error {
				decisions, err := source.GetDecisions(c.ctx, &wire.Moment{Height: kept.Height - 1})
				page = decisions.GetDecisions()
				return errors.Join(err, atLeast(1, len(page), "blocks are held by consensus"))
			})
		}
		var decided cmtproto.Block
		ok(c.t, decided.Unmarshal(page[0].Block))
		page = page[1:]
		for _, pack := range decided.Data.Txs {
			data, err := decoder.DecodeAll(pack, nil)
			ok(c.t, err)
			whole, err := wire.Decode[wire.Block](data)
			ok(c.t, err)
			kept.Entries = whole.Entries
		}
		visit(kept)
	})
}

// A member's key signs 60 MB of vouches for nothing, at the rate that its peers allow.
func TestSignedJunkStaysOutOfTheLedgerAndMostlyOutOfConsensus(t *testing.T) {
	const entryBytes = 200 << 10
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.Members[3].Kill()
	enemy := c.keyOf(c.Members[3])
	var streams []*link.Stream
	for _, d := range c.doors(enemy)[:3] {
		stream, err := d.link.Open(c.ctx, link.GossipStream)
		ok(t, err)
		defer stream.Close()
		go func() { _, _ = stream.Next() }()
		streams = append(streams, stream)
	}
	began, s := time.Now(), c.submit(k.linear(0))
	for range 100 {
		for _, stream := range streams {
			junk := &wire.ReportRef{Tally: s.tally, Hash: make([]byte, entryBytes)}
			rand.Read(junk.Hash)
			entry := enemy.SignEntry(c.Trust.ID, &wire.Entry{Step: &wire.Entry_Vouch{Vouch: &wire.Vouch{Reports: []*wire.ReportRef{junk}}}})
			ok(t, stream.Send(&wire.GossipMessages{Messages: []*wire.GossipMessage{{Is: &wire.GossipMessage_Entry{Entry: wire.Encode(entry)}}}}))
		}
		time.Sleep(200 * time.Millisecond)
	}
	c.scoreOver(5, s, c.submit(k.linear(1)))
	junkIn := func(blocks func(func(*wire.Block))) (size int) {
		blocks(func(block *wire.Block) {
			for _, entry := range block.Entries {
				if len(entry) > entryBytes {
					size += len(entry)
				}
			}
		})
		return size
	}
	kept, ordered := junkIn(c.eachBlock), junkIn(c.eachWholeBlock)
	// Each of three members trusts a peer for a mebibyte, and forgives an eighth of that each second.
	if most := int(3 * (1 + time.Since(began).Seconds()/8) * (1 << 20)); kept > 0 || ordered == 0 || ordered > most {
		t.Errorf("the ledger keeps %d bytes of junk, and consensus has ordered %d, where %d are allowed", kept, ordered, most)
	}
	c.succeed("is in order", "audit", "--trust", c.TrustFile())
}

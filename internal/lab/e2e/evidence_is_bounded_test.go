package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// evidenceSource gives whatever blobs it has been handed, and nothing else.
type evidenceSource struct {
	wireconnect.UnimplementedPublicServiceHandler
	blobs sync.Map
}

func (e *evidenceSource) GetEvidence(ctx context.Context, request *wire.EvidenceRequest) (*wire.Blob, error) {
	if blob, found := e.blobs.Load(string(request.Hash)); found {
		return &wire.Blob{Data: blob.([]byte)}, nil
	}
	return e.UnimplementedPublicServiceHandler.GetEvidence(ctx, request)
}

// selfAccuser puts a liar in a member's place. The result makes it accuse itself over a published score,
// with a share that has so many bytes of junk for a proof.
func (c *cluster) selfAccuser(liar int) func(s submission, junk int) {
	source, mux := new(evidenceSource), http.NewServeMux()
	mux.Handle(wireconnect.NewPublicServiceHandler(source))
	c.serveAs(liar, mux)
	key, vouch, honest := c.keyOf(c.Members[liar]), c.voucherAs(liar), c.doors(nil)[0]
	return func(s submission, junk int) {
		blob, err := honest.GetReceipt(c.ctx, &wire.ReceiptRequest{Tally: s.tally, Short: true})
		ok(c.t, err)
		receipt := new(wire.Receipt)
		ok(c.t, wire.Unmarshal(blob.Data, receipt))
		share, err := wire.Decode[wire.Share](receipt.Shares.Shares[0].Payload)
		ok(c.t, err)
		share.Proved = make([]byte, junk)
		evidence := wire.Encode(key.Sign(c.Trust.ID, share))
		source.blobs.Store(string(wire.Hash(evidence)), evidence)
		// A refusal is one way to be safe.
		_ = vouch(&wire.Vouch{FalseShares: []*wire.ShareRef{{Tally: s.tally, Member: uint32(liar), Hash: wire.Hash(evidence)}}})
	}
}

func (c *cluster) evidenceBytes(member int, s submission) int64 {
	info, err := os.Stat(filepath.Join(c.Members[member].Data(), "evidence", hex.EncodeToString(s.id)))
	if err != nil {
		return 0
	}
	return info.Size()
}

// One member of four accuses itself over each score that was ever published.
func TestOneLyingMemberCannotFillTheOthersDisksWithFalseShares(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	saved := c.submitAll(k.linears(0, 8)...)
	c.scoreOver(5, saved...)
	accuse := c.selfAccuser(3)
	held := func(member int) (total int64) {
		for _, s := range saved {
			total += c.evidenceBytes(member, s)
		}
		return total
	}
	before, began := held(0), time.Now()
	for _, s := range saved {
		accuse(s, 32<<20)
		time.Sleep(time.Second)
	}
	time.Sleep(5 * time.Second)
	for member := range 3 {
		if after := held(member); after > 2*before {
			t.Errorf("in %v, the evidence of %d scores on %s went from %d KiB to %d MiB",
				time.Since(began).Round(time.Second), len(saved), c.Members[member].Name, before>>10, after>>20)
		}
	}
}

// The same with disks of 32 MiB, to show what a full one costs.
func TestOneLyingMemberCannotStopTheOthersWithFalseShares(t *testing.T) {
	k := newTask("sepsis", 5)
	c := layOut(t, setup{tasks: []*task{k}, mayStop: true})
	for _, n := range c.Members[:3] {
		c.smallDisk(n)
	}
	ok(t, c.Up(c.ctx, nil))
	s := c.submit(k.linear(0))
	c.scoreOver(5, s)
	c.selfAccuser(3)(s, 32<<20)
	for timeout := time.After(10 * time.Second); ; {
		select {
		case crash := <-c.Crashes():
			t.Errorf("%.600v", crash)
		case <-timeout:
			return
		}
	}
}

// A hospital sends each member a false report of its own, as large as a stream allows, on each tally.
func TestOneHospitalCannotFillMembersDisksWithFalseReports(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	honest := c.submit(k.linear(0))
	c.scoreOver(5, honest)
	c.Hospitals[4].Kill()
	key := c.keyOf(c.Hospitals[4])
	doors := c.doors(key)
	s := c.submit(k.linear(1))
	var sending sync.WaitGroup
	for _, d := range doors {
		junk := make([]byte, wire.MaxReportBytes-1024)
		rand.Read(junk[:32])
		blob := wire.Encode(key.Sign(c.Trust.ID, &wire.Report{Tally: s.tally, TallyId: s.id, Proved: junk}))
		sending.Go(func() { _ = d.deliver(c.ctx, blob) })
	}
	sending.Wait()
	time.Sleep(5 * time.Second)
	for member, n := range c.Members {
		if usual, now := c.evidenceBytes(member, honest), c.evidenceBytes(member, s); now > 3*usual {
			t.Errorf("%s keeps %d KiB for an ordinary score, and %d MiB for this one", n.Name, usual>>10, now>>20)
		}
	}
}

// Once a score has large evidence beside its shares, a stranger asks one member for its short receipt, many times at once.
func TestAReceiptCostsNoMoreMemoryForTheEvidenceBesideItsShares(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	s := c.submit(k.linear(0))
	c.scoreOver(5, s)
	c.selfAccuser(3)(s, 32<<20)
	time.Sleep(6 * time.Second)
	before, stranger := c.peakMiBOf(c.Members[0]), c.doors(nil)[0]
	const requests = 150
	var asking sync.WaitGroup
	for range requests {
		asking.Go(func() { _, _ = stranger.GetReceipt(c.ctx, &wire.ReceiptRequest{Tally: s.tally, Short: true}) })
	}
	asking.Wait()
	t.Logf("%d requests took the member from %d MiB to %d MiB", requests, before, c.peakMiBOf(c.Members[0]))
	if peak := c.peakMiBOf(c.Members[0]); peak >= memberLimit>>20 {
		t.Errorf("a member reached %d MiB", peak)
	}
}

// A member sends one peer entries that are random bytes, within the rate that it is allowed.
func TestOneLyingMemberCannotFillTheLedgerWithJunk(t *testing.T) {
	if bugtest.StillOpen(t, "R1") {
		return
	}
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	var streams []*link.Stream
	for _, d := range c.doors(c.keyOf(c.Members[3]))[:3] {
		stream, err := d.link.Open(c.ctx, link.GossipStream)
		ok(t, err)
		defer stream.Close()
		go func() { _, _ = stream.Next() }()
		streams = append(streams, stream)
	}
	mark, began := []byte("junk from a member"), time.Now()
	for range 100 {
		for _, stream := range streams {
			junk := make([]byte, 200<<10)
			rand.Read(junk)
			copy(junk, mark)
			_ = stream.Send(&wire.GossipMessages{Messages: []*wire.GossipMessage{{Is: &wire.GossipMessage_Entry{Entry: junk}}}})
		}
		time.Sleep(200 * time.Millisecond)
	}
	took, archived := time.Since(began), 0
	c.eachBlock(func(block *wire.Block) {
		for _, entry := range block.Entries {
			if bytes.HasPrefix(entry, mark) {
				archived += len(entry)
			}
		}
	})
	if archived > 0 {
		t.Errorf("in %v, %d MiB of unsigned random bytes went into blocks, which every member keeps for good: %.0f GB a day",
			took.Round(time.Second), archived>>20, float64(archived)/took.Seconds()*86400/1e9)
	}
}

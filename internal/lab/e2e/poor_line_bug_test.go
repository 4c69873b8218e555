package e2e

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type uplinkConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c uplinkConn) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// The line carries 4 kB a second, so the second model needs 6 s of it.
func TestASmallModelIsSavedOverALineOf32Kilobits(t *testing.T) {
	if bugtest.StillOpen(t, "Q36") {
		return
	}
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	var sent atomic.Int64
	routes := c.behind(0.032)
	routes.Dial = func(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		return uplinkConn{conn, &sent}, err
	}
	team, err := client.New(c.Trust, c.Teams[0].Key, routes)
	ok(t, err)
	defer team.Close()
	for _, m := range []*model{k.linear(1), paddedWithNoise(k.linear(2), 24<<10)} {
		ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
		sent.Store(0)
		_, err = team.Submit(ctx, c.Teams[0].Key, "sepsis", m.file, "")
		cancel()
		if err != nil {
			t.Fatalf("a model of %d bytes, after %d were sent: %v", len(m.file), sent.Load(), err)
		}
	}
}

func TestAnUploadGoesOnAfterItsMemberRestarts(t *testing.T) {
	if bugtest.StillOpen(t, "Q37") {
		return
	}
	const sent = 64 << 10
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	key, request := c.Teams[0].Key, c.request(c.Teams[0].Key, padded(k.linear(1), 1<<20))
	submission, _ := wire.Decode[wire.Submission](request.Submission.Payload)
	submission.ModelBytes = uint32(len(request.Model))
	ticket := key.Sign(c.Trust.ID, &wire.UploadTicket{Member: c.Trust.Genesis.Members[0].Key, Model: submission.Model, ModelBytes: submission.ModelBytes})
	heldAfter := func(data []byte) (held *wire.Held) {
		d := c.doors(key)[0]
		c.await(func() (err error) {
			held, err = d.PutPart(c.ctx, &wire.ModelPart{Ticket: ticket.Signature, Submission: key.Sign(c.Trust.ID, submission), Data: data})
			return err
		})
		return held
	}
	heldAfter(request.Model[:sent])
	if heldAfter(nil).Bytes != sent {
		bugtest.SetUpFailed(t, "the part was not kept for another connection")
	}
	c.Members[0].Stop()
	c.restart(c.Members[0])
	if held := heldAfter(nil).Bytes; held != sent {
		t.Errorf("the member had confirmed %d bytes, and now holds %d", sent, held)
	}
}

package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/verify/board"
)

// meteredConn adds what it reads to a total.
type meteredConn struct {
	net.Conn
	total *atomic.Int64
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.total.Add(int64(n))
	return n, err
}

// asNewReader returns what a new client reads, and how many bytes it took in for that.
func (c *cluster) asNewReader(read func(*client.Client) (*board.Board, error)) (*board.Board, int64) {
	var total atomic.Int64
	reader := lt.Must(client.New(c.Trust, nil, link.Routes{Dial: func(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		return meteredConn{conn, &total}, err
	}}))
	defer reader.Close()
	began := time.Now()
	b, err := read(reader)
	ok(c.t, err)
	c.t.Logf("%d scores took %v and %d kB", len(b.Scores), time.Since(began), total.Load()/1000)
	b.Height = 0
	return b, total.Load()
}

// With -aged-scores it times a longer one.
func TestANewReaderGetsTheTopOfALongBoardWithoutItsRows(t *testing.T) {
	c := layOut(t, setup{patience: 20 * time.Minute})
	c.age(cmp.Or(*agedScores, 3*board.LongBoard))
	c.restart(c.Members...)
	c.inviteNewTeam("first")
	whole, wholeBytes := c.asNewReader(func(r *client.Client) (*board.Board, error) { return r.Leaderboard(c.ctx, "sepsis") })
	check := func() error {
		top, topBytes := c.asNewReader(func(r *client.Client) (*board.Board, error) { return r.Top(c.ctx, "sepsis", 50) })
		if !bytes.Equal(lt.Must(json.Marshal(top)), lt.Must(json.Marshal(whole.Top(50)))) {
			t.Fatal("the top is not that of the whole board")
		}
		if topBytes > wholeBytes/3 {
			return errors.New("the reader fetched all the rows")
		}
		return nil
	}
	c.await(check)
	c.Members[1].Kill()
	c.await(check)
}

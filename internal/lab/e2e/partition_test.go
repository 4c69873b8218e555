package e2e

import (
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestACutOffMemberSaysThatItIsNotCurrent(t *testing.T) {
	k := newTask("sepsis", 5)
	cut := &cable{t: t, member: 3}
	c := start(t, setup{tasks: []*task{k}, configure: cut.route})
	d := c.doors(nil)[cut.member]
	c.scoreOver(5, c.submit(k.linear(1)))
	c.checkAgreement(k, 1)

	cut.Lock()
	mend := sync.OnceFunc(cut.Unlock)
	defer mend()
	missed := c.submit(k.linear(2))
	c.scoreOver(5, missed)

	// It has a state that a quorum signed, which would show an old board and deny the submission.
	_, readErr := d.Read(c.ctx, &wire.ReadRequest{Query: about(missed)})
	_, boardErr := d.GetBoard(c.ctx, &wire.BoardRequest{Challenge: k.file.Name})
	_, receiptErr := d.GetReceipt(c.ctx, &wire.ReceiptRequest{Submission: missed.id})
	for call, err := range map[string]error{"Read": readErr, "GetBoard": boardErr, "GetReceipt": receiptErr} {
		if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "current") {
			t.Errorf("%s gave %v", call, err)
		}
	}
	for range 8 {
		status, err := c.newClient().Status(c.ctx, missed.id)
		if err != nil || status.Stage != ledger.Published {
			t.Fatalf("a new client saw %+v, %v", status, err)
		}
	}

	mend()
	c.checkAgreement(k, 2)
	c.receiptFrom(d, missed)
}

// F270. The three that are up are a quorum, and two of them reach each other only through the third.
func TestScoresGoOnAfterRestartsAtTheEndsOfACutLink(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.Members[3].Kill()
	ends := c.Members[:2]
	each(ends, (*local.Node).Kill)
	nowhere := c.Trust.Genesis.Members[3]
	for i, n := range ends {
		cfg, err := member.ReadConfig(n.Config())
		ok(t, err)
		other := ends[1-i].Name
		cfg.Routes = link.Routes{API: map[string]string{other: nowhere.ApiAddress}, Ledger: map[string]string{other: nowhere.LedgerAddress}}
		ok(t, cfg.Write(n.Config()))
	}
	c.restart(ends...)
	c.scoreOver(5, c.submit(k.linear(1)))
	ends[0].Kill()
	c.restart(ends[0])
	c.scoreOver(5, c.submit(k.linear(2)))
}

// cable carries all traffic between one member and the others. Nothing passes while it is locked.
// Clients and hospitals still reach every member.
type cable struct {
	sync.RWMutex
	t      *testing.T
	member int
}

func (w *cable) route(c *local.Consortium, index int, cfg *member.Config) (err error) {
	cfg.Routes = link.Routes{API: map[string]string{}, Ledger: map[string]string{}}
	for peer, card := range c.Trust.Genesis.Members {
		if (peer == w.member) != (index == w.member) {
			var apiErr, ledgerErr error
			cfg.Routes.API[card.Name], apiErr = w.forward(card.ApiAddress)
			cfg.Routes.Ledger[card.Name], ledgerErr = w.forward(card.LedgerAddress)
			err = errors.Join(err, apiErr, ledgerErr)
		}
	}
	return err
}

// forward returns an address that leads through the cable to another.
func (w *cable) forward(to string) (string, error) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	w.t.Cleanup(func() { socket.Close() })
	go func() {
		for {
			near, err := socket.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			go w.carry(near, far)
			go w.carry(far, near)
		}
	}()
	return socket.Addr().String(), nil
}

func (w *cable) carry(from io.Reader, to io.WriteCloser) {
	defer to.Close()
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		if err == nil {
			w.RLock()
			_, err = to.Write(buffer[:n])
			w.RUnlock()
		}
		if err != nil {
			return
		}
	}
}

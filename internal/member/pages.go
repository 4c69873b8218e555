package member

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/web"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// servePages serves the web pages, if the settings ask for that, until stop is called.
func (m *member) servePages(name string) (stop func(), err error) {
	if m.config.Web.Listen == "" {
		return func() {}, nil
	}
	return web.Serve(m.config.Web, web.New(name, m.trust, pages{m}, m.log))
}

// pages is what the web pages may see of a member: no more than a stranger can ask of its API.
type pages struct{ m *member }

func (p pages) AwaitReadIndex(ctx context.Context) error {
	if err := p.m.isCaughtUp(ctx); err != nil {
		return err
	}
	return p.m.replica.AwaitReadIndex(ctx)
}

func (p pages) Read(read func(*ledger.View) error) error {
	return p.m.replica.ReadCertified(func(v *ledger.View, _ *replica.Reading) error { return read(v) })
}

func (p pages) Receipt(ctx context.Context, tally uint64, short bool) ([]byte, error) {
	if err := p.m.isCaughtUp(ctx); err != nil {
		return nil, err
	}
	blob, err := publicAPI{p.m}.GetReceipt(ctx, &wire.ReceiptRequest{Tally: tally, Short: short})
	return blob.GetData(), err
}

func (p pages) Heard(member uint32) (time.Time, uint64) { return p.m.replica.Heard(member) }

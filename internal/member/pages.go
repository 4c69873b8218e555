package member

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/api"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/web"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// servePages serves the web pages, if the settings ask for that, until stop is called.
func (m *member) servePages(name string) (stop func(), err error) {
	if m.config.Web.Listen == "" {
		return func() {}, nil
	}
	return web.Serve(m.config.Web, web.New(name, m.membership.Trust(), pages{m.api, m.replica}, m.log))
}

// pages is what the web pages may see of a member: what a stranger can ask of its API, and whom it hears.
type pages struct {
	api     *api.Server
	replica *replica.Replica
}

func (p pages) AwaitReadIndex(ctx context.Context) error { return p.api.AwaitReadIndex(ctx) }

func (p pages) Read(read func(*ledger.View) error) error {
	return p.replica.ReadCertified(func(v *ledger.View, _ *replica.Reading) error { return read(v) })
}

func (p pages) Receipt(ctx context.Context, request *wire.ReceiptRequest) (web.Download, error) {
	return p.api.Receipt(ctx, request)
}

func (p pages) Heard(member uint32) (time.Time, uint64) { return p.replica.Heard(member) }

func (p pages) HearsHospital(name string, members int) bool {
	return p.api.HearsHospital(name, members)
}

func (p pages) Now() time.Time { return p.replica.Now() }

func (p pages) Problem() string { return p.api.Recovery.Problem() }

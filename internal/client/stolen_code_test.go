package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/inbox"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// withInbox is a member that keeps requests to join in a real inbox.
type withInbox struct {
	scripted
	ledger *lt.Consortium
	inbox  atomic.Pointer[inbox.Inbox]
}

func (m *withInbox) Ask(_ context.Context, sent *wire.AskRequest) (*wire.Empty, error) {
	request, err := inbox.Check(m.ledger.Trust.ID, m.ledger.Trust.Latest(), sent)
	if err == nil {
		err = m.inbox.Load().Put(request)
	}
	if err != nil {
		return nil, link.Send(err)
	}
	return new(wire.Empty), nil
}

func TestAThiefThatComesSecondDoesNotShutTheRightfulHospitalOut(t *testing.T) {
	if bugtest.StillOpen(t, "K27") {
		return
	}
	c, routes := lt.New(4), link.Routes{API: map[string]string{}}
	reads := scripted{pick: func(*wire.Query) (*lt.Consortium, error) { return c, nil }, turn: make(chan struct{}, 1)}
	var members []*withInbox
	for _, id := range c.Everyone() {
		m, name := &withInbox{scripted: reads, ledger: c}, lt.MemberName(id)
		members, routes.API[name] = append(members, m), routesTo(t, c, m).API[name]
	}
	giveNewDisks := func(to []*withInbox) {
		for _, m := range to {
			m.inbox.Store(must(inbox.Open(t.TempDir())))
		}
	}
	c.Block()
	code, err := invitation.NewToAsk(c.Trust, c.Member(0), time.Now().Add(time.Hour))
	if err != nil {
		bugtest.SetUpFailed(t, err)
	}
	ask := func(name string) error {
		request := &wire.JoinRequest{Admit: &wire.JoinRequest_Hospital{Hospital: c.Key(name).Card(name)}}
		_, err := answeredBy(t, c, c.Key(name), reads).Ask(t.Context(), code, request, nil, routes)
		return err
	}
	giveNewDisks(members)
	if err := ask("riverside"); err != nil {
		bugtest.SetUpFailed(t, err)
	}
	giveNewDisks(members[2:]) // a member that was away lacks the request in the same way
	if ask("thief") == nil {
		bugtest.SetUpFailed(t, "the thief was not refused")
	}
	if err := ask("riverside"); err != nil {
		t.Error("the thief was refused, and now the rightful hospital is too:", err)
	}
}

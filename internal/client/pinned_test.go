package client_test

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

type trustSource struct {
	wireconnect.UnimplementedPublicServiceHandler
	answer func() *wire.Genesis
}

func (s trustSource) GetTrust(context.Context, *wire.TrustRequest) (*wire.TrustFile, error) {
	return &wire.TrustFile{Genesis: wire.Encode(s.answer())}, nil
}

func TestOnlyThePinnedTrustFileIsTaken(t *testing.T) {
	serve := func(answer func() *wire.Genesis) string {
		_, handler := wireconnect.NewPublicServiceHandler(trustSource{answer: answer})
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2 = true
		server.StartTLS()
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	trust := ledgertest.Found(1, 1).Trust
	moved := proto.CloneOf(trust.Genesis)
	moved.Members[0].ApiAddress = "liar.example:7400"
	for lie, genesis := range map[string]*wire.Genesis{"another consortium": ledgertest.Found(1, 1).Trust.Genesis, "another address": moved} {
		code := ledgertest.Must(invitation.New(trust))
		code.Addresses = []string{serve(func() *wire.Genesis { return genesis }), serve(func() *wire.Genesis { return trust.Genesis })}
		if got, err := client.FetchTrust(t.Context(), code, link.Routes{}); err != nil || !proto.Equal(got.Genesis, trust.Genesis) {
			t.Errorf("%s, and then the truth: %v", lie, err)
		}

		// A liar alone is asked again, until the caller gives up.
		ctx, giveUp := context.WithCancel(t.Context())
		first := make(chan struct{}, 1)
		code.Addresses = []string{serve(func() *wire.Genesis {
			select {
			case first <- struct{}{}:
			default:
				giveUp()
			}
			return genesis
		})}
		if _, err := client.FetchTrust(ctx, code, link.Routes{}); !errors.Is(err, client.ErrNoAnswer) {
			t.Errorf("%s alone: %v", lie, err)
		}
	}
}

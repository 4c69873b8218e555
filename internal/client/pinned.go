package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// trustPatience bounds one request for a trust file, so that a member which never answers cannot keep the others from being asked again.
const trustPatience = 15 * time.Second

// FetchTrust returns the trust file that an invitation code pins. It asks the code's members until one gives that very file, or ctx ends.
func FetchTrust(ctx context.Context, code *invitation.Code, routes link.Routes) (*identity.Trust, error) {
	links := map[string]*link.Link{}
	for _, address := range code.Addresses {
		l, err := link.DialUnpinned(address, routes)
		if err != nil {
			return nil, err
		}
		defer l.CloseIdleConnections()
		links[address] = l
	}
	defer progress.Begin(ctx, "fetching the trust file from the code's members", 0).End()
	var trouble error
	for failures := 0; ; failures++ {
		genesis, err := link.Hedge(ctx, code.Addresses, readDelay, func(ctx context.Context, address string) (*wire.Genesis, error) {
			genesis, err := fetchPinned(ctx, links[address], code.Pin)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", address, err)
			}
			return genesis, nil
		})
		if err == nil {
			return identity.NewTrust(genesis)
		}
		if trouble == nil || ctx.Err() == nil {
			trouble = err
		}
		if !wait.For(ctx, backoff(failures)) {
			return nil, fmt.Errorf("%w with the code's trust file; try again, or ask for a new code if these members have moved:\n%v", ErrNoAnswer, trouble)
		}
	}
}

func fetchPinned(ctx context.Context, l *link.Link, pin []byte) (*wire.Genesis, error) {
	ctx, cancel := context.WithTimeout(ctx, trustPatience)
	defer cancel()
	api := wireconnect.NewPublicServiceClient(link.Capped{Link: l, Bytes: form.MaxEntryBytes}, l.URL, link.Calling(form.MaxEntryBytes))
	file, err := api.GetTrust(ctx, &wire.TrustRequest{Hash: pin})
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(wire.Hash(file.Genesis), pin) {
		return nil, errors.New("its trust file is not the one that the code pins")
	}
	return wire.Decode[wire.Genesis](file.Genesis)
}

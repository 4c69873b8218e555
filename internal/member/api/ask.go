package api

import (
	"bytes"
	"context"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/inbox"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Ask takes a request only over a link that its code's key has made, so no member that has seen one can use that code at the others.
func (api publicAPI) Ask(ctx context.Context, sent *wire.AskRequest) (*wire.Empty, error) {
	var request *inbox.Request
	check := func() error {
		roster, err := replica.Get(api.Replica, (*ledger.View).Roster)
		if err == nil {
			request, err = inbox.Check(api.Replica.Trust.ID, roster, sent)
		}
		return err
	}
	if err := api.firmly(ctx, func() error { return api.inTurn(ctx, check) }); err != nil {
		return nil, err
	}
	if !bytes.Equal(link.Caller(ctx), request.Code) {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "only the holder of a code can ask with it")
	}
	if time.Now().After(request.Expires) {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "this code expired at %s; ask %s for another", request.Expires.Format(time.RFC3339), request.Inviter.Card.Name)
	}
	if rest := api.limits.asks.Take(string(request.Inviter.Card.Key), 1+len(sent.Sample)>>16); rest > 0 {
		return nil, link.Busy("too many requests to join are arriving", rest)
	}
	return new(wire.Empty), api.Inbox.Put(request)
}

// GetTrust needs no proof, since its caller has the file's hash. A member's code pins that member's own file, with the handovers so far.
func (api publicAPI) GetTrust(ctx context.Context, request *wire.TrustRequest) (file *wire.TrustFile, _ error) {
	if _, err := hashOf(request.Hash); err != nil {
		return nil, err
	}
	err := api.inTurn(ctx, func() (err error) {
		for genesis := range api.trustFiles(request.Hash) {
			if genesis != nil && bytes.Equal(wire.Hash(genesis), request.Hash) {
				file = &wire.TrustFile{Genesis: genesis}
				return nil
			}
		}
		file, err = replica.Get(api.Replica, func(v *ledger.View) (*wire.TrustFile, error) { return v.TrustFile(request.Hash) })
		return err
	})
	return file, err
}

// trustFiles yields the encoded files that a member's code with this hash may pin: this member's own, one that it has kept, and its own as of each handover.
func (api publicAPI) trustFiles(hash []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		genesis, handovers := proto.CloneOf(api.Replica.Trust.Genesis), api.Replica.Membership().Handovers
		wantsMore := yield(wire.Encode(genesis)) && yield(api.Inbox.Trust(hash))
		for known := len(handovers); wantsMore && known >= 0; known-- {
			genesis.Handovers = handovers[:known]
			wantsMore = yield(wire.Encode(genesis))
		}
	}
}

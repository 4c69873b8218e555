package member

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

func (m *member) handler() http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithConditionalHandlerOptions(readLimit),
		// Ciphertexts do not shrink, and trying costs more than checking their proofs.
		connect.WithCompression("gzip", nil, nil),
		m.calls,
		connect.WithInterceptors(errorCodes{}),
	)
	isMember := func(ctx context.Context) error { _, err := m.callingMember(ctx); return err }
	isHospital := func(ctx context.Context) error { _, err := m.callingHospital(ctx); return err }
	mux := http.NewServeMux()
	path, handler := wireconnect.NewRecoveryServiceHandler(recoveryAPI{m}, options)
	mux.Handle(path, only(handler, isMember))
	mux.Handle(wireconnect.RecoveryServiceGetLastVotesProcedure, handler)
	path, handler = wireconnect.NewPeerServiceHandler(peerAPI{m}, options)
	mux.Handle(path, only(handler, isMember, m.isFollowing))
	path, handler = wireconnect.NewHospitalServiceHandler(hospitalAPI{m}, options)
	mux.Handle(path, only(handler, m.isCaughtUp, isHospital))
	path, handler = wireconnect.NewPublicServiceHandler(publicAPI{m}, options)
	mux.Handle(path, only(handler, m.isCaughtUp))
	// Members that are rebuilding may each hold blobs that another waits for.
	mux.Handle(wireconnect.PublicServiceGetEvidenceProcedure, only(handler, func(ctx context.Context) error {
		if isMember(ctx) == nil {
			return nil
		}
		return m.isCaughtUp(ctx)
	}))
	return m.metered(mux)
}

// only turns a caller away before any of its request is read (rule 11).
func only(next http.Handler, conditions ...func(context.Context) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for _, condition := range conditions {
			if err := condition(r.Context()); err != nil {
				writeError(w, r, err)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

var errorWriter = connect.NewErrorWriter()

func writeError(w http.ResponseWriter, r *http.Request, err error) {
	_ = errorWriter.Write(w, r, withCode(err)) // it fails only if the caller is gone
}

func (m *member) callingMember(ctx context.Context) (*wire.Member, error) {
	if peer := identity.ByKey(*m.members.Load(), link.Caller(ctx)); peer != nil {
		return peer, nil
	}
	return nil, wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "this call is for members")
}

func (m *member) callingHospital(ctx context.Context) (string, error) {
	return read(m.replica, func(v *ledger.View) (string, error) {
		if party, _ := v.Party(link.Caller(ctx)); party.GetRevoked() {
			return "", ledger.Revoked(party)
		}
		return hospitalName(v, link.Caller(ctx))
	})
}

// hospitalName takes a revoked key too, since a seal may hold a report from before.
func hospitalName(v *ledger.View, key []byte) (string, error) {
	party, err := v.Party(key)
	if err != nil && wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND {
		return "", err
	}
	if party.GetRole() != wire.Role_ROLE_HOSPITAL {
		return "", wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "this key is not an admitted hospital's; send its card to the members")
	}
	return party.Name, nil
}

// readTally runs a function on a tally. Whoever names one may have heard of it from a quicker
// member, so it waits a moment for one that it does not know.
func (m *member) readTally(ctx context.Context, number uint64, use func(*ledger.View, *wire.Tally) error) error {
	for timeout := time.After(2 * time.Second); ; {
		advanced, found := m.replica.Advanced(), false
		err := m.replica.Read(func(v *ledger.View) error {
			t, err := v.Tally(number)
			if found = wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND; err != nil {
				return err
			}
			return use(v, t)
		})
		if found {
			return err
		}
		select {
		case <-advanced:
		case <-timeout:
			return replica.ErrNotCurrent
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// firmly runs a check, and lets a refusal stand only if it holds once this member is known to be current.
func (m *member) firmly(ctx context.Context, check func() error) error {
	err := check()
	switch wire.ReasonOf(err) {
	case wire.Reason_REASON_UNSPECIFIED, wire.Reason_REASON_MALFORMED, wire.Reason_REASON_BAD_SIGNATURE, wire.Reason_REASON_BAD_MODEL:
		return err // no later state could change these
	}
	if err := m.replica.AwaitReadIndex(ctx); err != nil {
		return err
	}
	return check()
}

// errorCodes gives each handler's error the code that tells a caller what to do.
type errorCodes struct{}

func (errorCodes) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, withCode(err)
	}
}

func (errorCodes) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return withCode(next(ctx, stream))
	}
}

func (errorCodes) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func withCode(err error) error {
	// Only this member's own verdict may travel as one: a peer's error is not passed on as it is.
	switch _, coded := err.(*connect.Error); {
	case err == nil || coded:
		return err
	case wire.ReasonOf(err) != wire.Reason_REASON_UNSPECIFIED:
		return link.Send(err)
	case errors.Is(err, blobs.ErrMissing):
		return connect.NewError(connect.CodeNotFound, blobs.ErrMissing)
	default:
		return connect.NewError(connect.CodeUnavailable, errors.New(err.Error()))
	}
}

// hashOf refuses bytes from a caller that cannot be a hash or an id.
func hashOf(b []byte) (blobs.Hash, error) {
	if len(b) != wire.HashSize {
		return blobs.Hash{}, wire.Refuse(wire.Reason_REASON_MALFORMED, "a hash or an id has %d bytes, not %d", wire.HashSize, len(b))
	}
	return blobs.Hash(b), nil
}

package client_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// front stands before a real member, with that member's key, and can misbehave in its name.
type front struct {
	wireconnect.PublicServiceClient
	// before may change a request, or fail it. With errSwallow the member never sees a Post.
	before func(ctx context.Context, request proto.Message) error
	// after may change the member's answer.
	after func(answer proto.Message)
	// trueOnHeight keeps before and after from the question of how far the ledger has come, with which a call begins.
	trueOnHeight bool
	// distance delays every request.
	distance time.Duration
	// asked is told the path of each request, as it arrives.
	asked func(path string)
	// watch replaces the member's streams.
	watch func(ctx context.Context, stream *connect.ServerStream[wire.StateProof]) error
}

var errSwallow = errors.New("say yes and do nothing")

func (f *front) intercept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if read, ok := request.Any().(*wire.ReadRequest); ok && f.trueOnHeight && proto.Equal(read.Query, &wire.Query{About: &wire.Query_Lie{}}) {
			return next(ctx, request)
		}
		if f.before != nil {
			if err := f.before(ctx, request.Any().(proto.Message)); err == errSwallow {
				return connect.NewResponse(&wire.Moment{Height: 1 << 40}), nil
			} else if err != nil {
				return nil, link.Send(err)
			}
		}
		response, err := next(ctx, request)
		if refusal := link.Refusal(err); refusal != nil {
			return nil, link.Send(refusal)
		}
		if err != nil {
			return nil, errors.New(err.Error()) // without the member's headers
		}
		if f.after != nil {
			f.after(response.Any().(proto.Message))
		}
		return response, nil
	}
}

func (f *front) Upload(context.Context, *connect.ClientStream[wire.SubmitRequest]) (*wire.Empty, error) {
	return nil, errors.New("no test here has a large model")
}

func (f *front) Watch(ctx context.Context, request *wire.ReadRequest, out *connect.ServerStream[wire.StateProof]) error {
	if f.watch != nil {
		return f.watch(ctx, out)
	}
	in, err := f.PublicServiceClient.Watch(ctx, request)
	for err == nil && in.Receive() {
		err = out.Send(in.Msg())
	}
	return err
}

func direct(c *local.Consortium, member int) wireconnect.PublicServiceClient {
	l := must(link.Dial(nil, c.Trust.Genesis.Members[member], link.Routes{}))
	return wireconnect.NewPublicServiceClient(l, l.URL)
}

// through returns a new client, with the organiser's key, that reaches the first members through fronts.
func through(t *testing.T, c *local.Consortium, fronts ...front) *client.Client {
	routes := link.Routes{API: map[string]string{}}
	for i, f := range fronts {
		f.PublicServiceClient = direct(c, i)
		mux := http.NewServeMux()
		mux.Handle(wireconnect.NewPublicServiceHandler(&f, connect.WithInterceptors(connect.UnaryInterceptorFunc(f.intercept))))
		afar := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if f.asked != nil {
				f.asked(r.URL.Path)
			}
			if wait.For(r.Context(), f.distance) || f.distance == 0 {
				mux.ServeHTTP(w, r)
			}
		})
		server := link.NewServer(must(identity.ReadKey(c.Members[i].Key())), afar, slog.New(slog.DiscardHandler))
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		go server.ServeTLS(listener, "", "")
		t.Cleanup(func() { server.Close() })
		routes.API[c.Members[i].Name] = listener.Addr().String()
	}
	cl := must(client.New(c.Trust, must(identity.ReadKey(c.OrganiserKey())), routes))
	t.Cleanup(cl.Close)
	return cl
}

// hearingFirst returns a client that cannot avoid a liar: the honest members are down until
// a moment after it has had its say.
func hearingFirst(t *testing.T, c *local.Consortium, liar front) *client.Client {
	var spoken atomic.Bool
	speak := func() { time.AfterFunc(100*time.Millisecond, func() { spoken.Store(true) }) }
	first := front{
		trueOnHeight: true,
		before: func(ctx context.Context, request proto.Message) (err error) {
			if liar.before != nil {
				err = liar.before(ctx, request)
				if err != nil {
					speak()
				}
			}
			return err
		},
		after: func(answer proto.Message) {
			speak()
			if liar.after != nil {
				liar.after(answer)
			}
		},
	}
	honest := front{trueOnHeight: true, before: func(context.Context, proto.Message) error {
		if !spoken.Load() {
			return errors.New("down")
		}
		return nil
	}}
	return through(t, c, first, honest, honest, honest)
}

// swapFor replaces every answer of the same type as lie.
func swapFor(lie proto.Message) front {
	return front{after: func(answer proto.Message) {
		if proto.MessageName(answer) == proto.MessageName(lie) {
			proto.Reset(answer)
			proto.Merge(answer, lie)
		}
	}}
}

// editing changes every answer of type T.
func editing[T proto.Message](edit func(T)) front {
	return front{after: func(answer proto.Message) {
		if answer, ok := answer.(T); ok {
			edit(answer)
		}
	}}
}

func failing(err error) front {
	return front{before: func(context.Context, proto.Message) error { return err }}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

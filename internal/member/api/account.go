package api

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

const (
	// requestBytes is what any request takes: a goroutine, buffers, and an answer of up to smallAnswer.
	requestBytes = 48 << 10
	smallAnswer  = 8 << 10
	longAnswer   = 64 << 10

	// A caller must send its request, and read its answer, at slowestCaller bytes a second after a start.
	slowestCaller  = 16 << 10
	startOfRequest = 5 * time.Second
	startOfAnswer  = 10 * time.Second
	// hangUpAfter is how long an evicted request may stay in a write. Resetting its stream ends the write
	// unless the caller has stopped reading the whole connection, and its memory is no longer counted.
	hangUpAfter = 250 * time.Millisecond
	// maxLeaving is how many of a class's requests may have been refused or evicted, and not have ended yet. No pool counts
	// those, and each connection can start a thousand with 14 kB. So any further one loses its connection at once.
	maxLeaving = 512
)

// An account charges one request for the memory that it holds, and ends it if it is evicted or its caller stalls.
// It is charged for its body as that arrives, so a request that is announced and never sent costs next to nothing,
// and for its answer until the caller has read it. It wraps the request's body and its ResponseWriter.
type account struct {
	http.ResponseWriter
	body io.ReadCloser

	// These belong to the request's goroutine.
	owner     fair.Owner
	claim     *fair.Claim
	began     time.Time
	received  int
	canStream bool
	offset    int // of the first byte of a blob that the caller lacks
	isHTTP2   bool
	parts     *link.PartWriter // for a caller that follows the answer as it comes
	download  *Download        // to be written once the handler has returned
	stall     *time.Timer
	scratch   *fair.Pool
	onDisk    *fair.Claim // in that, if it has a scratch file

	cancel  context.CancelFunc
	hangUp  func()
	leaving chan struct{} // its class's: a token for each request that is aborted and not done

	aborted atomic.Bool

	mu      sync.Mutex
	writing bool
	left    bool // it holds a token of leaving
	done    bool // the handler has returned, so the ResponseWriter must not be touched
}

type accountKey struct{}

// accountOf returns nil for a call from the web pages, which have limits of their own.
func accountOf(ctx context.Context) *account {
	a, _ := ctx.Value(accountKey{}).(*account)
	return a
}

func errNoRoom() error {
	return link.Busy("this member has too many of your requests under way", time.Second)
}

// metered opens an account for each request, before any of it is read.
func (s *Server) metered(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		owner := s.ownerOf(r)
		if (owner[0] == members || owner[0] == hospitals) && link.MayKeep(r) {
			link.Keep(r.Context(), owner)
		} else {
			link.Own(r.Context(), owner)
		}
		link.Pace(r.Context(), pacedAs(owner, r.ProtoMajor == 2))
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		a := &account{
			ResponseWriter: w, body: r.Body, owner: owner, began: time.Now(), cancel: cancel, hangUp: func() { link.HangUp(ctx) },
			canStream: len(s.Calls) == 0 && r.Header.Get("Content-Type") == "application/proto", isHTTP2: r.ProtoMajor == 2,
			leaving: s.limits.leaving[owner[0]], scratch: s.limits.scratch, offset: link.Offset(r),
		}
		a.stall = time.AfterFunc(math.MaxInt64, a.abort)
		defer a.close()
		a.claim = s.limits.memory[owner[0]].Claim(owner[1:], requestBytes+sizesOf(r.URL.Path).answer, a.abort)
		if a.claim == nil {
			a.abort() // so that a caller who does not read the refusal cannot hold this goroutine
			writeError(a, r, errNoRoom())
			a.finish()
			return
		}
		defer a.claim.Release()

		r = r.WithContext(context.WithValue(ctx, accountKey{}, a))
		r.Body = requestBody{a}
		if link.CanResume(r) || r.URL.Path == wireconnect.PublicServiceGetReceiptProcedure {
			a.parts = link.NewPartWriter(w, r)
		}
		next.ServeHTTP(a, r)
		if a.download != nil && a.download.size > longAnswer && a.parts == nil {
			a.Flush() // so that a caller on a narrow line knows that it is coming
		}
		if a.download != nil {
			if err := a.download.Send(a); err != nil && !errors.Is(err, link.ErrPartEnded) {
				panic(http.ErrAbortHandler) // which resets the stream, so that half an answer cannot pass for a whole one
			}
		}
		a.finish()
	})
}

// finish sends what is still buffered. HTTP/2 would do that once the handler has returned, where a caller
// that reads nothing could hold a thousand goroutines on each connection, and none would be counted.
func (a *account) finish() {
	if a.isHTTP2 {
		a.Flush()
	}
}

func (a *account) ownerOrNil() fair.Owner {
	if a == nil {
		return nil
	}
	return a.owner
}

// grow charges the request for more memory, or with a negative size for less.
func (a *account) grow(size int) error {
	if a == nil || size == 0 || a.claim.Grow(size) {
		return nil
	}
	return errNoRoom()
}

// holdScratch charges the request for its one scratch file. That is not charged as memory, since a
// wide receipt would then be the first to give way for as long as anyone kept the large room busy.
func (a *account) holdScratch(size int) error {
	if a == nil || size == 0 {
		return nil
	}
	a.onDisk = a.scratch.Claim(a.owner, size, a.abort)
	if a.onDisk == nil {
		return errNoRoom()
	}
	return nil
}

// whileUnread runs a step that waits before a request's body is read. The link takes the body in meanwhile, and a
// caller can have thousands of links. So the request is charged for as much as may come, until the step ends.
func whileUnread(r *http.Request, step func() error) error {
	a, size := accountOf(r.Context()), link.ReceiveWindow
	if r.ContentLength >= 0 {
		size = int(min(r.ContentLength, link.ReceiveWindow))
	}
	return a.whileHolding(size, step)
}

// whileHolding charges the request for so much more until a step ends.
func (a *account) whileHolding(size int, step func() error) error {
	if err := a.grow(size); err != nil {
		return err
	}
	defer a.grow(-size)
	return step()
}

// abort ends the request. It never waits, since an eviction calls it with the capacity locked. So only the first call
// takes mu: after that, interrupt may hold mu while it closes the connection, which needs the capacity's lock.
func (a *account) abort() {
	if a.aborted.Swap(true) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.done {
		return
	}
	a.cancel()
	select {
	case a.leaving <- struct{}{}:
		a.left = true
		go a.interrupt()
	default:
		go a.hangUp()
	}
}

// interrupt ends a read or a write that is under way. Neither looks at the request's context.
func (a *account) interrupt() {
	past := time.Unix(1, 0)
	// A deadline cannot be set only if the connection is gone.
	a.unlessDone(func() { _ = http.NewResponseController(a.ResponseWriter).SetReadDeadline(past) })
	time.Sleep(hangUpAfter / 2) // in which the caller can be told to try again
	a.unlessDone(func() { _ = http.NewResponseController(a.ResponseWriter).SetWriteDeadline(past) })
	time.Sleep(hangUpAfter)
	a.unlessDone(func() {
		if a.writing {
			a.hangUp()
		}
	})
}

func (a *account) unlessDone(do func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.done {
		do()
	}
}

func (a *account) close() {
	a.stall.Stop()
	if a.onDisk != nil {
		a.onDisk.Release()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.done = true
	if a.left {
		<-a.leaving
	}
}

func timeFor(bytes int) time.Duration { return time.Duration(bytes) * time.Second / slowestCaller }

type requestBody struct{ *account }

func (b requestBody) Close() error { return b.body.Close() }

func (b requestBody) Read(p []byte) (int, error) {
	b.stall.Reset(time.Until(b.began.Add(startOfRequest + timeFor(b.received))))
	n, err := b.body.Read(p)
	b.stall.Stop()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, link.Busy("this request came too slowly, or this member is short of room", time.Second)
	}
	b.received += n
	// A request is held twice: as it came, and parsed.
	if err := b.grow(2 * n); err != nil {
		return 0, err
	}
	return n, err
}

// gathering has a service's requests arrive whole before Connect reads them. Connect reads into the buffer of some earlier
// call, of up to 8 MiB, which a caller who stalls would hold uncharged. An upload's messages are short, and it pays for those.
func gathering(path string, service http.Handler) (string, http.Handler) {
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const envelopeBytes = 5 // of gRPC, and of Connect's streams
		if r.URL.Path != wireconnect.PublicServiceUploadProcedure {
			r.Body = gather(r.Body, sizesOf(r.URL.Path).request+envelopeBytes+1)
		}
		service.ServeHTTP(w, r)
	})
}

// A gatheredBody gives its pieces, which it lets go of one by one, and then the error that ended the reading of them.
type gatheredBody struct {
	io.Closer
	pieces net.Buffers
	err    error
}

// gather reads no more than so many bytes of a body.
func gather(body io.ReadCloser, most int) *gatheredBody {
	g, from := &gatheredBody{Closer: body}, io.LimitReader(body, int64(most))
	for size := 1 << 10; g.err == nil; size = min(2*size, 64<<10) {
		piece := make([]byte, 0, size)
		for len(piece) < size && g.err == nil {
			var n int
			n, g.err = from.Read(piece[len(piece):size])
			piece = piece[:len(piece)+n]
		}
		g.pieces = append(g.pieces, piece)
	}
	return g
}

func (g *gatheredBody) Read(p []byte) (int, error) {
	if n, err := g.pieces.Read(p); n > 0 || err == nil {
		return n, nil
	}
	return 0, g.err
}

func (a *account) Write(p []byte) (int, error) {
	defer a.startWriting(len(p))()
	if a.parts != nil {
		return a.parts.Write(p)
	}
	return a.ResponseWriter.Write(p)
}

// Flush is for Connect, which sends each message of a stream at once.
func (a *account) Flush() {
	defer a.startWriting(0)()
	_ = http.NewResponseController(a.ResponseWriter).Flush() // the next write fails too
}

// Unwrap is for [http.ResponseController].
func (a *account) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *account) startWriting(size int) (end func()) {
	if a.isHTTP2 {
		a.body.Close() // no call reads once it has answered, and the link would keep up to a window of it, uncharged
	}
	a.stall.Reset(startOfAnswer + timeFor(size))
	a.unlessDone(func() { a.writing = true })
	return func() {
		a.stall.Stop()
		a.unlessDone(func() { a.writing = false })
	}
}

// chargeAnswers charges each request for its answer, which is held twice: as a message, and encoded.
// Large answers are built in the caller's turn, so few exist that are not charged yet.
type chargeAnswers struct{}

func costOf(answer any) int {
	message, _ := answer.(proto.Message)
	return 2 * max(proto.Size(message)-smallAnswer, 0)
}

func (chargeAnswers) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err == nil {
			err = accountOf(ctx).grow(costOf(response.Any()))
		}
		if err != nil {
			return nil, err
		}
		return response, nil
	}
}

func (chargeAnswers) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, chargedStream{stream, accountOf(ctx)})
	}
}

func (chargeAnswers) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type chargedStream struct {
	connect.StreamingHandlerConn
	account *account
}

func (s chargedStream) Send(message any) error {
	return s.account.whileHolding(costOf(message), func() error { return s.StreamingHandlerConn.Send(message) })
}

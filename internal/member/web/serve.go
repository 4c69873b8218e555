package web

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// A handler answers a request. Its error is shown as a page.
type handler func(*http.Request) (*response, error)

// handle serves an address, within the site's limits.
func (s *Site) handle(pattern string, handle handler) {
	s.mux.HandleFunc("GET "+pattern, func(w http.ResponseWriter, r *http.Request) {
		if err := s.send(w, r, handle); err != nil {
			wait.For(r.Context(), refusalDelay)
			w.Write(s.busy().bodyFor(w, r))
		}
	})
}

// send fails, with nothing written, only if there is no room for the request.
func (s *Site) send(w http.ResponseWriter, r *http.Request, handle handler) error {
	if s.limits.visitors.Take(visitor(r), 1) > 0 {
		return errBusy
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	hold := func(size int) *fair.Claim {
		return s.limits.memory.Claim(link.Stranger(r.RemoteAddr), min(size, memoryBytes/2), func() {
			cancel()
			_ = http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0)) // a write does not look at its context
		})
	}
	asking := hold(requestBytes)
	if asking == nil {
		return errBusy
	}
	defer asking.Release()
	if s.limits.requests.Wait(ctx) != nil {
		return errBusy
	}
	answer, err := s.answer(r.WithContext(ctx), handle)
	if err != nil {
		return err
	}
	answering := hold(answer.memory())
	if answering == nil {
		return errBusy
	}
	defer answering.Release()
	// A write fails only if the visitor is gone, and Content-Length shows any answer that was cut short.
	paced := s.limits.paced(ctx, w)
	_, _ = paced.Write(answer.bodyFor(w, r))
	if answer.download != nil && r.Method != http.MethodHead {
		_ = answer.download.Send(paced)
	}
	if answer.pieces != nil && r.Method != http.MethodHead && !answer.isKnownTo(r) {
		if err := s.sendPieces(ctx, w, visitor(r), answer); err != nil {
			panic(http.ErrAbortHandler) // which breaks the connection, so that a part cannot pass for the whole
		}
	}
	return nil
}

// answer returns the handler's response or the page for its error, in a form that the visitor can read.
func (s *Site) answer(r *http.Request, handle handler) (*response, error) {
	answer, failure := handle(r)
	switch {
	case errors.Is(failure, errBusy):
		return nil, errBusy
	case failure == nil && answer.suits(r):
		return answer, nil
	}
	err := s.limits.inTurn(r.Context(), visitor(r), func() error {
		if failure != nil {
			answer = s.problemPage(s.problemOf(r, failure))
		}
		if !answer.suits(r) {
			answer = answer.unpacked()
		}
		return nil
	})
	return answer, err
}

func visitor(r *http.Request) string { return link.Origin(r.RemoteAddr) }

// fixed is for a response that does not depend on the ledger.
func fixed(build func() (*response, error)) handler {
	once := sync.OnceValues(build)
	return func(*http.Request) (*response, error) { return once() }
}

// visit is a request, with the state to answer it from.
type visit struct {
	*http.Request
	view *ledger.View
	// behind means that the member could not confirm that the state is current.
	behind bool
}

// current is for a response that only a member which is up to date may give.
func (s *Site) current(build func(*visit) (*response, error)) handler {
	return s.evenIfBehind(func(v *visit) (*response, error) {
		if v.behind {
			return nil, errBehind
		}
		return build(v)
	})
}

// evenIfBehind leaves it to build to decide what a member that is behind can still say.
func (s *Site) evenIfBehind(build func(*visit) (*response, error)) handler {
	return func(r *http.Request) (answer *response, err error) {
		behind := !s.confirmer.isCurrent(r.Context())
		// Drawing the page may have to wait, and someone else may have drawn it meanwhile. So look twice.
		look := func(mayBuild bool) error {
			read := false
			err := s.member.Read(func(view *ledger.View) (err error) {
				read = true
				key := cacheKey{r.URL.RequestURI(), view.At().Height, time.Now().Unix(), behind}
				answer, _ = s.cache.Get(key)
				if answer != nil || !mayBuild {
					return nil
				}
				answer, err = build(&visit{r, view, behind})
				if err == nil && answer.pieces == nil && len(answer.body) <= maxCachedBytes {
					s.cache.Add(key, answer)
				}
				return err
			})
			if !read {
				return errBehind
			}
			return err
		}
		err = look(false)
		if err == nil && answer == nil {
			err = s.limits.inTurn(r.Context(), visitor(r), func() error { return look(true) })
		}
		return answer, err
	}
}

const (
	cachedPages    = 128
	maxCachedBytes = 64 << 10
)

// cacheKey has all that a page depends on. The second is for dates that pass, and members that fall silent.
type cacheKey struct {
	address string
	height  uint64
	second  int64
	behind  bool
}

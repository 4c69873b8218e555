package monitor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"
)

// readyTimeout is within what load balancers and alerting usually allow a probe.
const readyTimeout = 3 * time.Second

var errStarting = errors.New("starting")

// Health answers two questions. A node is live while its process serves at all: restart one that
// is not. It is ready while it can do its work, which also takes a quorum of members, so a restart
// is no cure for that. The zero value is live and not ready.
type Health struct {
	ready atomic.Pointer[func(context.Context) error]
}

// Ask makes ready the judge of each probe from now on. Its error is shown to whoever probes.
func (h *Health) Ask(ready func(context.Context) error) { h.ready.Store(&ready) }

func (h *Health) serveLive(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "live") }

func (h *Health) serveReady(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), readyTimeout)
	defer cancel()
	err := errStarting
	if ready := h.ready.Load(); ready != nil {
		err = (*ready)(ctx)
	}
	if err != nil {
		http.Error(w, "not ready: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

package monitor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// readyTimeout is within what load balancers and alerting usually allow a probe.
const readyTimeout = 3 * time.Second

var errStarting = errors.New("starting")

// Health answers three questions. A node is live while its process serves at all: restart one that
// is not. It is ready while it can do its work, which also takes a quorum of members, so a restart
// is no cure for that. A member is fully replicated, which /health/whole reports, while it holds the entire public record.
// No node is ready or whole while its disk hangs. The zero value is only live.
type Health struct {
	// Folder is the node's data folder, which it must have locked.
	Folder string
	// Witness, if set, is a file outside it that the node's work waits for.
	Witness string

	probing      singleflight.Group // so that a hung disk holds one thread, however many probes come
	ready, whole atomic.Pointer[func(context.Context) error]
}

// Ask makes ready the judge of each probe from now on. Its error is shown to whoever probes.
func (h *Health) Ask(ready func(context.Context) error) { h.ready.Store(&ready) }

// AskWhole is [Health.Ask] for the third question.
func (h *Health) AskWhole(whole func(context.Context) error) { h.whole.Store(&whole) }

func (h *Health) serveLive(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "live") }

func (h *Health) serveReady(w http.ResponseWriter, r *http.Request) {
	h.probe(w, r, "ready", h.ready.Load())
}
func (h *Health) serveWhole(w http.ResponseWriter, r *http.Request) {
	h.probe(w, r, "whole", h.whole.Load())
}

func (h *Health) probe(w http.ResponseWriter, r *http.Request, state string, judge *func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.Context(), readyTimeout)
	defer cancel()
	err := errStarting
	if judge != nil {
		err = h.checkDisk(ctx)
	}
	if err == nil {
		err = (*judge)(ctx)
	}
	if err != nil {
		http.Error(w, "not "+state+": "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, state)
}

// checkDisk writes, since a node that is idle or reads from memory would not notice that it cannot. It tries both disks at once.
func (h *Health) checkDisk(ctx context.Context) error {
	var disks errgroup.Group
	try := func(path string, write func(string) error) {
		disks.Go(func() error {
			_, err := wait.Shared(ctx, &h.probing, path, func() (struct{}, error) { return struct{}{}, write(path) })
			switch {
			case err == nil:
				return nil
			case ctx.Err() != nil:
				return fmt.Errorf("its disk hangs: a write to %s has taken over %v", path, readyTimeout)
			default:
				return fmt.Errorf("its disk fails: %w", err)
			}
		})
	}
	try(h.Folder, durable.Probe)
	if h.Witness != "" {
		try(h.Witness, touch)
	}
	return disks.Wait()
}

// touch changes and syncs only a file's times. One that is missing is made when it is next needed.
func touch(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err == nil {
		err = errors.Join(os.Chtimes(path, time.Time{}, time.Now()), file.Sync(), file.Close())
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

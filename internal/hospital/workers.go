package hospital

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gofrs/flock"

	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/fleet"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/hospital/worker"
	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Worker is [settings.Worker].
type Worker = settings.Worker

// RunWorker is a worker for the hospital with this card, until ctx ends. Of cfg it takes the data folder, in which it keeps its own key,
// the cores, the memory and the monitor. It calls listening once with what the node's operator must give to [AddWorker].
func RunWorker(ctx context.Context, cfg *Config, card *wire.Card, address string, log *slog.Logger, listening func(Worker)) error {
	if err := errors.Join(identity.CheckCard(card), cfg.MemoryMiB.Check()); err != nil {
		return err
	}
	if err := durable.MkdirAll(cfg.Data, 0o700); err != nil {
		return err
	}
	lock, err := durable.Lock(cfg.Data)
	if err != nil {
		return err
	}
	defer lock.Close()
	path := filepath.Join(cfg.Data, "worker.key")
	key, err := identity.ReadKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		key = identity.NewKey()
		err = identityfile.WriteKey(key, path)
	}
	if err != nil {
		return err
	}
	if !sandbox.Probe().Sufficient() {
		return sandbox.ErrUnsupported
	}
	w, err := worker.New(ctx, cfg, log, worker.Hooks{})
	if err != nil {
		return unlessEnded(ctx, err)
	}
	defer w.Close()
	health := &monitor.Health{Folder: cfg.Data}
	health.Ask(func(context.Context) error { return nil })
	stopMonitor, err := monitor.Serve(cfg.Monitor, health, log)
	if err != nil {
		return err
	}
	defer stopMonitor()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("listening for the node; give --listen an address of this machine, with a port that is free: %w", err)
	}
	listening(Worker{Address: listener.Addr().String(), Key: hex.EncodeToString(key.Public())})
	var rehearsing sync.WaitGroup
	defer rehearsing.Wait()
	rehearsing.Go(func() { w.Rehearse(ctx) })
	fleet.Serve(ctx, listener, fleet.Service{Worker: w, Key: key, Hospital: card.Key, Scratch: cfg.Data, Log: log})
	return nil
}

// A WorkerStatus is a listed worker, with what it has just answered or why it has not.
type WorkerStatus struct {
	Worker
	fleet.Status
	Problem string `json:"problem,omitempty"`
}

// AddWorker lists a worker, in place of any with its address or its key, once it has answered as one for this hospital. A running node then uses it.
func AddWorker(ctx context.Context, cfg *Config, w Worker) (WorkerStatus, error) {
	w.Key = strings.ToLower(w.Key)
	if err := w.Check(); err != nil {
		return WorkerStatus{}, err
	}
	key, err := identity.ReadKey(cfg.Key)
	if err != nil {
		return WorkerStatus{}, err
	}
	status, err := fleet.Probe(ctx, key, w)
	if err != nil {
		return WorkerStatus{}, fmt.Errorf("%s: %w", w.Address, err)
	}
	return WorkerStatus{Worker: w, Status: status}, changeWorkers(cfg, func(listed []Worker) ([]Worker, error) {
		return append(slices.DeleteFunc(listed, w.IsSame), w), nil
	})
}

// RemoveWorker takes a worker off the list. A running node then places its jobs elsewhere.
func RemoveWorker(cfg *Config, address string) error {
	return changeWorkers(cfg, func(listed []Worker) ([]Worker, error) {
		i := slices.IndexFunc(listed, func(w Worker) bool { return w.Address == address })
		if i < 0 {
			return nil, fmt.Errorf("no worker is listed at %q; see \"tallyboard hospital worker list\"", address)
		}
		return slices.Delete(listed, i, i+1), nil
	})
}

// changeWorkers holds a lock on the settings meanwhile, so that commands which a script runs together lose no change.
func changeWorkers(cfg *Config, change func([]Worker) ([]Worker, error)) error {
	lock := flock.New(cfg.Path)
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	listed, err := cfg.ReadWorkers()
	if err == nil {
		listed, err = change(listed)
	}
	if err != nil {
		return err
	}
	return cfg.WriteWorkers(listed)
}

// ListWorkers asks each listed worker whether it is there.
func ListWorkers(ctx context.Context, cfg *Config) ([]WorkerStatus, error) {
	listed, err := cfg.ReadWorkers()
	if err != nil {
		return nil, err
	}
	key, err := identity.ReadKey(cfg.Key)
	if err != nil {
		return nil, err
	}
	statuses := make([]WorkerStatus, len(listed))
	var asking sync.WaitGroup
	for i, w := range listed {
		asking.Go(func() {
			status, err := fleet.Probe(ctx, key, w)
			statuses[i] = WorkerStatus{Worker: w, Status: status}
			if err != nil {
				statuses[i].Problem = err.Error()
			}
		})
	}
	asking.Wait()
	return statuses, nil
}

package blobs

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// A scrub speaks only of the storage that it read. That can be replaced, put back from a snapshot or emptied, and
// the setting can change. So the data folder has an inventory of the archive's volumes. If they change, except by this
// member's own move, the member is not fully replicated until a new scrub has ended.

const (
	inventoryFile     = "archive-used" // in the data folder
	watchArchiveEvery = 5 * time.Second
)

var errArchiveSilent = errors.New("the storage of its archive does not answer")

// An inventory is what the archive held when it was last listed. It is replaced, and never changed.
type inventory struct {
	Epoch   string // drawn anew at each change that the member did not make
	Volumes map[string]volumeStamp
}

type volumeStamp struct{ Bytes, ModifiedNs int64 }

// archiveWatch is what a keeper knows of its archive's storage.
type archiveWatch struct {
	checks  singleflight.Group
	listing sync.Mutex // held from a listing until it is saved, so that an older one never follows a newer one

	mu      sync.Mutex // never held while the storage is asked; held to give a verdict, so that no stale one comes last
	known   inventory  // changed under both locks
	writing string     // the volume that a move is writing
	fault   error      // why the known volumes cannot be counted on now
}

// loadInventory takes up the saved inventory. One that cannot be read stands for a volume that no archive has.
func (k *Keeper) loadInventory() {
	data, err := os.ReadFile(filepath.Join(k.Dir, inventoryFile))
	if !errors.Is(err, fs.ErrNotExist) && json.Unmarshal(data, &k.watch.known) != nil {
		k.watch.known = inventory{Volumes: map[string]volumeStamp{"unknown": {}}}
	}
	if len(k.watch.known.Volumes) > 0 {
		k.watch.fault = ErrUnread
	}
}

// watchArchive checks the archive at intervals, until ctx ends.
func (k *Keeper) watchArchive(ctx context.Context) {
	for ok := true; ok; ok = wait.For(ctx, watchArchiveEvery) {
		bounded, cancel := context.WithTimeout(ctx, archivePatience)
		k.CheckArchive(bounded)
		cancel()
	}
}

// CheckArchive lists the archive now, and tells [Config.Replicated] if it has changed, is away, or has not answered when ctx ends.
func (k *Keeper) CheckArchive(ctx context.Context) {
	_, err := wait.Shared(ctx, &k.watch.checks, "", func() (struct{}, error) {
		_ = k.takeInventory() // it has given its verdict
		return struct{}{}, nil
	})
	if errors.Is(err, context.DeadlineExceeded) {
		k.setArchiveFault(errArchiveSilent)
	}
}

// takeInventory lists the archive, and returns once the data folder has that list. A move calls it before it
// deletes a pack, so a restart finds in the inventory every volume that has the only copy of a blob.
func (k *Keeper) takeInventory() (err error) {
	w := &k.watch
	w.listing.Lock()
	defer w.listing.Unlock()
	defer func() { k.setArchiveFault(err) }()
	before := k.checkMounted()
	volumes, err := k.listVolumes()
	away := cmp.Or(before, k.checkMounted())
	// Storage that is away has not been emptied. But reads need no mark, so a first inventory needs none either.
	if err != nil || maps.Equal(volumes, w.known.Volumes) || (away != nil && len(w.known.Volumes) > 0) {
		return cmp.Or(away, err)
	}
	if err := k.life.Err(); err != nil {
		return err // a later start may have the data folder by now
	}
	next := inventory{w.known.Epoch, volumes}
	changed := !w.moveExplains(volumes)
	if changed {
		next.Epoch = rand.Text()
		k.Log.Warn("the archive is not as this member left it, so it reads every blob again", "volumes", len(volumes), "before", len(w.known.Volumes))
	}
	data, err := json.Marshal(next)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(k.Dir, inventoryFile), data, 0o600); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.known = next
	if changed {
		k.Replicated(ErrUnread)
	}
	return away
}

// listVolumes returns the volumes that the storage shows. There are none if the settings name no archive.
func (k *Keeper) listVolumes() (map[string]volumeStamp, error) {
	if k.archive == nil {
		return nil, nil
	}
	entries, err := os.ReadDir(k.Archive)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("listing the archive: %w", err)
	}
	var names []string
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), volumeSuffix) {
			names = append(names, entry.Name())
		}
	}
	return stampsOf(names, func(name string) (fs.FileInfo, error) { return os.Stat(filepath.Join(k.Archive, name)) })
}

// looksAtOnce hides the delay of storage across a network, where a thousand looks in a row would outlast a probe.
const looksAtOnce = 32

// stampsOf leaves out a volume that has gone meanwhile.
func stampsOf(names []string, stat func(name string) (fs.FileInfo, error)) (map[string]volumeStamp, error) {
	var (
		volumes = map[string]volumeStamp{}
		mu      sync.Mutex
	)
	looks, failed := errgroup.WithContext(context.Background())
	looks.SetLimit(looksAtOnce)
	for i := 0; i < len(names) && failed.Err() == nil; i++ {
		looks.Go(func() error {
			info, err := stat(names[i])
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			volumes[names[i]] = volumeStamp{info.Size(), info.ModTime().UnixNano()}
			return nil
		})
	}
	if err := looks.Wait(); err != nil {
		return nil, fmt.Errorf("listing the archive: %w", err)
	}
	return volumes, nil
}

// moveExplains reports whether the only change is to the volume that is being written, and that has not shrunk.
func (w *archiveWatch) moveExplains(volumes map[string]volumeStamp) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	expected := map[string]volumeStamp{}
	maps.Copy(expected, w.known.Volumes)
	if now, found := volumes[w.writing]; found && now.Bytes >= expected[w.writing].Bytes {
		expected[w.writing] = now
	}
	return maps.Equal(volumes, expected)
}

func (w *archiveWatch) setWriting(volume string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writing = volume
}

func (w *archiveWatch) epoch() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.known.Epoch
}

// setArchiveFault ignores a fault of storage that holds no evidence.
func (k *Keeper) setArchiveFault(err error) {
	k.watch.mu.Lock()
	defer k.watch.mu.Unlock()
	if len(k.watch.known.Volumes) == 0 {
		err = nil
	}
	if err != nil && (k.watch.fault == nil || k.watch.fault == ErrUnread) {
		k.Log.Warn("the evidence in the archive is out of reach", "error", err)
	}
	k.watch.fault = err
	if err != nil {
		k.Replicated(err)
	}
}

package blobs

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// An archiver is a keeper that has scrubbed its disk, and then moved two tallies to one volume, one at a time.
type archiver struct {
	*testKeeper
	t        *testing.T
	loop     *repairer
	volume   string
	snapshot []byte // the volume between the two moves
}

func newArchiver(t *testing.T) *archiver {
	c := scored(t, 1)
	last := c.Save("ada", "sepsis", "last")
	c.Pass(&wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: &wire.Amendment{Challenge: "sepsis", Revision: 1, Withdraw: true}}})
	a := &archiver{testKeeper: c.keepers[0], t: t}
	a.Archive = filepath.Join(t.TempDir(), "own")
	lt.Must(0, MarkArchive(a.Archive, a.Dir, true))
	lt.Must(0, c.keepers[1].PutModel([]byte("last")))
	a.catchUp()
	a.restart(t)
	a.loop = a.newRepairer(func(uint64) bool { return false })
	lt.Must(0, errors.Join(a.step(), a.moveToArchive(t.Context())))
	a.volume = filepath.Join(a.Archive, a.volumeOf(Ref{pack: Hash(c.Tally(1).Id)}))
	a.snapshot = lt.Must(os.ReadFile(a.volume))

	c.Collect(last)
	c.Publish(last)
	for _, hash := range c.Tally(last).Seal.Reports {
		lt.Must(0, c.keepers[1].PutEvidence(c.Tally(last).Id, c.Blobs[string(hash)]))
	}
	a.catchUp()
	lt.Must(0, errors.Join(a.step(), a.moveToArchive(t.Context())))
	return a
}

// step runs the repair loop once, and returns its verdict.
func (a *archiver) step() error {
	a.loop.followed = time.Time{}
	lt.Must(0, a.loop.step(a.t.Context()))
	a.c.awaitCalls()
	return *a.verdict.Load()
}

// start stands for a start that believes its saved progress, as one does if the newest tallies are not archived.
func (a *archiver) start() {
	a.restart(a.t)
	a.loop = &repairer{Keeper: a.Keeper, inProgress: a.loop.inProgress, progress: a.loop.progress}
}

func TestAMemberWhoseArchiveHasChangedIsWholeOnlyOnceItHasEveryBlobAgain(t *testing.T) {
	replace := func(a *archiver) {
		lt.Must(0, errors.Join(os.RemoveAll(a.Archive), os.Remove(a.Archive+markSuffix), MarkArchive(a.Archive, a.Dir, true)))
	}
	for name, change := range map[string]func(*archiver){
		"new storage":                replace,
		"new storage between starts": func(a *archiver) { replace(a); a.start() },
		"a start just after the change was seen": func(a *archiver) {
			replace(a)
			a.CheckArchive(a.t.Context())
			a.start()
			a.Replicated(ErrUnread)
		},
		"an older snapshot":     func(a *archiver) { lt.Must(0, os.WriteFile(a.volume, a.snapshot, 0o600)) },
		"a copy of the mark":    func(a *archiver) { lt.Must(0, os.Remove(a.volume)) },
		"the setting taken out": func(a *archiver) { a.Archive = ""; a.start() },
		"another folder": func(a *archiver) {
			a.Archive = filepath.Join(a.t.TempDir(), "own")
			lt.Must(0, MarkArchive(a.Archive, a.Dir, true))
			a.start()
		},
		"an earlier build's data folder": func(a *archiver) {
			lt.Must(0, os.WriteFile(filepath.Join(a.Dir, inventoryFile), nil, 0o600))
			replace(a)
			a.start()
		},
		"a move before the change was seen": func(a *archiver) {
			replace(a)
			lt.Must(0, a.PutEvidence(a.c.Tally(1).Id, make([]byte, 4*len(a.snapshot))))
			lt.Must(0, a.moveToArchive(a.t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArchiver(t)
			change(a)
			a.CheckArchive(t.Context())
			if *a.verdict.Load() == nil {
				t.Error("it still says that it is whole")
			}
			if err := a.step(); err != nil || !a.holdsTally(1) || !a.holdsTally(2) {
				t.Errorf("it has not fetched what it lost, and its verdict is %v", err)
			}
		})
	}
}

func TestAnArchiveThatIsAwayOrSilentForAWhileCostsNoScrub(t *testing.T) {
	a := newArchiver(t)
	storage := filepath.Dir(a.Archive)
	lt.Must(0, os.Rename(storage, storage+".away"))
	a.start()
	if a.step() == nil {
		t.Error("it is whole before it has looked at its archive")
	}
	a.CheckArchive(t.Context())
	if err := a.step(); !errors.Is(err, errArchiveAway) {
		t.Errorf("with the storage away, its verdict is %v", err)
	}
	lt.Must(0, os.Rename(storage+".away", storage))

	late, cancel := context.WithDeadline(t.Context(), time.Time{})
	defer cancel()
	a.watch.listing.Lock() // as a listing that hangs does
	a.CheckArchive(late)
	if err := a.step(); !errors.Is(err, errArchiveSilent) {
		t.Errorf("with the storage hung, its verdict is %v", err)
	}
	a.watch.listing.Unlock()

	a.CheckArchive(t.Context())
	if err := a.step(); err != nil || a.loop.Epoch != "" || a.fetches.Load() != 0 {
		t.Errorf("its own moves or the outage began a scrub, or its verdict is %v", err)
	}
}

func TestARebuiltMemberNoticesThatItsArchiveIsAway(t *testing.T) {
	for _, marked := range []bool{true, false} {
		a := newArchiver(t)
		if !marked {
			lt.Must(0, os.Remove(a.Archive+markSuffix))
		}
		a.Dir = t.TempDir()
		a.restart(t)
		a.loop = a.newRepairer(a.loop.inProgress)
		a.CheckArchive(t.Context())
		if err := a.step(); marked && err != nil {
			t.Errorf("with its archive there, its verdict is %v", err)
		}
		storage := filepath.Dir(a.Archive)
		lt.Must(0, os.Rename(storage, storage+".away"))
		a.CheckArchive(t.Context())
		if a.step() == nil && !a.holdsTally(1) {
			t.Errorf("it is whole with no evidence in reach; the storage was marked: %v", marked)
		}
	}
}

// A named pipe stands for storage that does not answer.
func TestAMemberStopsWhileItsArchiveHangs(t *testing.T) {
	a := newArchiver(t)
	lt.Must(0, errors.Join(os.Remove(a.volume), unix.Mkfifo(a.volume, 0o600)))
	defer func() { lt.Must(os.OpenFile(a.volume, os.O_RDWR, 0)).Close() }()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	a.Close()
	k := lt.Must(Open(ctx, a.Config))
	a.Keeper, k.archive.Patience = k, time.Hour
	tally := a.c.Tally(1)
	lt.Must(0, k.PutEvidence(tally.Id, []byte("to be moved")))
	asked := make(chan struct{})
	k.archive.Mounted = func() error {
		close(asked)
		<-t.Context().Done()
		return errArchiveAway
	}

	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		k.KeepArchive(ctx)
		k.Holds(Evidence(tally.Id, tally.Seal.Reports[0]))
	}()
	<-asked
	stop()
	select {
	case <-stopped:
	case <-time.After(time.Minute):
		t.Fatal("it waits for the archive")
	}
}

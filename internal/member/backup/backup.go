// Package backup copies a member's data folder as it was at one block, and checks such a copy.
//
// The database is copied first, and the blobs after it. Packs of blobs only grow, so the copy has every blob that
// the member held at that block. [Take] then reads all of it as a member would, and writes a manifest with each
// file's hash. [Check] needs only that manifest, so it runs anywhere, without a key, and changes nothing.
//
// A backup is a data folder that is not the original, so a member that starts on it only joins: see package recovery.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/blobs/packs"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// filesAtOnce is how many files are copied or hashed side by side, so that they share their waits for the disk.
const filesAtOnce = 8

// A Source is the member to back up.
type Source struct {
	Key   *identity.Key
	Trust *identity.Trust
	// Archive is its own subfolder, or empty.
	Data, Archive string
	// WithoutArchive leaves the archive's evidence out of the backup, which is then incomplete.
	WithoutArchive bool
	// Rebuilding means that it had yet to catch up, just before Database was made.
	Rebuilding bool
	// Mend, unless it is nil, is told of whatever could not be read back.
	Mend func(*wire.Gaps) error
	// Database is a folder with its database, to which nothing writes.
	Database string
}

// Take makes a backup in a new folder. That is there whole, or not at all.
func Take(ctx context.Context, from Source, to string) (*Manifest, error) {
	to = filepath.Clean(to)
	if _, err := os.Lstat(to); err == nil {
		return nil, fmt.Errorf("%s exists, and a backup replaces nothing; name a new folder", to)
	}
	if err := durable.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return nil, err
	}
	draft, err := os.MkdirTemp(filepath.Dir(to), filepath.Base(to)+".partial-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(draft)
	if err := from.copyTo(ctx, draft); err != nil {
		return nil, err
	}
	m, gaps, err := from.inspect(ctx, draft)
	if from.Mend != nil && proto.Size(gaps) > 0 {
		// The member's own error names its folder, and not the draft. A backup that lacks only blobs is kept in any case.
		if unmended := from.Mend(gaps); err != nil {
			err = cmp.Or(unmended, err)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("reading the copy back: %w", err)
	}
	// Reading it back has converted the database, and the folder's own version must still be able to run on it.
	if m.OfVersion2 {
		if err := errors.Join(os.RemoveAll(recovery.StateDir(draft)), copyFiles(ctx, from.Database, recovery.StateDir(draft), false)); err != nil {
			return nil, err
		}
	}
	if err := m.write(ctx, draft); err != nil {
		return nil, err
	}
	if err := os.Rename(draft, to); err != nil {
		return nil, err
	}
	return m, durable.SyncDir(filepath.Dir(to))
}

func (s Source) copyTo(ctx context.Context, draft string) error {
	bytes := bytesIn(s.Database, s.Data)
	for _, name := range blobs.Folders {
		bytes += bytesIn(filepath.Join(s.Data, name))
	}
	if !s.WithoutArchive {
		bytes += bytesIn(s.Archive)
	}
	if err := checkRoom(draft, bytes); err != nil {
		return err
	}
	if err := copyFiles(ctx, s.Database, recovery.StateDir(draft), false); err != nil {
		return err
	}
	for _, name := range append(slices.Clone(blobs.Folders), ".") {
		if err := copyFiles(ctx, filepath.Join(s.Data, name), filepath.Join(draft, name), true); err != nil {
			return err
		}
	}
	return original.Unstamp(draft)
}

// copyFiles leaves out subfolders and temporary files. From a folder that is in use, the member may remove any meanwhile.
func copyFiles(ctx context.Context, from, to string, inUse bool) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(to, 0o700); err != nil {
		return err
	}
	copying := progress.Begin(ctx, "copying the files in "+filepath.Base(to), len(entries))
	defer copying.End()
	work, working := errgroup.WithContext(ctx)
	work.SetLimit(filesAtOnce)
	for _, entry := range entries {
		if !entry.Type().IsRegular() || strings.HasPrefix(entry.Name(), ".") || working.Err() != nil {
			continue
		}
		work.Go(func() error {
			defer copying.Add(1)
			file, err := os.Open(filepath.Join(from, entry.Name()))
			if inUse && errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			defer file.Close()
			// The member may have taken room meanwhile.
			info, err := file.Stat()
			if err == nil {
				err = checkRoom(to, uint64(info.Size()))
			}
			if err != nil {
				return err
			}
			return durable.Write(filepath.Join(to, entry.Name()), 0o600, func(w io.Writer) error {
				return copyContent(w, file, info.Size(), inUse && slices.Contains(blobs.Folders, filepath.Base(to)))
			})
		})
	}
	return errors.Join(work.Wait(), ctx.Err())
}

// copyContent reads a pack as its store does. The member may have mended a bad sector's blobs further on, and the census finds any that it has not.
func copyContent(to io.Writer, from io.ReaderAt, size int64, isPack bool) error {
	if isPack {
		from = packs.PastBadSectors(from)
	}
	_, err := io.Copy(to, io.NewSectionReader(from, 0, size))
	return err
}

// inspect hashes a copy's blocks and state, and reads every blob that its ledger names. It also returns what it could not read.
func (s Source) inspect(ctx context.Context, draft string) (*Manifest, *wire.Gaps, error) {
	defer progress.Begin(ctx, "reading the copy back", 0).End()
	unread := &wire.Gaps{Database: true}
	db, err := statedb.Open(recovery.StateDir(draft))
	if err != nil {
		return nil, unread, err
	}
	defer db.Wait()
	defer db.Close()
	if db.LostWrites() {
		return nil, unread, errors.New("the ledger's database is damaged, and may have lost its newest blocks; check the disk, start the member so that it fetches them, and take the backup then")
	}
	r, err := replica.Open(replica.Config{DB: db, Key: s.Key, Trust: s.Trust, Peers: nobody{}})
	if err != nil {
		return nil, unread, err
	}
	defer r.Close()
	m := &Manifest{Summary: Summary{Consortium: s.Trust.Genesis.Name, Height: r.Head().Height, Time: time.UnixMilli(r.Head().TimeMs).UTC()}}
	m.AllBlocks, err = r.Check(ctx)
	if err != nil {
		return nil, unread, err
	}
	m.OfVersion2 = !db.CanShowLoss()
	m.Rebuilding, m.Uncertified, m.WithArchive = s.Rebuilding, !recovery.ServesAlone(r), !s.WithoutArchive
	gaps, err := s.countBlobs(ctx, blobs.Config{Dir: draft, Archive: s.Archive, Replica: r, Log: slog.New(slog.DiscardHandler), Fail: func(error) {}, Replicated: func(error) {}}, m)
	return m, gaps, err
}

// countBlobs first brings the archive's evidence into the copy, where it is as it was before the member moved it.
func (s Source) countBlobs(ctx context.Context, config blobs.Config, m *Manifest) (gaps *wire.Gaps, _ error) {
	keeper, err := blobs.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	var archived uint64
	err = keeper.EachArchived(ctx, func(refs []blobs.Ref) error {
		archived++
		if s.WithoutArchive {
			return nil
		}
		return errors.Join(keeper.Unarchive(refs), checkRoom(config.Dir, 0))
	})
	keeper.Close()
	if err != nil {
		return nil, err
	}
	if !s.WithoutArchive {
		config.Archive = ""
	}
	keeper, err = blobs.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	defer keeper.Close()
	m.Census, gaps, err = keeper.Count(ctx)
	m.Archived = archived
	return gaps, errors.Join(err, keeper.ForgetScrubs())
}

type nobody struct{}

func (nobody) Broadcast(*wire.GossipMessage)    {}
func (nobody) Send(uint32, *wire.GossipMessage) {}

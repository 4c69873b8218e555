package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
)

const manifestFile = "backup.json"

// A Summary says what a backup holds.
type Summary struct {
	Consortium string    `json:"consortium"`
	Height     uint64    `json:"height"`
	Time       time.Time `json:"time"` // of the last block
	AllBlocks  bool      `json:"all_blocks"`
	// Rebuilding means that the member had yet to catch up from an old or empty folder.
	Rebuilding bool `json:"rebuilding,omitempty"`
	// OfVersion2 means that the member had yet to run a version whose database shows whether it has lost its end.
	OfVersion2 bool `json:"of_version_2,omitempty"`
	// Uncertified means that no other member would take its state, if it were the only one left.
	Uncertified bool `json:"uncertified,omitempty"`
	// WithArchive means that it has its own copy of whatever was archived.
	WithArchive bool `json:"with_archive,omitempty"`
	blobs.Census
}

// Incomplete returns an error unless the backup alone can bring back the whole record. Any other still serves for what it has.
func (s Summary) Incomplete() (err error) {
	var lacks []string
	if s.Rebuilding {
		lacks = append(lacks, "whatever a rebuild had yet to fetch")
	}
	if !s.AllBlocks {
		lacks = append(lacks, "some early blocks")
	}
	if s.Lacking > 0 {
		lacks = append(lacks, fmt.Sprintf("some blobs of %d of its %d tallies", s.Lacking, s.Tallies))
	}
	if s.LiesLacking > 0 {
		lacks = append(lacks, fmt.Sprintf("the evidence of %d lies", s.LiesLacking))
	}
	if lacks != nil {
		err = fmt.Errorf("the backup can be used, but lacks %s, as the member did; take another once the member's /health/whole answers 200", strings.Join(lacks, " and "))
	}
	if s.OfVersion2 {
		err = errors.Join(err, errors.New("the backup can be used, but nothing shows that it has the member's newest blocks, since that has yet to run this version; start it with this version, and take another"))
	}
	if s.Uncertified {
		err = errors.Join(err, errors.New("the backup lacks a quorum's signatures, so a recovery needs a copy of it at more than f members; take another once the member's /health/ready answers 200"))
	}
	if s.Archived > 0 && !s.WithArchive {
		err = errors.Join(err, fmt.Errorf("the backup lacks the archived evidence of %d tallies; keep a copy of the archive with it, or take another that has it", s.Archived))
	}
	return err
}

// A Manifest is kept in the backup that it describes. It shows damage, and not tampering.
type Manifest struct {
	Summary
	SHA256 map[string]string `json:"sha256"` // of each other file, by its path
	// Checksum is of the rest of the manifest. Version 2 wrote none.
	Checksum string `json:"checksum,omitempty"`
}

// seal sets the checksum, and returns the manifest's file.
func (m *Manifest) seal() ([]byte, error) {
	m.Checksum = ""
	rest, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	m.Checksum = fmt.Sprintf("%x", sha256.Sum256(rest))
	return json.MarshalIndent(m, "", "\t")
}

// parseManifest returns nil for a text that is not as it was written.
func parseManifest(text []byte) *Manifest {
	m, decoder := new(Manifest), json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields() // or damage to the checksum's name would pass for version 2
	if decoder.Decode(m) != nil || !json.Valid(text) || len(m.SHA256) == 0 {
		return nil
	}
	if m.Checksum == "" && !m.WithArchive {
		return m
	}
	written, err := m.seal()
	if err != nil || !bytes.Equal(text, written) {
		return nil
	}
	return m
}

func (m *Manifest) write(ctx context.Context, folder string) (err error) {
	m.SHA256, err = hashFiles(ctx, folder)
	if err != nil {
		return err
	}
	text, err := m.seal()
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(folder, manifestFile), text, 0o600)
}

// Check returns a backup's manifest, if it has exactly the files that were read back when it was taken.
func Check(ctx context.Context, folder string) (*Manifest, error) {
	text, err := os.ReadFile(filepath.Join(folder, manifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf(`%s has no %s; name a folder that "tallyboard member backup" made`, folder, manifestFile)
	} else if err != nil {
		return nil, err
	}
	m := parseManifest(text)
	if m == nil {
		return nil, fmt.Errorf("the %s in %s is damaged; use another backup", manifestFile, folder)
	}
	found, err := hashFiles(ctx, folder)
	if err != nil {
		return nil, err
	}
	var flaws []string
	for path, hash := range m.SHA256 {
		if found[path] == "" {
			flaws = append(flaws, path+" is missing")
		} else if found[path] != hash {
			flaws = append(flaws, path+" has changed")
		}
		delete(found, path)
	}
	for path := range found {
		flaws = append(flaws, path+" does not belong in it")
	}
	if len(flaws) > 0 {
		return nil, fmt.Errorf("%s is not as it was taken, in %d of its files: %s; use another backup", folder, len(flaws), slices.Min(flaws))
	}
	return m, nil
}

func hashFiles(ctx context.Context, folder string) (map[string]string, error) {
	var (
		files  = os.DirFS(folder)
		mu     sync.Mutex
		hashes = map[string]string{}
	)
	hashing := progress.Begin(ctx, "hashing files", 0)
	defer hashing.End()
	work, working := errgroup.WithContext(ctx)
	work.SetLimit(filesAtOnce)
	err := fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path == manifestFile || working.Err() != nil {
			return err
		}
		work.Go(func() error {
			defer hashing.Add(1)
			file, err := files.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			digest := sha256.New()
			_, err = io.Copy(digest, file)
			mu.Lock()
			defer mu.Unlock()
			hashes[path] = hex.EncodeToString(digest.Sum(nil))
			return err
		})
		return nil
	})
	return hashes, errors.Join(err, work.Wait(), ctx.Err())
}

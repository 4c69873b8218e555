package checker

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// folderBudget bounds what is read of one folder. Small files are read whole, and the large ones share the rest.
const folderBudget = 512 << 20

// A Sieve searches one stream of bytes for secrets, however it is cut into writes.
type Sieve struct {
	where       string
	patterns    *patterns
	raw, digits []byte // the ends of the stream and of its digits
	found       map[string]bool
}

// Sieve returns a sieve, whose findings say where the stream came from.
func (s *Secrets) Sieve(where string) *Sieve {
	return &Sieve{where: where, patterns: s.patterns, found: map[string]bool{}}
}

// Write never fails.
func (s *Sieve) Write(data []byte) (int, error) {
	s.raw, s.digits = s.sift(append(s.raw, data...)), s.sift(appendDigits(s.digits, data))
	return len(data), nil
}

// sift searches data, and returns as much of its end as could begin a pattern.
func (s *Sieve) sift(data []byte) []byte {
	s.patterns.find(data, s.found)
	return append(data[:0], data[max(0, len(data)-s.patterns.longest):]...)
}

// Findings returns one finding if the stream has held any secret.
func (s *Sieve) Findings() []Finding {
	if len(s.found) == 0 {
		return nil
	}
	first := slices.Min(slices.Collect(maps.Keys(s.found)))
	return []Finding{{NoPlaintext, fmt.Sprintf("%s holds %s (%d matches in all)", s.where, first, len(s.found))}}
}

// SearchFolder searches the files under a folder that is no hospital's, such as a member's with its log.
func (s *Secrets) SearchFolder(folder string) (findings []Finding, err error) {
	sizes := map[string]int64{}
	err = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var info fs.FileInfo
			info, err = entry.Info()
			if err == nil {
				sizes[path] = info.Size()
			}
		}
		return unlessGone(err)
	})
	if err != nil {
		return nil, err
	}
	paths := slices.SortedFunc(maps.Keys(sizes), func(a, b string) int { return cmp.Compare(sizes[a], sizes[b]) })
	left := int64(folderBudget)
	for i, path := range paths {
		sieve := s.Sieve(path)
		read, err := copyFile(sieve, path, left/int64(len(paths)-i))
		if unlessGone(err) != nil {
			return nil, err
		}
		left, findings = left-read, append(findings, sieve.Findings()...)
	}
	return findings, nil
}

func copyFile(to io.Writer, path string, limit int64) (int64, error) {
	f, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return io.CopyBuffer(to, io.LimitReader(f, limit), make([]byte, 1<<20))
}

// unlessGone passes over a file that a running node has removed.
func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

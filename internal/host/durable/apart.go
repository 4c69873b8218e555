package durable

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// WriteApart is [Write] for a name that the user did not choose, where they may keep something else. It takes the first of
// x.ext, x.2.ext, x.3.ext and so on that is free or has the same content, and returns that.
// isSame, unless it is nil, reports whether a file with other bytes is another copy of the same thing.
func WriteApart(path string, perm fs.FileMode, write func(io.Writer) error, isSame func(io.Reader) bool) (taken string, err error) {
	digest := sha256.New()
	isCopy := func(path string) bool {
		return hasDigest(path, digest.Sum(nil)) || (isSame != nil && isFileThat(path, isSame))
	}
	hashed := func(file io.Writer) error { return write(io.MultiWriter(file, digest)) }
	err = writeAndPlace(path, perm, hashed, func(temp string) error {
		defer TakeTurn(filepath.Dir(path))()
		taken = path
		for n, ending := 2, filepath.Ext(path); ; n++ {
			_, err := os.Lstat(taken)
			switch {
			case errors.Is(err, fs.ErrNotExist) || isCopy(taken):
				return os.Rename(temp, taken)
			case err != nil:
				return err
			}
			taken = fmt.Sprintf("%s.%d%s", strings.TrimSuffix(path, ending), n, ending)
		}
	})
	return taken, err
}

// Holds reports whether path is a file with exactly these bytes.
func Holds(path string, data []byte) bool {
	digest := sha256.Sum256(data)
	return hasDigest(path, digest[:])
}

func hasDigest(path string, want []byte) bool {
	return isFileThat(path, func(file io.Reader) bool {
		digest := sha256.New()
		_, err := io.Copy(digest, file)
		return err == nil && bytes.Equal(digest.Sum(nil), want)
	})
}

// isFileThat opens only a plain file, since a pipe could keep it waiting.
func isFileThat(path string, is func(io.Reader) bool) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return is(file)
}

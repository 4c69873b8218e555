package records

import (
	"archive/zip"
	"errors"
	"io"
	"io/fs"
	"path"
	"strings"
	"sync/atomic"
	"time"
)

// Any number of rows can name one file of an archive, and a stream can be long and hold nothing. So each step of unpacking is charged
// about the most time that it takes. No clock is read, so every machine gives the same verdict on a sample.
const (
	timePerPackedByte   = 200 * time.Nanosecond
	timePerUnpackedByte = 10 * time.Nanosecond
	timePerOpening      = 10 * time.Microsecond
)

// The library keeps an entry for each folder in each name, and compares whole names to sort them.
const mostNameBytes, bytesPerFolder = 4096, 512

var errTooDeep = errors.New("the names in the .zip file are too long, or have too many levels of folders; pack it with shorter ones")

// An archive is a .zip file whose every read fails once its time is spent. It is safe for concurrent use.
type archive struct {
	packed io.ReaderAt
	files  *zip.Reader
	left   atomic.Int64 // a time.Duration
}

func readArchive(file *io.SectionReader, b *builder) error {
	a := &archive{packed: file}
	a.left.Store(int64(b.mostTime) * max(b.room/b.mostBytes, 1))
	folder, err := a.folder(file.Size(), b.mostBytes/bytesPerFolder, b.set.Schema)
	if err == nil {
		err = readBundles(folder, b)
	}
	if a.left.Load() < 0 {
		return ErrTooSlow
	}
	return err
}

// folder returns the one that has the table, which may have been packed with its name.
func (a *archive) folder(size, mostFolders int64, schema Schema) (_ fs.FS, err error) {
	a.files, err = openZip(a, size, "a .zip", schema)
	if err != nil {
		return nil, err
	}
	for _, f := range a.files.File {
		mostFolders -= int64(strings.Count(f.Name, "/") + strings.Count(f.Name, `\`))
		if mostFolders < 0 || len(f.Name) > mostNameBytes {
			return nil, errTooDeep
		}
	}
	if tables, _ := fs.Glob(a.files, "*/"+labelsFile); len(tables) == 1 {
		if _, err := fs.Stat(a.files, labelsFile); err != nil {
			return fs.Sub(a, path.Dir(tables[0]))
		}
	}
	return a, nil
}

func (a *archive) spend(times int, each time.Duration) error {
	if a.left.Add(-int64(times)*int64(each)) < 0 {
		return ErrTooSlow
	}
	return nil
}

func (a *archive) ReadAt(into []byte, offset int64) (int, error) {
	if err := a.spend(len(into), timePerPackedByte); err != nil {
		return 0, err
	}
	return a.packed.ReadAt(into, offset)
}

func (a *archive) Open(name string) (fs.File, error) {
	if err := a.spend(1, timePerOpening); err != nil {
		return nil, err
	}
	file, err := a.files.Open(name)
	if err != nil {
		return nil, err
	}
	return &unpacking{File: file, from: a, name: name}, nil
}

// An unpacking is an open file of an archive. It is for one goroutine.
type unpacking struct {
	fs.File
	from   *archive
	name   string
	offset int64
}

func (u *unpacking) Read(into []byte) (int, error) {
	n, err := u.File.Read(into)
	u.offset += int64(n)
	if spent := u.from.spend(n, timePerUnpackedByte); spent != nil {
		return n, spent
	}
	return n, err
}

// ReadAt goes back by unpacking from the start again, so that a table is never whole in memory.
func (u *unpacking) ReadAt(into []byte, offset int64) (n int, err error) {
	if offset < u.offset {
		again, err := u.from.files.Open(u.name)
		if err != nil {
			return 0, err
		}
		u.File.Close()
		u.File, u.offset = again, 0
	}
	_, err = io.CopyN(io.Discard, u, offset-u.offset)
	for more := 0; err == nil && n < len(into); n += more {
		more, err = u.Read(into[n:])
	}
	return n, err
}

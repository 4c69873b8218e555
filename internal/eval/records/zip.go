package records

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
)

// ErrNameTwice means that an archive has two files of one name, as after one was appended to replace another. Programs differ on which counts.
var ErrNameTwice = errors.New("two of the archive's files have the same name; pack it anew, with each file once")

// openZip is for every reader of an archive. The kind is for errors.
func openZip(file io.ReaderAt, size int64, kind string, schema Schema) (*zip.Reader, error) {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return nil, fmt.Errorf("not %s file: %w", kind, err)
	}
	if schema.OnLedger {
		return archive, nil
	}
	places := map[string]int{}
	for i, entry := range archive.File {
		name := strings.ReplaceAll(entry.Name, `\`, "/")
		if strings.HasSuffix(name, "/") {
			continue
		}
		name = path.Clean("/" + name) // as the library finds it
		if first, twice := places[name]; twice {
			return nil, fmt.Errorf("entries %d and %d: %w", first+1, i+1, ErrNameTwice) // a name may be a patient's
		}
		places[name] = i
	}
	return archive, nil
}

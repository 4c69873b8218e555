package jpeg

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"strings"
	"testing"
)

// Package records holds the values of each of these files against Pillow's.
func images(t testing.TB) *zip.ReadCloser {
	archive, err := zip.OpenReader("testdata/images.zip")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { archive.Close() })
	return archive
}

func read(t testing.TB, archive fs.FS, name string) []byte {
	data, err := fs.ReadFile(archive, name)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func refusal(data []byte) error {
	file, err := Parse(data)
	if err == nil {
		_, err = file.Pixels()
	}
	return err
}

const sequential, progressive = "4: 18 by 10 4:2:0 75.jpg", "4: 18 by 10 -sample 2x2 -progressive -restart 1B.jpg"

func TestAFileThatIsCutShortIsRefused(t *testing.T) {
	for _, name := range []string{sequential, progressive} {
		data := read(t, images(t), name)
		for size := range len(data) {
			if err := refusal(data[:size]); err != ErrDamaged {
				t.Fatalf("%d bytes of %s gave %v", size, name, err)
			}
			if size < len(data)-2 && refusal(append(data[:size:size], 0xff, eoi)) == nil {
				t.Fatalf("%d bytes of %s and an end marker were read", size, name)
			}
		}
	}
}

func TestARefusalNamesItsCause(t *testing.T) {
	data := read(t, images(t), progressive)
	for _, c := range []struct{ old, new, want string }{
		{"\xff\xc2\x00\x11\x08", "\xff\xc2\x00\x11\x0c", "has 12 bits"},
		{"\xff\xc2", "\xff\xc3", "is lossless"},
		{"\xff\xc2", "\xff\xca", "is arithmetic-coded"},
		{"\xff\xc4", "\xff\xfe", "leaves out its tables"},
		{"\xff\xd1", "\xff\xd2", "damaged"},
	} {
		err := refusal(bytes.Replace(data, []byte(c.old), []byte(c.new), 1))
		if text := fmt.Sprint(err); !strings.Contains(text, c.want) || (err != ErrDamaged && !strings.Contains(text, "save it as an 8-bit PNG")) {
			t.Errorf("got %v, want %q and a way out", err, c.want)
		}
	}
}

func FuzzPixels(f *testing.F) {
	archive := images(f)
	for _, entry := range archive.File {
		if strings.HasPrefix(entry.Name, "4: ") {
			f.Add(read(f, archive, entry.Name))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := Parse(data)
		if err != nil || file.Width*file.Height > 1<<14 {
			return
		}
		planes, _ := file.Pixels()
		for _, plane := range planes {
			if len(plane) != file.Width*file.Height || (len(planes) != 1 && len(planes) != 3) {
				t.Errorf("%d planes of %d for %d by %d", len(planes), len(plane), file.Width, file.Height)
			}
		}
	})
}

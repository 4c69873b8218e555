package records

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"image/jpeg"
	"io/fs"
	"slices"
	"testing"
)

var pillowImages = flag.String("images", "../jpeg/testdata/images.zip", "an archive from ../jpeg/testdata/images.py")

// W536: among these are progressive files with restart markers and subsampled colour.
func TestImagesHavePillowsValues(t *testing.T) {
	archive, err := zip.OpenReader(*pillowImages)
	if err != nil || len(archive.File) < 400 {
		t.Fatal("too few images: ", err)
	}
	defer archive.Close()
	for _, entry := range archive.File {
		var height, width int
		var want string
		fmt.Sscan(entry.Comment, &height, &width, &want)
		data, _ := fs.ReadFile(archive, entry.Name) // a failure of either shows below
		im, err := decode(data, Schema{Shape: []int{3, height, width}})
		if got := fmt.Sprintf("%x", sha256.Sum256(im.pixels)); err != nil || got != want {
			t.Errorf("%s has other values (%v)", entry.Name, err)
		}
	}
}

func TestSmallJPEGsThatVersion1EnrolledKeepTheirValues(t *testing.T) {
	archive, err := zip.OpenReader(*pillowImages)
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	data, _ := fs.ReadFile(archive, "3: 16 by 16 4:2:0 75.jpg") // a failure shows below
	decoded, err := jpeg.Decode(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	schema, want := pictureSchema(t), []float32(nil)
	schema.Shape = []int{3, 16, 16}
	for i := range 3 * 16 * 16 {
		r, g, b, _ := decoded.At(i%16, i/16%16).RGBA()
		schema.Features, want = append(schema.Features, fmt.Sprint("p", i)), append(want, float32([]uint32{r, g, b}[i/256]>>8))
	}
	folder := folderOf(t, "file,y\na.jpg,ill\n", map[string][]byte{"a.jpg": data})
	for _, schema.Version1 = range []bool{true, false} {
		if same := slices.Equal(mustLoad(t, folder, schema).Features, want); same != schema.Version1 {
			t.Errorf("read as version 1: %v; with version 1's values: %v", schema.Version1, same)
		}
	}
}

// F324.
func TestThePixelsOfVersion1MakeNoFileUnreadable(t *testing.T) {
	archive, err := zip.OpenReader(*pillowImages)
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	for _, entry := range archive.File {
		var height, width int
		fmt.Sscan(entry.Comment, &height, &width)
		data, _ := fs.ReadFile(archive, entry.Name) // a failure of either shows below
		if _, err := decode(data, Schema{Shape: []int{3, height, width}, FirstPixels: true}); err != nil {
			t.Fatalf("%s: %v", entry.Name, err)
		}
	}
}

package records

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	stdimage "image"
	"image/color"
	"image/jpeg"
	"image/png"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

const high, wide = 4, 6

func pictureSchema(t *testing.T) Schema {
	return Schema{Shape: []int{3, high, wide}, Targets: target.Classification("y", "well", "ill"), Scratch: t.TempDir()}
}

// pixelsOf returns the values of a picture that differs in each channel, row and column.
func pixelsOf(number int) (values []byte) {
	for i := range 3 * high * wide {
		values = append(values, byte(number+3*i))
	}
	return values
}

func asPNG(picture stdimage.Image) []byte {
	var file bytes.Buffer
	_ = png.Encode(&file, picture) // a buffer takes all
	return file.Bytes()
}

func pngOf(number int) []byte {
	picture, values := stdimage.NewRGBA(stdimage.Rect(0, 0, wide, high)), pixelsOf(number)
	for i := range high * wide {
		picture.Set(i%wide, i/wide, color.RGBA{values[i], values[high*wide+i], values[2*high*wide+i], 255})
	}
	return asPNG(picture)
}

func npyOf(kind, shape string, values any) []byte {
	header := fmt.Sprintf("{'descr': '%s', 'fortran_order': False, 'shape': (%s), }\n", kind, shape)
	file := append(binary.LittleEndian.AppendUint16([]byte("\x93NUMPY\x01\x00"), uint16(len(header))), header...)
	file, _ = binary.Append(file, binary.LittleEndian, values) // they are all of fixed size
	return file
}

func floatsOf(pixels []byte) (values []float32) {
	for _, pixel := range pixels {
		values = append(values, float32(pixel))
	}
	return values
}

func npzOf(arrays map[string][]byte) []byte {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for name, array := range arrays {
		w, _ := archive.Create(name + ".npy")
		w.Write(array)
	}
	archive.Close()
	return file.Bytes()
}

func folderOf(t *testing.T, table string, files map[string][]byte) string {
	folder := t.TempDir()
	files[labelsFile] = []byte(table)
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(folder, name), content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return folder
}

func TestEveryFormOfTheSameImagesGivesOneSet(t *testing.T) {
	both, schema := slices.Concat(pixelsOf(0), pixelsOf(1)), pictureSchema(t)
	pictures := folderOf(t, "file,y\na.png,ill\nb.png,well\n", map[string][]byte{"a.png": pngOf(0), "b.png": pngOf(1)})
	want := mustLoad(t, pictures, schema)
	for name, path := range map[string]string{
		"pictures":  pictures,
		"mixed":     folderOf(t, "y,file\nill,a.png\nwell,b.npy\n", map[string][]byte{"a.png": pngOf(0), "b.npy": npyOf("<f4", "3, 4, 6", floatsOf(pixelsOf(1)))}),
		"one array": folderOf(t, "y\nill\nwell\n", map[string][]byte{arrayFile: npyOf("|u1", "2, 3, 4, 6", both)}),
		"archive":   tempFile(t, "set.npz", npzOf(map[string][]byte{"images": npyOf("<f4", "2, 3, 4, 6", floatsOf(both)), "y": npyOf("<U4", "2,", []rune("ill\x00well"))})),
	} {
		set := mustLoad(t, path, schema)
		values, err := set.Values()
		if err != nil || !slices.Equal(values, floatsOf(both)) || set.Commitment([32]byte{}) != want.Commitment([32]byte{}) || !SamePatients(set, want) {
			t.Errorf("%s: got %v, %v", name, values, err)
		}
	}
	other := mustLoad(t, folderOf(t, "file,y\na.png,ill\nb.png,well\n", map[string][]byte{"a.png": pngOf(0), "b.png": pngOf(2)}), schema)
	if other.Commitment([32]byte{}) == want.Commitment([32]byte{}) || Overlap(other, want) != 1 {
		t.Error("one other picture does not show")
	}
	if left, _ := os.ReadDir(schema.Scratch); len(left) > 0 {
		t.Errorf("the decoded copies have names: %v", left)
	}

	// Images that are small enough to have named features are read in the same way.
	for i := range 3 * high * wide {
		schema.Features = append(schema.Features, fmt.Sprint("p", i))
	}
	if set := mustLoad(t, pictures, schema); set.Stored != nil || !slices.Equal(set.Features, floatsOf(both)) {
		t.Errorf("got %v", set.Features)
	}
}

func TestGreyIsRepeatedAndAJPEGIsCommittedToAsAFile(t *testing.T) {
	grey := stdimage.NewGray(stdimage.Rect(0, 0, wide, high))
	grey.Pix = bytes.Repeat([]byte{200}, high*wide)
	var file bytes.Buffer
	_ = jpeg.Encode(&file, grey, &jpeg.Options{Quality: 100}) // a buffer takes all
	load := func(content []byte) *Set {
		return mustLoad(t, folderOf(t, "file,y\na,ill\n", map[string][]byte{"a": content}), pictureSchema(t))
	}
	lossy, lossless := load(file.Bytes()), load(asPNG(grey))
	if values, _ := lossy.Values(); !slices.Equal(values, slices.Repeat([]float32{200}, 3*high*wide)) || Overlap(lossy, lossless) != 1 {
		t.Errorf("got %v", values)
	}
	if lossy.Commitment([32]byte{}) == lossless.Commitment([32]byte{}) {
		t.Error("the commitment depends on the decoder")
	}
}

func TestABadImageIsNamedByItsRow(t *testing.T) {
	// It says that it has 2^30 by 2^30 pixels.
	bomb := pngOf(0)
	copy(bomb[16:], "\x40\x00\x00\x00\x40\x00\x00\x00")
	binary.BigEndian.PutUint32(bomb[29:], crc32.ChecksumIEEE(bomb[12:29]))
	big := pngOf(0)
	copy(big[16:], "\x00\x00\xff\xff\x00\x00\xff\xff")
	binary.BigEndian.PutUint32(big[29:], crc32.ChecksumIEEE(big[12:29]))
	for _, c := range []struct {
		name    string
		content []byte
		want    string
	}{
		{"secret.png", asPNG(stdimage.NewGray(stdimage.Rect(0, 0, high, wide))), "is 4 wide and 6 high, and must be 6 by 4"},
		{"secret.png", big, "is 65535 wide"},
		{"secret.png", bomb, "the image is "},
		{"secret.png", append(pngOf(0), make([]byte, 5<<20)...), "the file is too large"},
		{"secret.png", pngOf(0)[:60], "damaged"},
		{"secret.png", asPNG(stdimage.NewGray16(stdimage.Rect(0, 0, wide, high))), "16 bits"},
		{"secret.png", asPNG(stdimage.NewNRGBA(stdimage.Rect(0, 0, wide, high))), "transparent"},
		{"secret.dcm", []byte("DICM"), "not PNG, JPEG or .npy"},
		{"secret.npy", npyOf("|u1", "4, 6, 3", pixelsOf(0)), "transpose"},
		{"secret.npy", npyOf("|u1", "3, 4, 6", pixelsOf(0)[1:]), "damaged"},
		{"secret.npy", npyOf("<f4", "3, 4, 6", append(floatsOf(pixelsOf(0)[1:]), float32(math.NaN()))), "not a finite number"},
		{"secret.png", nil, "no such file"},
		{"../secret.png", nil, "without .."},
		{".", nil, "no such file"},
	} {
		files := map[string][]byte{"a.png": pngOf(0)}
		if c.content != nil {
			files[c.name] = c.content
		}
		_, err := Load(folderOf(t, "file,y\na.png,ill\n"+c.name+",well\n", files), pictureSchema(t))
		if text := fmt.Sprint(err); !strings.Contains(text, c.want) || !strings.Contains(text, "row 2") || strings.Contains(text, "secret") {
			t.Errorf("got %v, want %q in row 2", err, c.want)
		}
	}
	grey := pictureSchema(t)
	grey.Shape[0] = 1
	if _, err := Load(folderOf(t, "file,y\na.png,ill\n", map[string][]byte{"a.png": pngOf(0)}), grey); !strings.Contains(fmt.Sprint(err), "in colour") {
		t.Errorf("a colour image for a grey challenge gave %v", err)
	}
}

func TestASmallArchiveCannotFillTheDisk(t *testing.T) {
	const records = 1 << 24
	bomb := npzOf(map[string][]byte{"images": npyOf("|u1", fmt.Sprint(records, ", 3, 4, 6"), []byte{0}), "y": npyOf("|u1", fmt.Sprint(records, ","), []byte{0})})
	if _, err := Load(tempFile(t, "set.npz", bomb), pictureSchema(t)); !strings.Contains(fmt.Sprint(err), "too much memory for a file of its size") {
		t.Errorf("got %v", err)
	}
}

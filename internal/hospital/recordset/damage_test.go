package recordset

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// largeJPEGs returns a set that is kept on disk, and the one file of its records.
func largeJPEGs(t *testing.T, l Loader) (*Set, []byte) {
	spec := lt.Must(challenge.Read(ht.WriteFile(t, "challenge.toml", "name = 'scans'\norganiser_key = '"+strings.Repeat("00", 32)+"'\nnoise = 'off'\nshape = [3, 64, 64]\nlabel = 'y'\nclasses = ['well', 'ill']")))
	picture, file := image.NewRGBA(image.Rect(0, 0, 64, 64)), new(bytes.Buffer)
	lt.Must(rand.NewChaCha8([32]byte{}).Read(picture.Pix))
	folder := filepath.Dir(ht.WriteFile(t, "labels.csv", "file,y\na.jpg,ill\na.jpg,well\n"))
	ht.WantError(t, errors.Join(jpeg.Encode(file, picture, nil), os.WriteFile(filepath.Join(folder, "a.jpg"), file.Bytes(), 0o600)), "")
	return lt.Must(l.Load(t.Context(), folder, form.TestPanel(spec.Name), spec)), file.Bytes()
}

// F40.
func TestDamageToAnyFileOfASetIsFoundOnTheNodeAndOnAWorker(t *testing.T) {
	short := testLoader(ht.Key)
	short.inMemory.Store(mostTableBytes)
	for name, load := range map[string]func() *Set{
		"images": func() *Set {
			set, _ := largeJPEGs(t, short)
			return set
		},
		"a table": func() *Set {
			return lt.Must(short.Load(t.Context(), ht.WriteFile(t, "records.csv", "x,y\n1,well\n2,ill\n"), form.TestPanel("first"), ht.Spec("first")))
		},
	} {
		set := load()
		copied := lt.Must(set.Copy())
		lent := lt.Must(copied.Open())
		ht.WantError(t, errors.Join(set.Verify(), lent.Verify()), "")
		file := lt.Must(os.OpenFile(fmt.Sprint("/proc/self/fd/", copied.Data[0].Fd()), os.O_WRONLY, 0))
		lt.Must(file.WriteString("rot"))
		file.Close()
		for _, s := range []*Set{set, lent} {
			if err := s.Verify(); !errors.Is(err, ErrDamaged) || !s.IsDamaged() {
				t.Errorf("%s: it gives %v", name, err)
			}
		}
	}
}

func TestNoPatientIsLookedForAmongDamagedIDs(t *testing.T) {
	text := []byte("id,x,y\n")
	for i := range mostColumnBytes / 32 {
		text = fmt.Appendf(text, "p%d,%d,%s\n", i, i%90, []string{"well", "ill"}[i%2])
	}
	set := lt.Must(testLoader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", string(text)), form.TestPanel("first"), ht.Spec("first")))
	if places, err := set.Locate([]string{"p7"}, settings.Limits{}); err != nil || !slices.Equal(places, []int{7}) {
		t.Fatalf("it finds %v: %v", places, err)
	}
	hashes, _ := set.findOnDisk(arrayOf(&set.Records.IDHashes).bytes)
	lt.Must(hashes.WriteString("rot"))
	if _, err := set.Locate([]string{"p0"}, settings.Limits{}); !errors.Is(err, ErrDamaged) || !set.IsDamaged() {
		t.Errorf("once the first id is damaged, it gives %v", err)
	}
}

// N5.
func TestLargeJPEGsCanKeepThePixelsOfVersion1(t *testing.T) {
	var commitments [][]byte
	for _, first := range []bool{true, false} {
		set, file := largeJPEGs(t, testLoader(ht.Key).WithFirstPixels(first))
		decoded, reds := lt.Must(jpeg.Decode(bytes.NewReader(file))), make([]float32, 64*64)
		for i := range reds {
			red, _, _, _ := decoded.At(i%64, i/64).RGBA()
			reds[i] = float32(red >> 8)
		}
		if same := slices.Equal(lt.Must(set.Records.Values())[:len(reds)], reds); same != first {
			t.Errorf("asked for the pixels of version 1: %t; it has them: %t", first, same)
		}
		commitments = append(commitments, set.Commitment)
	}
	if !bytes.Equal(commitments[0], commitments[1]) {
		t.Error("the commitment depends on the decoder")
	}
}

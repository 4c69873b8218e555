package records

import (
	"archive/zip"
	"bytes"
	"strings"
	"testing"
)

// appended returns an archive with one more entry at its end.
func appended(t *testing.T, packed []byte, name string, content []byte) []byte {
	var file bytes.Buffer
	to := zip.NewWriter(&file)
	from, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range from.File {
		to.Copy(entry)
	}
	w, _ := to.Create(name)
	w.Write(content)
	to.Close()
	return file.Bytes()
}

// F316.
func TestAnArchiveThatHoldsANameTwiceIsRefused(t *testing.T) {
	note := npyOf("<i8", "2,", []int64{1, 2})
	sound := appended(t, zipOf("", map[string][]byte{labelsFile: []byte("note\nnotes/1.npy\n"), "notes/1.npy": note}), "notes/", nil)
	for name, isTwice := range map[string]bool{labelsFile: true, "./" + labelsFile: true, "/" + labelsFile: true, "../" + labelsFile: true, `notes\1.npy`: true, "notes/2.npy": false, "notes/": false} {
		content := note
		if strings.HasSuffix(name, "/") {
			content = nil
		}
		file := appended(t, sound, name, content)
		if err := readArchive(sectionOf(file), builderOfNotes(file)); (err != nil) != isTwice || (isTwice && !strings.Contains(err.Error(), "the same name")) {
			t.Errorf("with %s added, the error is %v", name, err)
		}
	}
	arrays := appended(t, zipOf("", map[string][]byte{"images.npy": note, "other.npy": note}), "other.npy", note)
	if err := readNPZ(sectionOf(arrays), newBuilder(Schema{Features: []string{"x"}}, false, int64(len(arrays)))); err == nil || !strings.Contains(err.Error(), "the same name") {
		t.Errorf("an .npz file gives the error %v", err)
	}
}

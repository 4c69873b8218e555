package records

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestIDsAreReadWithoutTermsInEveryFormat(t *testing.T) {
	set, folder := mustLoad(t, "testdata/bytes.npz", imageSchema), t.TempDir()
	paths := []string{"testdata/bytes.npz", folder, filepath.Join(folder, labelsFile), filepath.Join(folder, "table.parquet")}
	for _, path := range paths[2:] {
		if err := set.Save(path); err != nil {
			t.Fatal(err)
		}
	}
	for _, path := range paths {
		for _, column := range []string{"", "ID"} {
			if ids, err := LoadIDs(path, column); err != nil || !slices.Equal(ids, set.IDs) {
				t.Errorf("%s has %q: %v", path, ids, err)
			}
		}
		if _, err := LoadIDs(path, "patient"); err == nil || os.IsNotExist(err) {
			t.Errorf("a column that %s lacks gives %v", path, err)
		}
	}
}

package blobs

import (
	"io/fs"
	"os"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

// L230: each look at a volume takes 4 ms, as across a network.
func TestALargeArchiveOnSlowStorageIsListedWellWithinAProbesPatience(t *testing.T) {
	info, err := os.Stat(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for i := range 1000 {
		names = append(names, strconv.Itoa(i))
	}
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		volumes, err := stampsOf(names, func(string) (fs.FileInfo, error) {
			time.Sleep(4 * time.Millisecond)
			return info, nil
		})
		if took := time.Since(began); err != nil || len(volumes) != len(names) || took > archivePatience/10 {
			t.Errorf("%d volumes took %v: %v", len(volumes), took, err)
		}
	})
}

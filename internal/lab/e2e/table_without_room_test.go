package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/local"
)

// The hospital reads such a table again and again. If that filled its disk, it would stop at the next file that it must write.
func TestATableThatTheDiskHasNoRoomForStopsNoOtherChallenge(t *testing.T) {
	const width, many = 2000, 9000
	k, sets := newTask("sepsis", 5), newTask("genes", 5).sets
	for _, set := range sets {
		set.Schema.Features, set.Features = local.Names("gene", width), make([]float32, len(set.IDs)*width)
	}
	c := layOut(t, setup{tasks: []*task{k, taskOf("genes", sets)}})
	hospital, set := c.Hospitals[0], sets[0]
	c.smallDisk(hospital)
	ok(t, c.Up(c.ctx, nil))

	for i := set.Len(); i < many; i++ {
		set.Labels, set.IDs = append(set.Labels, i%2), append(set.IDs, fmt.Sprint("more-", i))
	}
	set.Features = make([]float32, many*width)
	larger := filepath.Join(t.TempDir(), "genes.csv")
	ok(t, set.Save(larger))
	ok(t, os.Rename(larger, filepath.Join(hospital.Folder, "genes.csv")))
	hospital.Stop()
	c.restart(hospital)
	c.awaitLog(hospital, "make room on that disk")
	for i := range 16 {
		c.scoreOver(5, c.submit(k.linear(i)))
	}
}

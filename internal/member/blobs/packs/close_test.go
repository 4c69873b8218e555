package packs

import (
	"os"
	"testing"
	"time"
)

// A write that outlived its store could land on a blob that the next one has put at the same offset.
func TestNoWriteOutlivesItsStore(t *testing.T) {
	dir, kept := t.TempDir(), []byte("vouched for")
	old := open(t, dir)
	writing, ended := make(chan struct{}), make(chan struct{})
	old.write = func(f *os.File, b []byte, offset int64) (int, error) {
		close(writing)
		time.Sleep(100 * time.Millisecond)
		return f.WriteAt(b, offset)
	}
	go func() {
		defer close(ended)
		_ = old.Put(packA, []byte("slow"))
	}()
	<-writing
	must(t, old.Close())

	s := open(t, dir)
	must(t, s.Put(packA, kept))
	<-ended
	expect(t, s, packA, kept, []byte("slow"))
}

package local

import (
	"testing"
	"time"
)

// F200. Like Go, Python starts a program with vfork.
func TestANodeThatIsStartingAChildCanBePaused(t *testing.T) {
	n := &Node{Folder: t.TempDir(), Binary: "python3", Wrapper: []string{"-c", "import subprocess\nwhile True: subprocess.run('true')"}}
	if err := n.Start(); err != nil {
		t.Fatal(err)
	}
	defer n.Kill()
	defer time.AfterFunc(time.Minute, n.Kill).Stop()
	for range 500 {
		n.Pause()
		n.Resume()
		time.Sleep(2 * time.Millisecond)
	}
	if n.PID() == 0 {
		t.Error("a pause never ended")
	}
}

package sandbox

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// makesWay reports whether a process has a lower priority than this one.
func makesWay(pid int) bool {
	return must(unix.Getpriority(unix.PRIO_PROCESS, pid)) < must(unix.Getpriority(unix.PRIO_PROCESS, unix.Getpid()))
}

func readyChild(t *testing.T, pool *Pool) int {
	t.Helper()
	child := nextChild(pool)
	if err := child.awaitReady(); err != nil {
		t.Fatal(err)
	}
	return child.os.Pid
}

// A stopped child stands for one that the kernel never gets round to.
func TestARunThatGetsNoCoreIsRepeatedAtTheUsualPriority(t *testing.T) {
	pool := testPool(t, Options{Warm: 3, Timeout: time.Minute}, Probe())
	m, features := network(t, 3, 4), testFeatures(t, normals(30), 3)
	if first := readyChild(t, pool); !makesWay(first) || makesWay(must(unix.Getpgid(first))) {
		t.Error("a child must make way, and the forker, which every run waits for, must not")
	}
	want := mustRun(t, pool, m, features, 1)

	for _, child := range pool.warm {
		must(0, child.os.Signal(unix.SIGSTOP))
	}
	if got := mustRun(t, pool, m, features, 1); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if makesWay(readyChild(t, pool)) {
		t.Error("the next run would starve too")
	}
}

func TestChildrenMakeWayAgainLater(t *testing.T) {
	pool := testPool(t, Options{}, Probe())
	pool.insist()
	pool.starved = pool.starved.Add(-insistFor)
	pool.refill()
	if !makesWay(readyChild(t, pool)) {
		t.Error("a child has kept the usual priority")
	}
}

// Otherwise every long run would look starved.
func TestAChildsTimeOnCoresIsSeen(t *testing.T) {
	pool := testPool(t, Options{}, Probe())
	readyChild(t, pool)
	child := nextChild(pool)
	seen, state := child.cpuTime(), child.outcome()
	if whole := state.UserTime() + state.SystemTime(); seen <= 0 || seen > whole+time.Millisecond {
		t.Errorf("it was seen to have had %v of %v", seen, whole)
	}
}

func TestARunInTheForegroundMakesWayForNothing(t *testing.T) {
	if (&Pool{options: Options{Foreground: true}}).priority() != usual || new(Pool).priority() != low {
		t.Error("only a child in the foreground should keep its priority")
	}
}

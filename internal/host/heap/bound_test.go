package heap

import (
	"testing"
	"testing/fstest"
)

func TestTheLeastLimitAboveAProcessHolds(t *testing.T) {
	for name, c := range map[string]struct {
		files map[string]string
		want  int64
	}{
		"no cgroups":  {nil, 1000},
		"a container": {map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "300\n"}, 300},
		"a slice":     {map[string]string{"proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "max\n", "sys/fs/cgroup/a/memory.max": "400\n"}, 400},
		"version 1":   {map[string]string{"proc/self/cgroup": "4:memory:/a\n3:cpu:/\n", "sys/fs/cgroup/memory/a/memory.limit_in_bytes": "500\n"}, 500},
		"a lax limit": {map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "3000\n"}, 1000},
	} {
		root := fstest.MapFS{}
		for file, text := range c.files {
			root[file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := withinCgroups(root, 1000); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestNoBoundIsBelowTheLeast(t *testing.T) {
	if (LeastBound-1).Check() == nil || LeastBound.Check() != nil || Bound(0).Check() != nil {
		t.Error("only a stated bound below the least is to be refused")
	}
	if Share(1<<20) != LeastBound || Bound(0).Bytes() < LeastBound.Bytes() {
		t.Error("a default is below the least")
	}
}

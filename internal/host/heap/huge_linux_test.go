package heap

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"
)

// This fails if Go comes to map its freed addresses afresh.
func TestTheRequestForHugePagesOutlastsItsSlices(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	UseHugePages(256 << 20)
	later := make([]byte, 64<<20)
	address, isIts := uintptr(unsafe.Pointer(&later[len(later)/2])), false
	mappings, err := os.ReadFile("/proc/self/smaps")
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(line, "%x-%x", &from, &to); n == 2 {
			isIts = from <= address && address < to
		}
		if isIts && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			return
		}
	}
	t.Errorf("a later slice is in no mapping that asks for huge pages (%v)", err)
}

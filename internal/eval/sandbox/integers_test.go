package sandbox

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The bits of a negative integer are those of a NaN, and for one below -2^22 of a signalling one.
func TestAFileOfIntegersGivesTheValuesThatTheyStandFor(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "integers"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if err := binary.Write(file, binary.NativeEndian, []int32{7, 7, -1, -8_000_000, 1250, 0, -2001, 3}); err != nil {
		t.Fatal(err)
	}
	scales := []*wire.Scale{{Low: -2000, High: 2000, Decimals: 3, Missing: true}, {Low: -8_000_000, High: 9, Decimals: -1}}
	values, err := offScales(inFile(int(file.Fd()), 2, featureBytes), scales)(new(workspace), 1, 3)
	if got, want := fmt.Sprint(values, err), "[-0.001 -8e+07 1.25 0 NaN 30] <nil>"; got != want {
		t.Errorf("it gives %s, and not %s", got, want)
	}
}

package records

import (
	"bytes"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
)

// pandas counts a day as 86,400 ticks or as 86,400,000,000,000, by its version, and a challenge asks for neither.
func TestADurationIsNotReadAsItsTicks(t *testing.T) {
	// This is what pyarrow writes of a table with the columns stay, a duration in seconds, and age, an integer.
	const arrow = "/////7AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAABMAAAABAAAAMz///8AAAECEAAAABwAAAAEAAAAAAAAAAMAAABhZ2UA" +
		"CAAMAAgABwAIAAAAAAAAAUAAAAAQABQACAAGAAcADAAAABAAEAAAAAAAARIQAAAAHAAAAAQAAAAAAAAABAAAAHN0YXkAAAYACAAGAAYAAAAAAAAAAAAAAA=="
	type row struct {
		Stay int64 `parquet:"stay"`
		Age  int64 `parquet:"age"`
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, []row{{86400, 61}}, parquet.KeyValueMetadata("ARROW:schema", arrow)); err != nil {
		t.Fatal(err)
	}
	path := tempFile(t, "set.parquet", file.Bytes())
	if set, err := LoadUnlabelled(path, Schema{Features: []string{"stay"}}); err == nil || !strings.Contains(err.Error(), `"stay" holds durations`) {
		t.Errorf("got %+v, %v", set, err)
	}
	if set, err := LoadUnlabelled(path, Schema{Features: []string{"age"}}); err != nil || set.Features[0] != 61 {
		t.Errorf("a duration that is not wanted gave %+v, %v", set, err)
	}
}

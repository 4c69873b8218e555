package records

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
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

// An organiser names classes as its own CSV file has them, and pandas writes True there.
func TestATruthValueIsReadHoweverTheChallengeSpellsIt(t *testing.T) {
	type row struct {
		Smokes bool `parquet:"smokes"`
		Died   bool `parquet:"died"`
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, []row{{true, true}, {false, false}}); err != nil {
		t.Fatal(err)
	}
	schema := Schema{
		Features: []string{"smokes"}, Columns: map[string]Column{"smokes": {Categories: []string{"TRUE", "FALSE"}}},
		Targets: []*wire.Target{{Label: "died", Classes: []string{"False", "True"}}},
	}
	for name, content := range map[string][]byte{"set.parquet": file.Bytes(), "set.csv": []byte("smokes,died\nTrue,TRUE\nfalse,False\n")} {
		set, err := Load(tempFile(t, name, content), schema)
		if err != nil || !slices.Equal(set.Features, []float32{0, 1}) || !slices.Equal(set.Labels, []int{1, 0}) {
			t.Errorf("%s gave %+v, %v", name, set, err)
		}
	}
}

// pandas counts periods from 1970, so the year 2020 is stored as 50.
func TestAPeriodIsNotReadAsItsOrdinal(t *testing.T) {
	// This is what pyarrow writes of a table with the columns year, a period, and age, an integer.
	const arrow = "/////2ABAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAABgAAAAFAAAABAAFAAIAAYABwAMAAAAEAAQAAAAAAABAhAAAAAcAAAABAAAAAAA" +
		"AAADAAAAYWdlAAgADgAIAAcACAAAAAAAAAFAAAAAAAASABgACAAGAAcADAAAABAAFAASAAAAAAABAhQAAAC4AAAACAAAABQAAAAAAAAABAAAAHllYXIAAAAAAgAAAEwAAAAEAAAA" +
		"xP///xwAAAAEAAAADQAAAHBhbmRhcy5wZXJpb2QAAAAUAAAAQVJST1c6ZXh0ZW5zaW9uOm5hbWUAAAAACAAMAAQACAAIAAAAIAAAAAQAAAARAAAAeyJmcmVxIjogIlktREVDIn0A" +
		"AAAYAAAAQVJST1c6ZXh0ZW5zaW9uOm1ldGFkYXRhAAAAAAgADAAIAAcACAAAAAAAAAFAAAAA"
	type row struct {
		Year int64 `parquet:"year"`
		Age  int64 `parquet:"age"`
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, []row{{50, 61}}, parquet.KeyValueMetadata("ARROW:schema", arrow)); err != nil {
		t.Fatal(err)
	}
	path := tempFile(t, "set.parquet", file.Bytes())
	if set, err := LoadUnlabelled(path, Schema{Features: []string{"year"}}); err == nil || !strings.Contains(err.Error(), "periods") {
		t.Errorf("got %+v, %v", set, err)
	}
	if set, err := LoadUnlabelled(path, Schema{Features: []string{"age"}}); err != nil || set.Features[0] != 61 {
		t.Errorf("a period that is not wanted gave %+v, %v", set, err)
	}
}

// W511: Spark counts three days as 259,200,000,000.
func TestSparksIntervalIsNotReadAsItsMicroseconds(t *testing.T) {
	type row struct {
		Stay int64 `parquet:"stay"`
		Age  int64 `parquet:"age"`
	}
	for _, kind := range []string{"interval day", "interval day to second", "interval year to month"} {
		spark := `{"type":"struct","fields":[{"name":"notes","type":{"type":"array","elementType":"string"}},` +
			`{"name":"stay","type":"` + kind + `","nullable":true,"metadata":{}},{"name":"age","type":"long"}]}`
		var file bytes.Buffer
		if err := parquet.Write(&file, []row{{259_200_000_000, 61}}, parquet.KeyValueMetadata("org.apache.spark.sql.parquet.row.metadata", spark)); err != nil {
			t.Fatal(err)
		}
		path := tempFile(t, "set.parquet", file.Bytes())
		if set, err := LoadUnlabelled(path, Schema{Features: []string{"stay"}}); err == nil || !strings.Contains(err.Error(), `"stay" holds durations`) {
			t.Errorf("%s: got %+v, %v", kind, set, err)
		}
		if set, err := LoadUnlabelled(path, Schema{Features: []string{"age"}}); err != nil || set.Features[0] != 61 {
			t.Errorf("an interval that is not wanted gave %+v, %v", set, err)
		}
	}
}

package records

import (
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"
)

// takeFiles returns what a set's summary and files hold, and leaves it without them.
func takeFiles(t *testing.T, s *Set) (contents [][]byte) {
	if s.Stored == nil {
		return nil
	}
	contents, s.Stored.summary = [][]byte{fmt.Append(nil, *s.Stored.summary)}, nil // as text, since it may have NaN
	for _, file := range s.Stored.files() {
		if *file != nil {
			content, err := io.ReadAll(io.NewSectionReader(*file, 0, math.MaxInt64))
			if err != nil {
				t.Fatal(err)
			}
			contents, *file = append(contents, content), nil
		}
	}
	return contents
}

// R240.
func TestEveryFormOfSampleIsReadWholeUnderOneLimitOnTime(t *testing.T) {
	table, patients, large := randomSet(5, 3), bundleFiles(map[string][]byte{labelsFile: []byte(bundleTable)}), pictureSchema(t)
	images := npzOf(map[string][]byte{imagesArray: npyOf("|u1", "1, 3, 4, 6", pixelsOf(0)), "y": npyOf("<U3", "1,", []rune("ill"))})
	for path, schema := range map[string]Schema{
		saved(t, table, ".csv"):                     table.Schema,
		saved(t, table, ".parquet"):                 table.Schema,
		tempFile(t, "set.npz", images):              large,
		tempFile(t, "set.zip", zipOf("", patients)): bundleSchema(t),
	} {
		want := mustLoad(t, path, schema)
		schema.SampleTime = new(time.Duration)
		got := mustLoad(t, path, schema)
		if !reflect.DeepEqual(takeFiles(t, got), takeFiles(t, want)) || !reflect.DeepEqual(got, want) || *schema.SampleTime == 0 {
			t.Errorf("in %v, %s gave %+v, want %+v", *schema.SampleTime, path, got, want)
		}
		*schema.SampleTime = 70 * time.Second
		if _, err := Load(path, schema); !errors.Is(err, ErrTooSlow) || !strings.Contains(err.Error(), "67 s") {
			t.Errorf("with no time left, %s gave %v", path, err)
		}
	}
}

func TestTheRefusalOfALargeSampleNamesTheLimit(t *testing.T) {
	schema := oneFeature
	schema.SampleTime = new(time.Duration)
	file := npzOf(map[string][]byte{imagesArray: npyOf("|u1", "40000000, 1", make([]byte, 40_000_000))})
	if _, err := LoadUnlabelled(tempFile(t, "set.npz", file), schema); !errors.Is(err, errTooLarge) || !strings.Contains(fmt.Sprint(err), "128 MiB") {
		t.Errorf("got %v", err)
	}
}

package records

import (
	"math"
	"path/filepath"
	"reflect"
	"testing"
)

// A table that loads must have the schema's shape, and load the same once it is saved.
func FuzzLoadCSV(f *testing.F) {
	f.Add([]byte("bmi,age,outcome\n21.5,40,well\n7.038531e-26,-0,1\n"))
	f.Add([]byte("\uFEFFoutcome, age,note,bmi," + IDColumn + "\r\nill,1e9,\"a,\nb\",0x1p-2,p-1\r\n"))
	f.Add([]byte("bmi,age,outcome\nNaN,,2\n"))
	f.Add([]byte("\"\";\"BMI\";Age;outcome\r1;21,5;40;Well\r;;;\r"))
	f.Fuzz(func(t *testing.T, data []byte) {
		set, err := Load(tempFile(t, "set.csv", data), schema)
		if err != nil {
			return
		}
		if n := set.Len(); n == 0 || len(set.Features) != n*len(schema.Features) || len(set.Labels) != n || set.IDs != nil && len(set.IDs) != n {
			t.Fatalf("the set is ragged: %+v", set)
		}
		for _, v := range set.Features {
			if math.IsNaN(float64(v)) || math.IsInf(float64(v), 0) {
				t.Fatalf("a feature is %v", v)
			}
		}
		path := filepath.Join(t.TempDir(), "again.csv")
		if err := set.Save(path); err != nil {
			t.Fatal(err)
		}
		if again := mustLoad(t, path, schema); !reflect.DeepEqual(again, set) {
			t.Errorf("%+v came back as %+v", set, again)
		}
	})
}

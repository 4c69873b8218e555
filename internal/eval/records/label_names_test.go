package records_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// schema.json allows only the names. A hospital's own codes need not follow the challenge's order: in
// scikit-learn's breast cancer table, 0 is malignant. Categories of features are refused for that reason.
func TestAHospitalsOwnCodesAreNotTakenForClassesOrSubgroups(t *testing.T) {
	schema := records.Schema{
		Features: []string{"x"}, Targets: []*wire.Target{{Label: "tumour", Classes: []string{"benign", "malignant"}}},
		Groupings: []records.Grouping{{Column: "sex", Values: []string{"female", "male"}}},
	}
	for what, text := range map[string]string{
		"classes":   "x,sex,tumour\n1,female,0\n2,male,1\n",
		"subgroups": "x,sex,tumour\n1,1,malignant\n2,0,benign\n",
	} {
		path := filepath.Join(t.TempDir(), "test.csv")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := records.Load(path, schema); err == nil {
			t.Errorf("numbers were taken for the names of %s", what)
		}
	}
}

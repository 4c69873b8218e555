package challenge

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

// Much of a spec is chosen to suit its sample. A member approves only what its own reading of the file gives, so nothing may be chosen twice.
func TestAProposedChallengeIsReadAtAMemberAsItsOrganiserReadIt(t *testing.T) {
	table, r := []byte("a,b,c,d,died,grade,stay,days\n"), rand.New(rand.NewPCG(1, 2))
	for range 600 {
		table = fmt.Appendf(table, "%d,%.5f,%d,%d,%d,%s,%d,%.1f\n", r.IntN(90), r.Float64()/100, r.IntN(400_000), r.IntN(255), r.IntN(2), []string{"I", "II", "III"}[r.IntN(3)], r.IntN(40), 400*r.Float64())
	}
	sample := filepath.Join(t.TempDir(), "Public Records.CSV")
	if err := os.WriteFile(sample, table, 0o600); err != nil {
		t.Fatal(err)
	}
	const features, label = "features = ['a', 'b', 'c']\n", "label = 'died'\nclasses = ['0', '1']\n"
	for _, noise := range []string{"'off'", "{ epsilon = 4, teams = 9, withdrawals = 5, leaves = 0.25 }"} {
		for _, terms := range []string{
			features + label + "missing = true\ncloses = 2100-01-01T00:00:00+02:00\nthreshold = 0.1\nexpected_records = 3000\n",
			features + label + "rank_by = 'brier'\nexpected_records = 3000\n", features + label + "rank_by = 'brier'\nexpected_records = 3000000\n",
			features + label + "loss = { rule = 'brier' }\ninference = 'off'\n[[subgroups]]\ncolumn = 'a'\ncuts = [50]\n",
			features + "targets = [{ label = 'days', event = 'died' }, { label = 'stay', min = 0, max = 90 }, { label = 'grade', classes = ['I', 'II', 'III'], bins = 8 }]\n",
			"features = ['a', 'd']\nshape = [1, 1, 2]\n" + label,
		} {
			spec, err := read(t, fmt.Sprintf("name = 'c'\norganiser = 'organiser.card'\nsample = %q\nnoise = %s\n%s", sample, noise, terms))
			if err != nil {
				t.Fatal(terms, err)
			}
			var expected uint64
			if _, after, found := strings.Cut(terms, "expected_records = "); found {
				fmt.Sscan(after, &expected)
			}
			path, err := WriteProposed(t.TempDir(), spec, table, expected)
			if err != nil {
				t.Fatal(err)
			}
			if again, err := ReadProposed(path); err != nil || !proto.Equal(again.Spec, spec) || string(again.Sample) != string(table) {
				t.Errorf("noise = %s\n%s\nis read otherwise: %v", noise, terms, err)
			}
		}
	}
}

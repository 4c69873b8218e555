package checker

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestSecretsAreFoundAsABugWouldWriteThem(t *testing.T) {
	plan := must(workload.Draw(&workload.Workload{
		Name: "secrets", Members: 4, Threshold: 3,
		Hospitals:  workload.Hospitals{Count: 5, Records: 5000},
		Teams:      workload.Teams{Count: 1},
		Challenges: []workload.Challenge{{Name: "c", Share: 1, Classes: 10, Features: 4, Ciphertexts: 120, MinHospitals: 5}},
		Models:     []workload.Model{{Kind: workload.Linear, Share: 1}},
		Phases:     []workload.Phase{{Submissions: 1}},
	}))
	world := synth.New(plan)
	secrets, set := must(NewSecrets(t.Context(), plan, world)), world.TestSet(0, 1)
	counts := must(clear.Count(world.Model(0), []*records.Set{set}, 0)).Counts
	sum := must(clear.Count(world.Model(0), []*records.Set{set, world.TestSet(0, 2)}, 0)).Counts
	noise := make([]byte, 1<<18)
	rand.NewChaCha8([32]byte{}).Read(noise)

	for name, c := range map[string]struct {
		data []byte
		want string
	}{
		"noise":       {},
		"a sum":       {data: encode(&wire.Decryption{Counts: sum})},
		"protobuf":    {encode(&wire.Decryption{Counts: counts}), "the counts of hospital-2"},
		"an array":    {must(binary.Append(nil, binary.LittleEndian, counts)), "the counts of hospital-2"},
		"a log line":  {fmt.Appendf(nil, "tally=7 matrix=%v", slices.Collect(slices.Chunk(counts, 10))), "the counts of hospital-2"},
		"JSON":        {must(json.MarshalIndent(set.ClassCounts(), "", "  ")), "the class counts of hospital-2"},
		"labels":      {must(json.Marshal(set.Labels)), "the labels of hospital-2"},
		"a record":    {must(binary.Append(nil, binary.LittleEndian, set.Row(0))), "the first record of hospital-2"},
		"a row's CSV": {[]byte(strings.ReplaceAll(fmt.Sprint(set.Row(0)), " ", ",")), "the first record of hospital-2"},
	} {
		sieve := secrets.Sieve("a stream")
		for piece := range slices.Chunk(c.data, 5) {
			sieve.Write(piece)
		}
		folder := t.TempDir()
		must(0, os.WriteFile(filepath.Join(folder, "file"), slices.Concat(noise, c.data, noise), 0o600))
		for _, found := range [][]Finding{sieve.Findings(), must(secrets.SearchFolder(folder))} {
			if (found == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(found), c.want) {
				t.Errorf("%s: got %v, want %q", name, found, c.want)
			}
		}
	}
}

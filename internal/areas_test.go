package internal

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tallyboard/tallyboard/"

// areas lists the folders here. Each may import only itself and those before it.
var areas = []string{"host", "crypto", "protocol", "ledger", "eval", "verify", "client", "hospital", "member", "lab", "cli"}

func goTool(t *testing.T, environment []string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "go", args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), environment...), t.Output()
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v go %v: %v", environment, args, err)
	}
	return string(out)
}

// rank returns the place of a package's area in the order, or -1 for a package outside this folder.
func rank(path string) int {
	inside, ok := strings.CutPrefix(path, module+"internal/")
	if !ok {
		return -1
	}
	area, _, _ := strings.Cut(inside, "/")
	return slices.Index(areas, area)
}

// forTests reports whether a package is a fixture. A fixture may import any area, since no program links it.
func forTests(path string) bool {
	return strings.HasPrefix(path, module) && strings.HasSuffix(path, "test")
}

func TestEachAreaImportsOnlyEarlierOnes(t *testing.T) {
	for line := range strings.Lines(goTool(t, nil, "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...")) {
		paths := strings.Fields(line)
		importer := paths[0]
		for _, imported := range paths[1:] {
			if rank(imported) > rank(importer) && !forTests(importer) {
				t.Errorf("%s imports %s, which is in a later area; move the shared part down", importer, imported)
			}
		}
	}
}

func TestEachAreaIsListedAndSaysWhatBelongsInIt(t *testing.T) {
	var folders []string
	entries, err := os.ReadDir(".")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		if entry.IsDir() {
			folders = append(folders, entry.Name())
		}
	}
	if want := slices.Sorted(slices.Values(areas)); !slices.Equal(folders, want) {
		t.Errorf("the folders are %v, and the areas %v; put a new package inside an area", folders, want)
	}
	for _, area := range areas {
		if text := strings.Join(strings.Fields(goTool(t, nil, "doc", "./"+area)), " "); !strings.Contains(text, "may import") {
			t.Errorf("the doc comment of %s must say what belongs in the area, and what it may import", area)
		}
	}
}

func TestEachProgramLinksOnlyWhatItsPartyNeeds(t *testing.T) {
	const lab, member, hospital = module + "internal/lab", module + "internal/member", module + "internal/hospital"
	consensus := []string{"github.com/cometbft", "github.com/cockroachdb/pebble", "github.com/libp2p", member + "/consensus", member + "/replica"}
	barred := map[string][]string{
		"":                        slices.Concat(consensus, []string{lab, member, hospital, module + "internal/cli", module + "internal/eval/ort", module + "internal/eval/sandbox"}),
		"cmd/tallyboard":          slices.Concat(consensus, []string{lab, hospital}),
		"cmd/tallyboard-hospital": slices.Concat(consensus, []string{lab, member}),
		"cmd/tallyboard-member":   {lab, hospital},
		"cmd/tallyboard-lab":      nil,
	}
	for program, prefixes := range barred {
		for path := range strings.FieldsSeq(goTool(t, nil, "list", "-deps", strings.TrimSuffix(module+program, "/"))) {
			if forTests(path) || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(path+"/", prefix+"/") }) {
				t.Errorf("%s%s links %s", module, program, path)
			}
		}
	}
}

func TestATeamsProgramIsSmallAndBuildsForEverySystem(t *testing.T) {
	const limit = 32_000_000 // with the browser's verifier, and the readers of every released version
	for _, environment := range [][]string{nil, {"GOOS=darwin", "GOARCH=arm64", "CGO_ENABLED=0"}, {"GOOS=windows", "GOARCH=amd64", "CGO_ENABLED=0"}} {
		program := filepath.Join(t.TempDir(), "tallyboard")
		// These are the flags of "make build". The public package must build there too, so without cgo.
		goTool(t, environment, "build", "-trimpath", "-ldflags=-s -w", "-buildvcs=false", "-o", program, module+"cmd/tallyboard")
		goTool(t, environment, "build", "-trimpath", strings.TrimSuffix(module, "/"))
		info, err := os.Stat(program)
		if err != nil {
			t.Fatal(err)
		}
		if info.Size() > limit {
			t.Errorf("with %v, a team's program has %d bytes, and may have %d", environment, info.Size(), limit)
		}
	}
}

// Whoever trusts a receipt need review only the code that checks it.
func TestCheckingAReceiptImportsNeitherRulesNorProvers(t *testing.T) {
	const inside = module + "internal/"
	barred := map[string][]string{
		inside + "verify/...":   {inside + "ledger", inside + "eval/proving/admission", inside + "crypto/merkle/merkletree", inside + "host/durable"},
		module + "cmd/verifier": {inside + "ledger"},
	}
	for checker, packages := range barred {
		linked := strings.Fields(goTool(t, []string{"GOOS=js", "GOARCH=wasm"}, "list", "-deps", checker))
		if !slices.Contains(linked, inside+"crypto/inference") {
			t.Errorf("%s has no verifier of inference, so this test looks in the wrong place", checker)
		}
		for _, path := range linked {
			if slices.Contains(packages, path) || strings.HasSuffix(path, "prover") {
				t.Errorf("%s imports %s", checker, path)
			}
		}
	}
}

// Only what version 1 stored takes an ONNX file to check, so only its packages may need the admission of one, or the converter.
func TestOnlyOldFormatsBringONNXIntoTheCheckOfAReceipt(t *testing.T) {
	const admission, converter = module + "internal/eval/model", module + "internal/eval/quantize"
	for line := range strings.Lines(goTool(t, nil, "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./verify/...")) {
		paths := strings.Fields(line)
		isForOld := strings.HasSuffix(paths[0], "/v1") || paths[0] == converter
		if !isForOld && (slices.Contains(paths[1:], admission) || slices.Contains(paths[1:], converter)) {
			t.Errorf("%s imports eval/model or eval/quantize", paths[0])
		}
	}
}

// The readers of records and of challenge files would add half again to what a browser must fetch.
func TestTheBrowsersVerifierReadsNoRecords(t *testing.T) {
	linked := strings.Fields(goTool(t, []string{"GOOS=js", "GOARCH=wasm"}, "list", "-deps", module+"cmd/verifier"))
	if slices.Contains(linked, module+"internal/eval/records") {
		t.Error("cmd/verifier links eval/records")
	}
}

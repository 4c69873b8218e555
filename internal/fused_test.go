package internal

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// V8: on arm64, three scores in five differed from those on other processors in their last bits.
func TestAReleaseFusesNoProductInAFigure(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds for another processor")
	}
	script, err := os.ReadFile("../tools/release.sh")
	if err != nil {
		t.Fatal(err)
	}
	flags := "-gcflags=-S"
	if found := regexp.MustCompile(`-gcflags=all=(\S+)`).FindSubmatch(script); found != nil {
		flags += " " + string(found[1])
	}
	cmd := exec.CommandContext(t.Context(), "go", "build", "-trimpath", flags, module+"internal/eval/metrics")
	cmd.Env = append(os.Environ(), "GOOS=darwin", "GOARCH=arm64", "CGO_ENABLED=0")
	assembly, err := cmd.CombinedOutput()
	count := func(instructions string) int { return len(regexp.MustCompile(instructions).FindAll(assembly, -1)) }
	if plain, fused := count(`\bFMULD\b`), count(`\bFN?M(ADD|SUB)[DS]\b`); err != nil || plain == 0 || fused > 0 {
		t.Errorf("%d products are fused, and %d are not: %v", fused, plain, err)
	}
}

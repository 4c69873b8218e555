package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
)

const shortFaults = "testdata/short-faults.json"

func TestAShortRunWithEveryKindOfFault(t *testing.T) {
	takeRoom(t)
	binary, err := plainBinary()
	ok(t, err)
	w, err := workload.Load(shortFaults)
	ok(t, err)
	out, err := exec.CommandContext(t.Context(), binary, "bench", "faults", shortFaults, "--tap").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, f := range w.Faults {
		if !bytes.Contains(out, []byte(f.Do+" ends on")) {
			t.Errorf("%s was not played:\n%s", f.Do, out)
		}
	}
}

// Three players and a driver share nothing but a folder. Every member's machine loses power in the middle.
func TestARunOnSeveralMachinesCarriesOnAfterALossOfPower(t *testing.T) {
	takeRoom(t)
	binary, err := plainBinary()
	ok(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	dir, data := filepath.Join(t.TempDir(), "run"), t.TempDir()
	out, err := exec.Command(binary, "bench", "lay-out", shortFaults, dir, "--outside-faults-until", "10s", "--first-port", strconv.Itoa(freePorts(t, 13)),
		"--driver", "127.0.0.1", "--readers", "127.0.0.5", "--members", "127.0.0.2,127.0.0.3", "--hospitals", "127.0.0.3=1,127.0.0.4=2").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	play := func(host string) *exec.Cmd {
		return exec.CommandContext(ctx, binary, "bench", "play", dir, "--host", host, "--data", data)
	}
	players := map[string]*exec.Cmd{}
	start := func(host string) {
		players[host] = play(host)
		players[host].Stderr = t.Output()
		ok(t, players[host].Start())
	}
	for _, host := range []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"} {
		start(host)
	}
	defer func() {
		for host, player := range players {
			if err := player.Wait(); err != nil {
				t.Errorf("the player of %s: %v", host, err)
			}
		}
	}()

	var line bytes.Buffer
	driver := play("127.0.0.1")
	driver.Stdout = &line
	progress, err := driver.StderrPipe()
	ok(t, err)
	ok(t, driver.Start())
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		t.Log(lines.Text())
		if strings.Contains(lines.Text(), "  5 s: sent") {
			for _, host := range []string{"127.0.0.2", "127.0.0.3"} {
				players[host].Process.Kill() // and its nodes die with it
				players[host].Wait()
				start(host)
			}
		}
	}
	ok(t, driver.Wait())
	var r struct {
		Submitted, Scored, Reads int
		CPU                      *float64 `json:"total_cpu_s_per_score"`
	}
	ok(t, json.Unmarshal(line.Bytes(), &r))
	if r.Scored == 0 || r.Scored != r.Submitted || r.Reads == 0 || r.CPU != nil {
		t.Errorf("all should be scored, and the CPU time unknown: %s", &line)
	}
}

// freePorts returns the first of n in a row that are free, below those that package local claims.
func freePorts(t *testing.T, n int) int {
	for first, free := 2000+os.Getpid()%300*20, 0; first+free < 10_000; {
		l, err := net.Listen("tcp", fmt.Sprint(":", first+free))
		if err != nil {
			first, free = first+free+1, 0
			continue
		}
		l.Close()
		free++
		if free == n {
			return first
		}
	}
	t.Fatal("no ports are free")
	return 0
}

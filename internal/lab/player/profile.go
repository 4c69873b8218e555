package player

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"
)

// monitorPatience is how long a node gets to answer for its metrics or its profile.
const monitorPatience = 30 * time.Second

// startProfiles begins to profile each of this machine's nodes, if that is asked for. The result writes what
// docs/reference/benchmark.md lists. Call it once no node is paused.
func (p *player) startProfiles() (finish func()) {
	if p.Profile == "" {
		return func() {}
	}
	over := make(chan struct{})
	var all sync.WaitGroup
	for _, n := range p.own {
		all.Go(func() {
			if err := n.profile(p.Profile, over); err != nil {
				p.Say("the profile of %s is not whole: %v", n.Name, err)
			}
		})
	}
	all.Go(func() {
		if err := p.profileMachine(over); err != nil {
			p.Say("the profile of this machine is not whole: %v", err)
		}
	})
	return func() { close(over); all.Wait() }
}

func (n *node) profile(folder string, over <-chan struct{}) error {
	before, err := n.metrics()
	if err != nil {
		return err
	}
	// Nobody knows yet how long the clock will run. A profile ends early, and is still sent, if its caller closes its half of the connection.
	conn, err := net.Dial("tcp", n.monitor)
	if err != nil {
		return err
	}
	defer conn.Close()
	fmt.Fprint(conn, "GET /debug/pprof/profile?seconds=86400 HTTP/1.0\r\n\r\n") // a failure shows in the answer
	<-over
	conn.SetDeadline(time.Now().Add(monitorPatience))
	conn.(*net.TCPConn).CloseWrite()

	files := map[string][]byte{".disk": listFiles(n.Data())}
	errs := make([]error, 4)
	files[".pprof"], errs[0] = bodyOf(http.ReadResponse(bufio.NewReader(conn), nil))
	files[".metrics"], errs[1] = n.metrics()
	files[".log"], errs[2] = os.ReadFile(n.Log())
	files[".allocs"], errs[3] = n.get("/debug/pprof/allocs")
	if errs[0] != nil {
		before = nil // it was killed, and counts from its last start
	}
	files[".steps"] = stepsBetween(before, files[".metrics"])
	for suffix, data := range files {
		if len(data) > 0 {
			errs = append(errs, os.WriteFile(filepath.Join(folder, n.Name+suffix), data, 0o644))
		}
	}
	return errors.Join(errs...)
}

func (n *node) metrics() ([]byte, error) { return n.get("/metrics") }

func (n *node) get(path string) ([]byte, error) {
	return bodyOf((&http.Client{Timeout: monitorPatience}).Get("http://" + n.monitor + path))
}

func bodyOf(response *http.Response, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return io.ReadAll(response.Body)
}

var stepMetric = regexp.MustCompile(`_step_seconds_sum\{step="(.*)"\} (.*)\n.*_count.* (.*)`)

// stepsBetween returns a table of how often each step was taken between two readings of a node's metrics, and for how long.
func stepsBetween(before, after []byte) []byte {
	seconds, times := map[string]float64{}, map[string]float64{}
	for sign, metrics := range map[float64][]byte{-1: before, 1: after} {
		for _, match := range stepMetric.FindAllStringSubmatch(string(metrics), -1) {
			sum, _ := strconv.ParseFloat(match[2], 64) // Prometheus's library wrote both
			count, _ := strconv.ParseFloat(match[3], 64)
			seconds[match[1]] += sign * sum
			times[match[1]] += sign * count
		}
	}
	var table bytes.Buffer
	fmt.Fprintf(&table, "%-24s %8s %10s %10s\n", "step", "times", "total_s", "mean_ms")
	for _, step := range slices.Sorted(maps.Keys(times)) {
		if times[step] > 0 {
			fmt.Fprintf(&table, "%-24s %8.0f %10.3f %10.2f\n", step, times[step], seconds[step], 1000*seconds[step]/times[step])
		}
	}
	return table.Bytes()
}

// listFiles returns a line with the size and name of each file under a folder. The node may remove one at any moment.
func listFiles(folder string) (lines []byte) {
	filepath.Walk(folder, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			name, _ := filepath.Rel(folder, path) // it is below folder
			lines = fmt.Appendln(lines, info.Size(), name)
		}
		return nil
	})
	return lines
}

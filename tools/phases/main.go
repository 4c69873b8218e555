// Phases says where the time of a benchmark's scores went, as Markdown tables.
//
//	go run tools/phases/main.go FOLDER [LAST_SECONDS]
//
// FOLDER holds, at any depth, what the run's --out and --profile have kept on every machine. A log may be compressed by gzip.
// With LAST_SECONDS, only the scores that were due so long before the last one count.
package main

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// milestones are in the order of a score. Hospitals reach those from began to sent, and members the rest.
var milestones = []string{"offered", "began", "committed", "tossed", "proved", "sent", "vouched", "sealed", "shared", "decrypted"}

var reached = regexp.MustCompile(`^time=(\S+) .*msg=reached .*milestone=(\w+) id=(\w+)`)

type score struct {
	Submission string
	Kind       string
	DueAt      time.Time `json:"due_at"`
	Wait       float64   `json:"wait_s"`
	// at has the seconds since it was due, by milestone and node.
	at map[string]map[string]float64
}

type sample struct {
	At        time.Time
	Computing float64 `json:"computing_s"`
	Kernel    float64 `json:"kernel_s"`
	Idle      float64 `json:"idle_s"`
	Stolen    float64 `json:"stolen_s"`
	Disks     map[string]struct {
		Syncs float64
		Busy  float64 `json:"busy_ns"`
	}
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("give the folder that holds a run's scores.jsonl and profiles")
	}
	var scores []*score
	for _, path := range find("scores.jsonl") {
		scores = append(scores, decode[*score](path)...)
	}
	if len(scores) == 0 {
		log.Fatal("there is no scores.jsonl; run the benchmark with --out and --profile")
	}
	slices.SortFunc(scores, func(a, b *score) int { return a.DueAt.Compare(b.DueAt) })
	last := scores[len(scores)-1].DueAt
	if len(os.Args) > 2 {
		from := last.Add(-time.Duration(must(strconv.Atoi(os.Args[2]))) * time.Second)
		scores = slices.DeleteFunc(scores, func(s *score) bool { return s.DueAt.Before(from) })
	}
	readLogs(scores)
	printPhases(scores)
	printLastOnes(scores)
	printMachines(scores)
}

func readLogs(scores []*score) {
	byID := map[string]*score{}
	for _, s := range scores {
		byID[s.Submission[:12]], s.at = s, map[string]map[string]float64{}
		for _, milestone := range milestones {
			s.at[milestone] = map[string]float64{}
		}
	}
	for _, path := range append(find("*.log"), find("*.log.gz")...) {
		node, _, _ := strings.Cut(filepath.Base(path), ".")
		file := must(os.Open(path))
		text := io.Reader(file)
		if strings.HasSuffix(path, ".gz") {
			text = must(gzip.NewReader(file))
		}
		for lines := bufio.NewScanner(text); lines.Scan(); {
			match := reached.FindStringSubmatch(lines.Text())
			if match == nil || byID[match[3]] == nil {
				continue
			}
			s, milestone := byID[match[3]], match[2]
			// A member vouches for a tally's reports in groups, and is done with the last.
			if _, again := s.at[milestone][node]; !again || milestone == "vouched" {
				s.at[milestone][node] = must(time.Parse(time.RFC3339, match[1])).Sub(s.DueAt).Seconds()
			}
		}
		file.Close()
	}
}

func printPhases(scores []*score) {
	slices.SortFunc(scores, func(a, b *score) int { return cmp.Compare(a.Wait, b.Wait) })
	typical, slowest := scores[len(scores)*45/100:len(scores)*55/100+1], scores[len(scores)*99/100:]
	fmt.Printf("Seconds since a score was due, as the mean of the middle tenth of %d scores, and of the slowest 1%%.\n\n", len(scores))
	fmt.Println("| milestone | typical: half of the nodes | 90% | the last | slowest: half | 90% | the last |\n| --- | --- | --- | --- | --- | --- | --- |")
	for _, milestone := range milestones {
		fmt.Printf("| %s |", milestone)
		for _, group := range [][]*score{typical, slowest} {
			for _, share := range []float64{0.5, 0.9, 1} {
				fmt.Printf(" %.2f |", mean(group, func(s *score) float64 { return quantile(slices.Sorted(maps.Values(s.at[milestone])), share) }))
			}
		}
		fmt.Println()
	}
	wait := func(s *score) float64 { return s.Wait }
	fmt.Printf("| the team has checked it | | | %.2f | | | %.2f |\n\n", mean(typical, wait), mean(slowest, wait))
}

// printLastOnes needs the scores in the order of their waits.
func printLastOnes(scores []*score) {
	slowest := scores[len(scores)*99/100:]
	fmt.Printf("The slowest 1%% were %s.\n\n", commonest(slowest, func(s *score) string { return s.Kind }))
	fmt.Println("| milestone | most often last | in the slowest 1% |\n| --- | --- | --- |")
	for _, milestone := range milestones {
		lastOne := func(s *score) string {
			at := s.at[milestone]
			return slices.MaxFunc(append(slices.Sorted(maps.Keys(at)), "nobody"), func(a, b string) int { return cmp.Compare(at[a], at[b]) })
		}
		fmt.Printf("| %s | %s | %s |\n", milestone, commonest(scores, lastOne), commonest(slowest, lastOne))
	}
	fmt.Println()
}

func printMachines(scores []*score) {
	byDue := func(a, b *score) int { return a.DueAt.Compare(b.DueAt) }
	from, to := slices.MinFunc(scores, byDue).DueAt, slices.MaxFunc(scores, byDue).DueAt.Add(time.Second)
	fmt.Println("| machine | nodes | computing | kernel | stolen | idle | a node has a sync under way | a node's syncs for a score |\n| --- | --- | --- | --- | --- | --- | --- | --- |")
	for _, path := range find("*.machine") {
		samples := slices.DeleteFunc(decode[sample](path), func(s sample) bool { return s.At.Before(from) || s.At.After(to) })
		if len(samples) < 2 {
			continue
		}
		a, b := samples[0], samples[len(samples)-1]
		fmt.Printf("| %s | %s |", strings.TrimSuffix(filepath.Base(path), ".machine"), strings.Join(slices.Sorted(maps.Keys(b.Disks)), " "))
		parts := []float64{b.Computing - a.Computing, b.Kernel - a.Kernel, b.Stolen - a.Stolen, b.Idle - a.Idle}
		for _, part := range parts {
			fmt.Printf(" %.0f%% |", 100*part/(parts[0]+parts[1]+parts[2]+parts[3]))
		}
		var busy, syncs float64
		for node, disk := range b.Disks {
			busy += (disk.Busy - a.Disks[node].Busy) / float64(len(b.Disks))
			syncs += (disk.Syncs - a.Disks[node].Syncs) / float64(len(b.Disks))
		}
		fmt.Printf(" %.0f%% | %.1f |\n", 100*busy/float64(b.At.Sub(a.At)), syncs/float64(len(scores)))
	}
}

// commonest names the three commonest values, with their shares.
func commonest(scores []*score, of func(*score) string) string {
	counts := map[string]int{}
	for _, s := range scores {
		counts[of(s)]++
	}
	values := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(values, func(a, b string) int { return counts[b] - counts[a] })
	values = values[:min(len(values), 3)]
	for i, value := range values {
		values[i] = fmt.Sprintf("%s %d%%", value, 100*counts[value]/len(scores))
	}
	return strings.Join(values, ", ")
}

// mean leaves out the scores that have no value.
func mean(scores []*score, of func(*score) float64) float64 {
	var sum, count float64
	for _, s := range scores {
		if value := of(s); !math.IsNaN(value) {
			sum, count = sum+value, count+1
		}
	}
	return sum / count
}

func quantile(sorted []float64, share float64) float64 {
	if len(sorted) == 0 {
		return math.NaN()
	}
	return sorted[int(math.Ceil(share*float64(len(sorted))))-1]
}

func find(pattern string) (paths []string) {
	must(0, filepath.WalkDir(os.Args[1], func(path string, _ fs.DirEntry, err error) error {
		if must(filepath.Match(pattern, filepath.Base(path))) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func decode[T any](path string) (lines []T) {
	for line := range strings.Lines(string(must(os.ReadFile(path)))) {
		var value T
		must(0, json.Unmarshal([]byte(line), &value))
		lines = append(lines, value)
	}
	return lines
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// Plot draws the results of benchmarks, as SVG.
//
// The wait against the load, with a point for each phase of a run:
//
//	go run tools/plot/main.go WORKLOAD.json scores.jsonl > plot.svg
//
// A member's CPU for a score against the number of hospitals, from the last lines of runs with more and more:
//
//	go run tools/plot/main.go results.jsonl > plot.svg
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
)

type point struct{ rate, p50, p99 float64 }

func main() {
	if len(os.Args) == 2 {
		drawGrowth(read(os.Args[1]))
		return
	}
	if len(os.Args) != 3 {
		log.Fatal("give a workload and the scores.jsonl of a run of it, or a file with the result of a run on each line")
	}
	var workload struct {
		Phases []struct{ Seconds, Submissions float64 }
	}
	decode(read(os.Args[1]), &workload)
	var points []point
	from, scores := 0.0, read(os.Args[2])
	for _, phase := range workload.Phases {
		if waits := waitsBetween(scores, from, from+phase.Seconds); len(waits) > 0 {
			points = append(points, point{phase.Submissions / phase.Seconds, percentile(waits, 0.5), percentile(waits, 0.99)})
		}
		from += phase.Seconds
	}
	draw(points)
}

func waitsBetween(scores []byte, from, to float64) (waits []float64) {
	for line := range bytes.Lines(scores) {
		var score struct {
			Due  float64 `json:"due_s"`
			Wait float64 `json:"wait_s"`
		}
		decode(line, &score)
		if from <= score.Due && score.Due < to {
			waits = append(waits, score.Wait)
		}
	}
	slices.Sort(waits)
	return waits
}

func percentile(sorted []float64, p float64) float64 {
	return sorted[int(math.Ceil(p*float64(len(sorted))))-1]
}

// draw uses a logarithmic scale for the wait, from 1 s to 100 s.
func draw(points []point) {
	x := func(rate float64) float64 { return 60 + 520*rate/points[len(points)-1].rate }
	y := func(wait float64) float64 { return 300 - 135*math.Log10(wait) }
	begin("submissions a second")
	for _, wait := range []float64{1, 2, 5, 10, 20, 50, 100} {
		fmt.Printf(`<path d="M60 %.0fH580" stroke="#ddd"/><text x="52" y="%.0f" text-anchor="end">%g s</text>`+"\n", y(wait), y(wait)+4, wait)
	}
	for _, p := range points {
		fmt.Printf(`<text x="%.0f" y="318" text-anchor="middle">%.3g</text>`+"\n", x(p.rate), p.rate)
	}
	line := func(name, colour string, below float64, wait func(point) float64) {
		var path string
		for _, p := range points {
			path += fmt.Sprintf("%.0f,%.0f ", x(p.rate), y(wait(p)))
			fmt.Printf(`<circle cx="%.0f" cy="%.0f" r="3" fill="%s"/><text x="%.0f" y="%.0f" text-anchor="middle" fill="%[3]s">%.1[6]f</text>`+"\n",
				x(p.rate), y(wait(p)), colour, x(p.rate), y(wait(p))+below, wait(p))
		}
		fmt.Printf(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/><text x="600" y="%.0f" fill="%[2]s">%[4]s</text>`+"\n",
			path, colour, y(wait(points[len(points)-1]))+below/2, name)
	}
	line("p99", "#b3432b", -8, func(p point) float64 { return p.p99 })
	line("median", "#2b5fb3", 18, func(p point) float64 { return p.p50 })
	fmt.Println("</svg>")
}

// drawGrowth has both scales logarithmic, so growth in proportion is the dashed line through the first run.
func drawGrowth(results []byte) {
	type run struct {
		Hospitals float64 `json:"coverage_min_hospitals"`
		CPU       float64 `json:"member_cpu_s_per_score"`
	}
	var runs []run
	for line := range bytes.Lines(results) {
		runs = append(runs, run{})
		decode(line, &runs[len(runs)-1])
	}
	first, most := runs[0], runs[len(runs)-1].Hospitals
	x := func(hospitals float64) float64 {
		return 80 + 440*math.Log(hospitals/first.Hospitals)/math.Log(most/first.Hospitals)
	}
	y := func(cpu float64) float64 { return 300 - 120*math.Log10(cpu/0.2) }
	begin("hospitals")
	for _, cpu := range []float64{0.2, 0.5, 1, 2, 5, 10, 20, 50} {
		fmt.Printf(`<path d="M60 %.0fH540" stroke="#ddd"/><text x="52" y="%.0f" text-anchor="end">%g s</text>`+"\n", y(cpu), y(cpu)+4, cpu)
	}
	var path string
	for _, r := range runs {
		path += fmt.Sprintf("%.0f,%.0f ", x(r.Hospitals), y(r.CPU))
		fmt.Printf(`<circle cx="%.0f" cy="%.0f" r="3" fill="#2b5fb3"/><text x="%.0[1]f" y="%.0[3]f" text-anchor="middle" fill="#2b5fb3">%.2f</text>`+
			`<text x="%.0[1]f" y="318" text-anchor="middle">%[5]g</text>`+"\n", x(r.Hospitals), y(r.CPU), y(r.CPU)+18, r.CPU, r.Hospitals)
	}
	fmt.Printf(`<polyline points="%s" fill="none" stroke="#2b5fb3" stroke-width="2"/><text x="548" y="%.0f" fill="#2b5fb3">a member's CPU</text>`+"\n",
		path, y(runs[len(runs)-1].CPU)+4)
	end := y(first.CPU * most / first.Hospitals)
	fmt.Printf(`<path d="M80 %.0fL520 %.0f" stroke="#777" stroke-dasharray="5"/><text x="548" y="%.0f" fill="#777">in proportion</text>`+"\n", y(first.CPU), end, end+4)
	fmt.Println("</svg>")
}

func begin(across string) {
	fmt.Println(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 660 350" font-family="sans-serif" font-size="12">`)
	fmt.Printf(`<rect width="660" height="350" fill="white"/><text x="320" y="340" text-anchor="middle">%s</text>`+"\n", across)
}

func read(path string) []byte {
	data, err := os.ReadFile(path)
	if err != nil {
		log.Fatal(err)
	}
	return data
}

func decode(data []byte, into any) {
	if err := json.Unmarshal(data, into); err != nil {
		log.Fatal(err)
	}
}

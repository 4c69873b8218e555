// Plot draws the wait against the load, with a point for each phase of a run, as SVG.
//
//	go run tools/plot/main.go WORKLOAD.json scores.jsonl > plot.svg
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
	if len(os.Args) != 3 {
		log.Fatal("give a workload, and the scores.jsonl of a run of it")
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
		if decode(line, &score); from <= score.Due && score.Due < to {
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
	fmt.Println(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 660 350" font-family="sans-serif" font-size="12">`)
	fmt.Println(`<rect width="660" height="350" fill="white"/><text x="320" y="340" text-anchor="middle">submissions a second</text>`)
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

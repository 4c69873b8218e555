package season

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

// Times are in milliseconds from the opening, which is at midnight.
const (
	second = int64(1000)
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour
	never  = int64(math.MaxInt64 / 2)

	records = 2_000_000
	// sigma is the noise on an accuracy, over that many records under the default budget.
	sigma = 0.0009
)

// A plan is the size of a season.
type plan struct {
	seed                                 uint64
	hospitals, teams, submissions, quota int // the quota is a team's scores in all
	days                                 int64
	// longOutages is how many of two weeks a hospital has in a year.
	longOutages float64
	honest      bool
}

func halfYear(seed uint64, hospitals int) plan {
	return plan{seed: seed, hospitals: hospitals, teams: 300, submissions: 12_000, quota: 600, days: 180, longOutages: 0.5}
}

type span struct{ from, to int64 }

func (s span) has(t int64) bool { return s.from <= t && t < s.to }

type submission struct {
	at      int64
	team    int
	quality float64
	truth   float64 // its figure on every record
	// failsAt is a hospital at which the model is built to fail, or -1. Only such a model is not proved.
	failsAt int
}

// everyTeam is the victim of liars who spare nobody, and then forge every report.
const everyTeam = -1

// A liar is a hospital that is up, and misbehaves for a time.
type liar struct {
	hospital int
	span
}

// world is what happens to a challenge, whatever its rules.
type world struct {
	plan
	size        []uint64 // of each hospital, latecomers last
	outages     [][]span // of each, in order
	site        [][]float64
	submitted   []submission // in order
	joins       int64        // when the latecomers enrol
	closes, end int64
	patience    int64 // or 0, for the default

	// mute gives signs of life, and no report on the victim's models. excuser says that those fail. forger sends false reports.
	mute, excuser, forger liar
	victim, drainer       int // teams

	rng *rand.Rand
}

func newWorld(p plan) *world {
	w := &world{plan: p, closes: p.days * day, end: (p.days + 20) * day, joins: p.days * day / 3, drainer: -1, rng: rand.New(rand.NewPCG(p.seed, 1))}
	late, leavers, skew := 5, 2, 1.0
	if p.hospitals >= 250 {
		late, leavers, skew = 10, p.hospitals/100+2, 0.8
	}
	w.drawSizes(late, skew)
	w.drawOutages(leavers)
	w.drawSites()
	w.drawSubmissions()
	if !p.honest {
		w.drawLiars()
		w.drawDrainer()
	}
	slices.SortStableFunc(w.submitted, func(a, b submission) int { return cmp.Compare(a.at, b.at) })
	return w
}

func (w *world) between(from, to int64) int64 { return from + w.rng.Int64N(to-from) }

func (w *world) after(mean float64) int64 { return int64(w.rng.ExpFloat64() * mean) }

// drawSizes follows Zipf's law. No latecomer is among the largest quarter.
func (w *world) drawSizes(late int, skew float64) {
	var sum float64
	for rank := range w.hospitals {
		sum += math.Pow(float64(rank+1), -skew)
	}
	for rank := range w.hospitals + late {
		if rank >= w.hospitals {
			rank = w.hospitals/4 + w.rng.IntN(w.hospitals*3/4)
		}
		w.size = append(w.size, uint64(records*math.Pow(float64(rank+1), -skew)/sum))
	}
}

// drawOutages gives each hospital a daily blip, a monthly reboot and its long outages. A third are down together once, for five hours.
func (w *world) drawOutages(leavers int) {
	w.outages = make([][]span, len(w.size))
	for h := range w.size {
		for t := w.after(float64(day)); t < w.end; t += w.after(float64(day)) {
			w.takeDown(h, t, w.between(10*second, 2*minute))
		}
		for t := 10 * day; t < w.end; t += 30 * day {
			w.takeDown(h, t+w.between(0, 3*day), w.between(5*minute, 30*minute))
		}
		apart := float64(365*day) / w.longOutages
		for t := w.after(apart); t < w.end; t += w.after(apart) {
			w.takeDown(h, t, 14*day)
		}
	}
	together := w.between(w.closes/6, w.closes*17/18)
	for _, h := range w.rng.Perm(len(w.size))[:len(w.size)/3] {
		w.takeDown(h, together, 5*hour+w.between(0, 10*minute))
	}
	for _, h := range w.rng.Perm(w.hospitals)[:leavers] {
		w.takeDown(h, w.between(w.closes/9, w.closes*17/18), never)
	}
}

func (w *world) takeDown(h int, from, length int64) {
	next := span{from, min(from+length, never)}
	overlaps := func(o span) bool { return o.from <= next.to && next.from <= o.to }
	for _, o := range w.outages[h] {
		if overlaps(o) {
			next = span{min(o.from, next.from), max(o.to, next.to)}
		}
	}
	others := slices.DeleteFunc(w.outages[h], overlaps)
	w.outages[h] = slices.Insert(others, sort.Search(len(others), func(i int) bool { return others[i].from > next.from }), next)
}

// upAt returns the first time from t on at which a hospital is up.
func (w *world) upAt(h int, t int64) int64 {
	all := w.outages[h]
	if i := sort.Search(len(all), func(i int) bool { return all[i].to > t }); i < len(all) && all[i].has(t) {
		return all[i].to
	}
	return t
}

// drawSites makes some hospitals' patients harder than others', and each team better at some.
func (w *world) drawSites() {
	w.site = make([][]float64, w.teams)
	for range w.size {
		hard := 0.04 * w.rng.NormFloat64()
		for team := range w.site {
			w.site[team] = append(w.site[team], hard+0.015*w.rng.NormFloat64())
		}
	}
}

// drawSubmissions puts a quarter in the last week. A few teams send most, and models get better with time.
func (w *world) drawSubmissions() {
	ceiling, activity := make([]float64, w.teams), make([]float64, w.teams-1)
	for team := range ceiling {
		ceiling[team] = 0.85 + 0.01*w.rng.NormFloat64()
	}
	var sum float64
	for team := range activity { // the last team is kept for the drainer
		sum += 1 / float64(team+1)
		activity[team] = sum
	}
	used, usedOn := make([]int, w.teams), map[[2]int64]int{}
	for i := 0; i < w.submissions; {
		at := w.between(0, w.closes-minute)
		if 4*i >= 3*w.submissions {
			at = w.between(w.closes-7*day, w.closes-minute)
		}
		team := sort.SearchFloat64s(activity, w.rng.Float64()*sum)
		if today := [2]int64{int64(team), at / day}; used[team] < w.quota && usedOn[today] < ledger.DailyQuota-1 { // one may slip past midnight
			used[team], usedOn[today], i = used[team]+1, usedOn[today]+1, i+1
			w.submit(submission{at: at, team: team, failsAt: -1,
				quality: ceiling[team] - 0.04*math.Exp(-3*float64(at)/float64(w.closes)) - 0.005*math.Abs(w.rng.NormFloat64())})
		}
	}
}

func (w *world) submit(s submission) {
	everyone := make([]uint32, len(w.size))
	for h := range everyone {
		everyone[h] = uint32(h)
	}
	s.truth = w.figure(s, everyone)
	w.submitted = append(w.submitted, s)
}

func (w *world) figure(s submission, cohort []uint32) float64 {
	var sum float64
	for _, h := range cohort {
		sum += float64(w.size[h]) * w.site[s.team][h]
	}
	return s.quality + sum/float64(w.recordsOf(cohort))
}

func (w *world) recordsOf(hospitals []uint32) (sum uint64) {
	for _, h := range hospitals {
		sum += w.size[h]
	}
	return sum
}

// drawLiars takes four from the larger half of the hospitals, each for a sixth of the season.
// The fourth stays away for just over the patience, every other day, to make the board change its base.
func (w *world) drawLiars() {
	var liars []liar
	for _, h := range w.rng.Perm(w.hospitals / 2)[:4] {
		from := w.between(0, w.closes*5/6)
		liars = append(liars, liar{h, span{from, from + w.closes/6}})
	}
	w.mute, w.excuser, w.forger, w.victim = liars[0], liars[1], liars[2], 3
	for t := liars[3].from; t < liars[3].to; t += 2 * day {
		w.takeDown(liars[3].hospital, t, 8*hour)
	}
}

// drawDrainer has a team spend its whole quota early, while some of the largest hospitals are down, so that its scores lack them.
// Each model is better than the last, and every tenth is built to fail at one hospital.
func (w *world) drawDrainer() {
	w.drainer = w.teams - 1
	var chances []int64
	for _, outages := range w.outages[:20] {
		for _, o := range outages {
			for t := o.from; o.to-o.from > 70*second && t < min(o.to-minute, o.from+6*hour, w.closes-minute); t += 2 * minute {
				chances = append(chances, t)
			}
		}
	}
	slices.Sort(chances)
	sent, sentOn := 0, map[int64]int{}
	for _, at := range chances {
		if sent < w.quota && sentOn[at/day] < ledger.DailyQuota-1 {
			s := submission{at: at, team: w.drainer, quality: 0.3 + 0.5*float64(sent)/float64(w.quota), failsAt: -1}
			if sent%10 == 9 {
				s.failsAt = w.rng.IntN(w.hospitals)
			}
			w.submit(s)
			sent, sentOn[at/day] = sent+1, sentOn[at/day]+1
		}
	}
}

package workload

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/lab/draw"
)

// A Resize is a change in the number of members. Each begins once it is due and the one before has ended.
type Resize struct {
	At Seconds `json:"at"`
	To int     `json:"to"`
}

// A Withdrawal is one patient's, at a hospital, from a challenge and any later one on its records.
type Withdrawal struct {
	At        Seconds `json:"at"`
	Challenge int     `json:"challenge"`
	Hospital  int     `json:"hospital"`
}

// Workers are the further machines of the largest hospitals.
type Workers struct {
	Hospitals int `json:"hospitals"`
	Each      int `json:"each"`
	// FailEvery is how often one is killed or paused. That is no fault by which the checker excuses anything.
	FailEvery Seconds `json:"fail_every,omitempty"`
}

// A Loss is a rule that gives each patient a score, of which a challenge with noise publishes the sum.
type Loss string

// The losses.
const (
	Brier   Loss = "brier"
	LogLoss Loss = "log_loss"
	Cost    Loss = "cost"
)

const (
	leastMembers = 4 // after a removal
	// A score is counted in the clear once for each choice of the withdrawals that were under way.
	maxWithdrawals = 8
)

// Changes reports whether anything happens to the consortium that is no fault.
func (w *Workload) Changes() bool { return len(w.Resizes)+len(w.Withdrawals) > 0 || w.Workers != nil }

// Rosters returns the founders, and the members after each resize. Newcomers' indexes follow the founders'.
func (w *Workload) Rosters() [][]int {
	rosters, next := [][]int{indexes(w.Members)}, w.Members
	for i, resize := range w.Resizes {
		roster := slices.Clone(rosters[i])
		for ; len(roster) < resize.To; next++ {
			roster = append(roster, next)
		}
		for rng := draw.Stream(w.Seed, "leavers", i); len(roster) > resize.To; {
			leaver := rng.IntN(len(roster))
			roster = slices.Delete(roster, leaver, leaver+1)
		}
		rosters = append(rosters, roster)
	}
	return rosters
}

// AllMembers returns the number of founders and newcomers.
func (w *Workload) AllMembers() int {
	all, size := w.Members, w.Members
	for _, resize := range w.Resizes {
		all, size = all+max(resize.To-size, 0), resize.To
	}
	return all
}

// FewestMembers returns the size of the smallest roster.
func (w *Workload) FewestMembers() int {
	fewest := w.Members
	for _, resize := range w.Resizes {
		fewest = min(fewest, resize.To)
	}
	return fewest
}

// Withdrawn returns the place of a withdrawal's patient among her hospital's records. No two have the same.
func (p *Plan) Withdrawn(withdrawal int) int {
	own := p.Withdrawals[withdrawal]
	return draw.Stream(p.Seed, "withdrawn", own.Challenge, own.Hospital).Perm(p.TestRecords[own.Hospital])[p.withdrawnBefore(withdrawal)]
}

// withdrawnBefore counts the earlier withdrawals from the same set.
func (w *Workload) withdrawnBefore(withdrawal int) (n int) {
	own := w.Withdrawals[withdrawal]
	for _, other := range w.Withdrawals[:withdrawal] {
		if other.Challenge == own.Challenge && other.Hospital == own.Hospital {
			n++
		}
	}
	return n
}

// checkWithdrawals refuses one that its hospital would.
func (p *Plan) checkWithdrawals() error {
	for i, own := range p.Withdrawals {
		if most := min(p.Challenges[own.Challenge].Withdrawals, max(p.TestRecords[own.Hospital]/100, 1)); p.withdrawnBefore(i) >= most {
			return fmt.Errorf("withdrawals[%d]: its challenge and its hospital's size allow %d", i, most)
		}
	}
	return nil
}

func (w *Workload) validateChanges(p *problems) {
	p.require(!w.Changes() || w.OutsideFaultsUntil == 0, "outside_faults_until", "does not go with resizes, withdrawals or workers")
	size := w.Members
	for i, resize := range w.Resizes {
		key := fmt.Sprintf("resizes[%d].", i)
		within(p, key+"at", resize.At, 0, maxSeconds)
		within(p, key+"to", resize.To, leastMembers, maxNodes)
		p.require(resize.To != size, key+"to", "must differ from the number of members before it")
		size = resize.To
	}
	p.require(len(w.Withdrawals) <= maxWithdrawals, "withdrawals", "must be at most %d", maxWithdrawals)
	for i, own := range w.Withdrawals {
		key := fmt.Sprintf("withdrawals[%d].", i)
		within(p, key+"at", own.At, 0, maxSeconds)
		within(p, key+"hospital", own.Hospital, 0, w.Hospitals.Count-1)
		isFirst := 0 <= own.Challenge && own.Challenge < len(w.Challenges) && w.FirstOn(own.Challenge) == own.Challenge
		p.require(isFirst, key+"challenge", "must be the index of the first challenge on some records")
	}
	if w.Workers != nil {
		within(p, "workers.hospitals", w.Workers.Hospitals, 1, w.Hospitals.Count)
		within(p, "workers.each", w.Workers.Each, 1, maxNodes)
		within(p, "workers.fail_every", w.Workers.FailEvery, 0, maxSeconds)
	}
}

// GenerateChanging is [Generate] for another family of seeds, in which the consortium changes among the faults. Members come and go,
// patients withdraw, workers fail and losses are summed. Half of the seeds have narrow lines, and some lose enough disks to need a recovery.
func GenerateChanging(seed int64) *Workload {
	rng, w := draw.Stream(seed, "generated changes"), Generate(seed)
	w.About = fmt.Sprintf("Changes and faults drawn from seed %d.", seed)
	sizes := pick(rng, []int{4, 7}, []int{7, 4}, []int{4, 7, 4}, []int{7, 5, 8}, []int{7, 10, 7}, []int{5, 4, 6})
	w.Members, w.Threshold = sizes[0], 2*sizes[0]/3+1
	for i, size := range sizes[1:] {
		w.Resizes = append(w.Resizes, Resize{At: Seconds(2 + 16*i + rng.IntN(16)), To: size})
	}
	w.Faults = slices.DeleteFunc(w.Faults, func(f Fault) bool { return !f.Who.IsHospital() })
	if rng.IntN(outageEvery) == 0 {
		outage := Fault{Who: Member, Count: w.AllMembers(), Do: pick(rng, Kill, Pause, Cut, Wipe, Wipe)}
		if outage.Do == Wipe { // one more than the smallest roster can bear, which leaves a copy of everything
			outage.Count = (w.FewestMembers()-1)/3 + 1
		}
		w.Faults = append(w.Faults, timed(rng, outage))
	}
	w.addMemberFaults(rng)

	c := &w.Challenges[1]
	c.Noise, c.Ciphertexts, c.Withdrawals, c.Loss = true, 24, 3, pick(rng, "", Brier, LogLoss, Cost)
	if later := &w.Challenges[len(w.Challenges)-1]; later.SameRecordsAs == c.Name {
		later.Noise, later.Ciphertexts, later.Withdrawals = true, 24, c.Withdrawals
	}
	for _, hospital := range []int{0, 1 + rng.IntN(2)} {
		for range c.Withdrawals {
			w.Withdrawals = append(w.Withdrawals, Withdrawal{At: Seconds(1 + rng.IntN(generatedLength-4)), Challenge: 1, Hospital: hospital})
		}
	}
	w.Workers = &Workers{Hospitals: 2, Each: 2, FailEvery: pick(rng, Seconds(2), 5)}
	if rng.IntN(2) == 0 {
		w.Network = Network{RoundTripMS: 80, MemberMbit: 200, HospitalMbit: 10, TeamMbit: 50}
	}
	slices.SortStableFunc(w.Faults, func(a, b Fault) int { return int(10 * (a.At - b.At)) })
	return w
}

package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A scene makes the history that a sound consortium of 4 members and 12 hospitals would leave, for a test to spoil.
// The ledger has a block each second, so a height is also a time.
type scene struct {
	*History
	proof   *wire.ProofDue // of the scores that are made from now on
	stride  uint32         // likewise
	members []*identity.Key
	team    *identity.Key
	panel   *Panel
	// rescoringDelay is how many seconds the last second scores are late.
	rescoringDelay uint64
	checkers       int    // how many vouch for each report, unless a quorum does
	otherTeam      string // who submits, once one quota is not enough
}

const sceneLength = 200

var everyone = group{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}

func newScene() *scene {
	start := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	s := &scene{team: identity.NewKey(), panel: &Panel{Name: "c/test", Spec: &wire.ChallengeSpec{Name: "c", MinHospitals: 5, StallMs: 60_000}}}
	s.History = &History{
		Genesis: &wire.Genesis{Threshold: 3}, Consortium: hash(), Start: start, End: start.Add(sceneLength * time.Second),
		Ledger: &Ledger{Panels: map[string]*Panel{s.panel.Name: s.panel}, Jobs: map[string]*wire.Job{}}, Clear: map[string]map[string][]uint64{},
	}
	for i := range 4 {
		s.members = append(s.members, identity.NewKey())
		s.Genesis.Members = append(s.Genesis.Members, s.members[i].Card(fmt.Sprint("m", i)))
	}
	for _, seat := range everyone {
		s.panel.Seats = append(s.panel.Seats, &wire.Seat{Hospital: fmt.Sprint("h", seat), Records: 100})
	}
	s.epoch(0, everyone)
	for height := range uint64(sceneLength) {
		s.Ledger.Blocks = append(s.Ledger.Blocks, &wire.Block{Height: height + 1, TimeMs: s.moment(height + 1).TimeMs, Entries: [][]byte{[]byte("refused")}})
	}
	return s
}

func (s *scene) at(seconds uint64) time.Time {
	return s.Start.Add(time.Duration(seconds) * time.Second)
}

func (s *scene) moment(height uint64) *wire.Moment {
	return &wire.Moment{Height: height, TimeMs: s.at(height).UnixMilli()}
}

// epoch begins one over these seats.
func (s *scene) epoch(height uint64, seats group) {
	s.panel.Bases = append(s.panel.Bases, &wire.Base{Epoch: uint32(len(s.panel.Bases) + 1), Seats: seats, Began: s.moment(height)})
}

func (s *scene) fault(node string, do workload.Action, from, to uint64) {
	s.Schedule.Faults = append(s.Schedule.Faults, Fault{Node: node, Do: do, From: s.at(from), To: s.at(to)})
}

// queue has submissions wait out an outage that ends after 20 s, and then be scored so many seconds apart.
func (s *scene) queue(length, apart uint64) {
	s.fault("m0", workload.Kill, 12, 20)
	s.fault("m1", workload.Cut, 12, 20)
	for n := range length {
		s.otherTeam = fmt.Sprint("team-", n)
		s.score(10, 21+(n+1)*apart, 22+(n+1)*apart, everyone)
	}
}

// loseDisk has a member start on an empty one after 20 s.
func (s *scene) loseDisk(back uint64, bytes int64) {
	s.fault("m3", workload.Wipe, 10, 20)
	s.Schedule.Returns = append(s.Schedule.Returns, Return{Node: "m3", From: s.at(10), To: s.at(back), Bytes: bytes})
}

func (s *scene) vouch(height uint64, members int, v *wire.Vouch) {
	b := s.Ledger.Blocks[height-1]
	for _, key := range s.members[:members] {
		b.Entries = append(b.Entries, encode(key.SignEntry(s.Consortium, &wire.Entry{Step: &wire.Entry_Vouch{Vouch: v}})))
	}
}

// dropVouch takes one member's entry out of a block.
func (s *scene) dropVouch(height uint64) {
	b := s.Ledger.Blocks[height-1]
	b.Entries = b.Entries[:len(b.Entries)-1]
}

// narrow scores a submission while a hospital is away.
func (s *scene) narrow() *wire.Tally {
	s.fault("h0", workload.Kill, 5, 20)
	return s.score(10, 11, 12, s.panel.everyone()[5:])
}

// rescore gives a tally's submission a further tally, which nobody asked for.
func (s *scene) rescore(first *wire.Tally, cohort group) *wire.Tally {
	return s.rescoreAt(first.Result.At.Height+10, first, cohort)
}

// rescoreTheRest scores again, as soon as all else is over, each submission that is still ranked apart.
func (s *scene) rescoreTheRest() {
	idle, rescored := uint64(max(s.Schedule.calm().Sub(s.Start), 0)/time.Second), map[uint64]bool{}
	for _, t := range s.Ledger.Tallies {
		idle, rescored[t.Rescores] = max(idle, t.Result.GetAt().GetHeight()), true
	}
	for _, t := range s.Ledger.submissions() {
		if t.Result != nil && len(t.Seal.Cohort) < len(everyone) && !rescored[t.Number] {
			s.rescoreAt(idle+s.rescoringDelay, t, everyone)
		}
	}
}

func (s *scene) rescoreAt(at uint64, first *wire.Tally, cohort group) *wire.Tally {
	t := &wire.Tally{
		Number: uint64(len(s.Ledger.Tallies) + 1), Id: digest("rescore", first.Id), Panel: first.Panel, Team: first.Team,
		Submission: first.Submission, Rescores: first.Number, Saved: s.moment(at),
		Seal:   &wire.Seal{At: s.moment(at + 1), Cohort: cohort},
		Result: &wire.Result{At: s.moment(at + 2), Counts: []uint64{uint64(len(cohort))}},
	}
	s.add(t)
	p := s.Ledger.Panels[t.Panel]
	p.Rows = append(p.Rows, encode(&wire.Row{Tally: t.Number, Id: t.Id, Team: t.Team, Cohort: cohort, Counts: t.Result.Counts, Rescores: t.Rescores}))
	return t
}

// score has a submission saved, sealed and published at these heights.
func (s *scene) score(saved, sealed, published uint64, cohort group) *wire.Tally {
	number := uint64(len(s.Ledger.Tallies) + 1)
	submission := &wire.Submission{Challenge: s.panel.Spec.Name, Model: fmt.Append(nil, number), Day: uint32(day(s.Start))}
	t := &wire.Tally{
		Number: number, Id: submissionID(s.Consortium, s.team.Public(), submission), Panel: s.panel.Name, Team: cmp.Or(s.otherTeam, "team"),
		Submission: s.team.Sign(s.Consortium, submission), Saved: s.moment(saved), Proof: s.proof,
		Seal:   &wire.Seal{At: s.moment(sealed), Cohort: cohort},
		Result: &wire.Result{At: s.moment(published), Counts: []uint64{uint64(len(cohort))}},
	}
	s.Clear[idOf(t)] = map[string][]uint64{}
	for _, seat := range cohort {
		s.Clear[idOf(t)][s.panel.Seats[seat].Hospital] = []uint64{1}
	}
	if t.Proof != nil {
		t.Sampling = &wire.Sampling{Stride: max(s.stride, 1), RareStride: max(s.stride, 1)}
	}
	s.vouch(saved, 3, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: t.Submission, Proof: t.Proof}}})
	s.add(t)
	s.panel.Rows = append(s.panel.Rows, encode(&wire.Row{Tally: number, Id: t.Id, Team: t.Team, Cohort: cohort, Counts: t.Result.Counts, Sampling: t.Sampling}))
	s.Calls = append(s.Calls, Call{
		Kind: Submit, Member: AnyMember, Sent: s.at(saved - 1), Returned: s.at(saved), Submission: idOf(t), Team: t.Team,
		Height: saved, Tally: asOf(t, saved), Scored: s.at(published), Model: workload.Model{Kind: workload.Linear},
	})
	return t
}

// add puts a published tally on the ledger, with the vouches for its reports and its counts.
func (s *scene) add(t *wire.Tally) {
	reports := new(wire.Vouch)
	for _, seat := range t.Seal.Cohort {
		t.Seal.Reports = append(t.Seal.Reports, hash())
		reports.Reports = append(reports.Reports, &wire.ReportRef{Tally: t.Number, Seat: seat, Hash: hash()})
	}
	s.vouch(t.Seal.At.Height, cmp.Or(s.checkers, 3), reports)
	s.vouch(t.Result.At.Height, 3, &wire.Vouch{Shared: []uint64{t.Number}, Decryptions: []*wire.Decryption{{Tally: t.Number, Counts: t.Result.Counts}}})
	s.Ledger.Tallies = append(s.Ledger.Tallies, t)
}

// prove makes the challenge one that proves inference, and its first score that of a model which may be too large for that.
func (s *scene) prove() {
	s.panel.Spec.Inference, s.proof = wire.Inference_INFERENCE_PROVABLE, &wire.ProofDue{Cost: 1, MostRecords: 1 << 20}
	s.Calls[0].Model = workload.Model{Kind: workload.MLP, Hidden: []int{1024, 1024}}
}

// scoreNudgedForest scores a nudged forest, in a challenge where each of three classes has a risk against the rest.
func (s *scene) scoreNudgedForest(proved bool) {
	s.prove()
	s.panel.Spec.Targets = []*wire.Target{{Classes: []string{"a", "b", "c"}, Bins: 4}}
	if !proved {
		s.proof = nil
	}
	s.score(10, 11, 12, everyone)
	call := &s.Calls[len(s.Calls)-1]
	call.Model, call.Nudged = workload.Model{Kind: workload.Trees, Trees: 10, Depth: 4}, true
}

// sample makes the challenge one that proves inference on a quarter of its records.
func (s *scene) sample() {
	s.prove()
	for _, seat := range s.panel.Seats {
		s.panel.Spec.ProofSample += uint32(seat.Records)
	}
	s.panel.Spec.ProofSample, s.stride = (s.panel.Spec.ProofSample+3)/4, 4
}

// withoutCoin has the first hospital prove every record of a sampled tally.
func (s *scene) withoutCoin(t *wire.Tally) *wire.Tally {
	s.WithoutCoin, t.Seal.WithoutCoin = map[string][]int{idOf(t): {0}}, 1
	return t
}

// show has a client show the latest score as proved.
func (s *scene) show(exact bool, misreported uint64) {
	t := s.Ledger.Tallies[len(s.Ledger.Tallies)-1]
	s.Shown = append(s.Shown, Shown{idOf(t), s.Ledger.cohortOf(t), t.Result.Counts, true, exact, misreported})
}

// train has a job start at the first height, and its rounds published at the others, each a block after its seal.
func (s *scene) train(cohort group, heights ...uint64) *wire.Job {
	job := &wire.Job{Id: []byte("job"), Spec: &wire.JobSpec{Rounds: uint32(len(heights) - 2)}, Started: s.moment(heights[0]), Seats: everyone}
	s.Ledger.Jobs["job"], s.Ledger.Panels["c/training"] = job, &Panel{Name: "c/training", Spec: s.panel.Spec, Seats: s.panel.Seats}
	for round, published := range heights[1:] {
		s.add(&wire.Tally{
			Number: uint64(len(s.Ledger.Tallies) + 1), Id: fmt.Append(nil, round), Panel: "c/training", Job: job.Id, Round: uint32(round),
			Saved: s.moment(heights[round]), Seal: &wire.Seal{At: s.moment(published - 1), Cohort: cohort}, Result: &wire.Result{At: s.moment(published)},
		})
	}
	s.Jobs = []JobCall{{Job: job.Id, Sent: s.at(heights[0] - 1), Checked: s.at(slices.Max(heights) + 1)}}
	return job
}

// trainWithNoise adds a job with two parameters, and returns its two rounds with noise.
func (s *scene) trainWithNoise() []*wire.Tally {
	s.train(everyone, 10, 12, 14, 16).Spec.RoundCost = 50_000_000
	rounds := s.Ledger.Tallies[len(s.Ledger.Tallies)-2:]
	for _, t := range rounds {
		t.NoiseWidth, t.Result.Counts, t.Result.Coin = 3243, make([]uint64, 2), hash(t.Id)
		s.vouch(t.Result.At.Height, 3, &wire.Vouch{Decryptions: []*wire.Decryption{{Tally: t.Number, Counts: t.Result.Counts}}})
	}
	return rounds
}

// ask adds a call, made at some time and truly answered from some height. The result is good until the next is added.
func (s *scene) ask(member string, kind Kind, seconds, height uint64) *Call {
	c := Call{
		Kind: kind, Member: member, Sent: s.at(seconds).Add(time.Millisecond), Returned: s.at(seconds).Add(2 * time.Millisecond),
		Height: height, Checkpoint: s.checkpoint(height), Challenge: "c", Team: "team", Board: new(wire.Board),
	}
	for i, t := range s.Ledger.Tallies {
		t = asOf(t, height)
		if t != nil {
			c.Used++
		}
		if i == 0 && kind != Board && kind != Quota {
			c.Number, c.Tally = 1, t
		}
		if t.GetResult() != nil {
			extend(c.Board, s.panel.Rows[i])
		}
	}
	s.Calls = append(s.Calls, c)
	return &s.Calls[len(s.Calls)-1]
}

// refuse adds a sending of a model that is not on the ledger.
func (s *scene) refuse(seconds uint64, reason wire.Reason) *Call {
	s.Calls = append(s.Calls, Call{Kind: Submit, Member: "m0", Sent: s.at(seconds), Returned: s.at(seconds + 1), Submission: "other", Team: "team", Refused: reason})
	return &s.Calls[len(s.Calls)-1]
}

func (s *scene) checkpoint(height uint64) *wire.Checkpoint {
	c := &wire.Checkpoint{Height: height, TimeMs: s.at(height).UnixMilli()}
	for _, b := range s.Ledger.Blocks[:height] {
		c.History = digest("history", c.History, encode(b))
	}
	return c
}

func (s *scene) fillQuota() {
	for height := uint64(10); len(s.Ledger.Tallies) < quota; height += 3 {
		s.score(height, height+1, height+2, everyone)
	}
}

func (s *scene) editRow(edit func(*wire.Row)) {
	row := new(wire.Row)
	proto.Unmarshal(s.panel.Rows[0], row)
	edit(row)
	s.panel.Rows[0] = encode(row)
}

func (s *scene) brokenPromises() (broken []Promise, findings []Finding) {
	s.rescoreTheRest()
	s.Ledger.Top = s.checkpoint(sceneLength)
	// These scenes have no time to wait for a hospital's return. TestEpochs judges that.
	findings = slices.DeleteFunc(s.Check(), func(f Finding) bool { return f.Promise == NarrowIsLastResort })
	for _, f := range findings {
		broken = append(broken, f.Promise)
	}
	return slices.Compact(broken), findings
}

// patch splits the panel in halves, and then leaves out some seats of each.
func (s *scene) patch(out group) {
	for _, seat := range everyone {
		s.fault(fmt.Sprint("h", seat), workload.Kill, 5, 20)
	}
	_, cohort := everyone.divide(out.has)
	s.score(10, 11, 12, everyone[6:])
	s.score(13, 14, 15, cohort)
	s.panel.Patched = true
}

// setAside saves a submission at 10 s, which so many members set aside at 12 s.
func (s *scene) setAside(members int) {
	submission := &wire.Submission{Challenge: "c", Model: []byte("hostile"), Day: uint32(day(s.Start))}
	t := &wire.Tally{
		Number: uint64(len(s.Ledger.Tallies) + 1), Id: submissionID(s.Consortium, s.team.Public(), submission), Panel: s.panel.Name, Team: "team",
		Submission: s.team.Sign(s.Consortium, submission), Saved: s.moment(10), Dropped: s.moment(12), Grounds: wire.Grounds_GROUNDS_HOSTILE,
	}
	s.vouch(10, 3, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: t.Submission}}})
	motion := &wire.Motion{To: &wire.Motion_SetAside{SetAside: &wire.SetAside{Submission: t.Id, Grounds: t.Grounds}}}
	b := s.Ledger.Blocks[11]
	for _, key := range s.members[:members] {
		b.Entries = append(b.Entries, encode(key.SignEntry(s.Consortium, &wire.Entry{Step: &wire.Entry_Approve{Approve: &wire.Approval{Motion: motion}}})))
	}
	s.Ledger.Tallies = append(s.Ledger.Tallies, t)
	s.Calls = append(s.Calls, Call{
		Kind: Submit, Member: AnyMember, Sent: s.at(9), Returned: s.at(10), Submission: idOf(t), Team: t.Team,
		Height: 10, Tally: asOf(t, 10), Model: workload.Model{Kind: workload.Linear},
	})
}

// noisy gives the challenge noise, and the first score 64 counts that each have one standard deviation of it, times a factor.
func (s *scene) noisy(factor float64) *wire.Tally {
	s.panel.Spec.Noise = &wire.Noise{Budget: 1_052_000_000, Teams: 300, ScoresPerTeam: 600}
	t := s.Ledger.Tallies[0]
	s.addNoise(t, factor)
	return t
}

// addNoise works in the figures that docs/reference/protocol/noise.md gives for that budget, on 12 hospitals.
func (s *scene) addNoise(t *wire.Tally, factor float64) {
	const width, share, cost, sigma = 124, 5566, 4487, 498
	t.NoiseWidth, t.Reserved, t.Seal.Cost, t.Seal.Spent = width, share, cost, cost*t.Number
	t.Result.Coin = hash(t.Id)
	t.Result.Counts = slices.Repeat([]uint64{12 + 4*width*12 + uint64(factor*sigma)}, 64)
	for hospital := range s.Clear[idOf(t)] {
		s.Clear[idOf(t)][hospital] = slices.Repeat([]uint64{1}, 64)
	}
	s.republish(t)
}

// republish makes the blocks and the board agree with a tally's changed result.
func (s *scene) republish(t *wire.Tally) {
	s.vouch(t.Result.At.Height, 3, &wire.Vouch{Decryptions: []*wire.Decryption{{Tally: t.Number, Counts: t.Result.Counts}}})
	s.panel.Rows[t.Number-1] = encode(&wire.Row{
		Tally: t.Number, Id: t.Id, Team: t.Team, Cohort: t.Seal.Cohort, Counts: t.Result.Counts,
		NoiseWidth: t.NoiseWidth, Spent: t.Seal.Spent, Coin: t.Result.Coin,
	})
}

// reuse adds a later challenge on the same records, with its seats in the opposite order.
// It has a seal over each of these cohorts, which are given in the first one's seats.
func (s *scene) reuse(cohorts ...group) {
	later := &Panel{Name: "later/test", Spec: proto.CloneOf(s.panel.Spec), Seats: slices.Clone(s.panel.Seats), Bases: s.panel.Bases}
	slices.Reverse(later.Seats)
	later.Spec.Name, s.Ledger.Panels[later.Name] = "later", later
	s.Ledger.tieHistories([]workload.Challenge{{Name: "later", SameRecordsAs: "c"}})
	first := s.panel
	s.panel = later
	for _, cohort := range cohorts {
		seats, _ := everyone.divide(func(seat uint32) bool { return cohort.has(uint32(len(everyone)-1) - seat) })
		s.score(13, 14, 15, seats)
	}
	s.panel = first
}

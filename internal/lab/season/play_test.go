package season

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	challenge = "season"
	// A ledger that has anything to do makes a block every blockMs, and a hospital takes workMs over its reports.
	blockMs, workMs = 500, 2 * second
	// maxRefs keeps a vouch within the size of an entry.
	maxRefs = 4000
)

var panelName = form.TestPanel(challenge)

// An attempt is a tally as it was asked for. Wider noise makes another.
type attempt struct {
	tally        uint64
	width, again uint32
}

// game plays every party of a world against the ledger.
type game struct {
	*world
	t     testing.TB
	c     *lt.Consortium
	spec  *wire.ChallengeSpec
	view  *ledger.View
	opens int64 // on the ledger's clock
	judge *judge

	next      int            // the first submission that has not been sent
	sentAs    map[string]int // submissions, by their id
	firsts    map[uint64]int // and by their first tally
	enrolled  int
	isRunning bool // the last block changed the state, so another follows

	askedAt   map[attempt]int64
	delivered map[attempt][]bool // by seat, until the seal
	missed    map[int]bool       // hospitals that were down while the ledger waited, and have not spoken since
	blocks    int
	reports   int
}

func teamName(team int) string { return fmt.Sprint("t", team) }

func newGame(t testing.TB, w *world) *game {
	c := lt.New(4)
	g := &game{world: w, t: t, c: c, opens: ledger.DayEnd(ledger.Day(c.At.TimeMs)).UnixMilli(), enrolled: w.hospitals,
		sentAs: map[string]int{}, firsts: map[uint64]int{}, askedAt: map[attempt]int64{}, delivered: map[attempt][]bool{}, missed: map[int]bool{}}
	g.spec = c.NoisySpec(challenge, uint32(w.teams), uint32(w.quota))
	g.spec.Inference, g.spec.Scales, g.spec.MaxProofCost, g.spec.ProofSample = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 1, 14_000
	g.spec.PatienceMs, g.spec.ClosesMs, g.spec.Noise.FundPerTeam = uint32(w.patience), g.opens+w.closes, 3
	var teams []string
	for team := range w.teams {
		teams = append(teams, teamName(team))
	}
	for h := range uint32(len(w.size)) {
		c.Pass(c.HospitalMotion(lt.HospitalName(h)))
	}
	c.Launch(g.spec, w.size[:w.hospitals], teams...)
	c.BlockAt(g.opens-blockMs, 0)
	g.view, g.judge = c.View(), newJudge(g)
	return g
}

func (g *game) now() int64 { return g.c.At.TimeMs - g.opens }

func (g *game) play() { g.playUntil(g.end) }

func (g *game) playUntil(end int64) {
	for at := g.nextBlock(); at < end && !g.t.Failed(); at = g.nextBlock() {
		g.c.ClockMs = g.opens + at
		g.block(at, slices.Concat(g.hospitalsAct(at), g.membersDecrypt(), g.teamsSubmit(at), g.latecomersEnrol(at)))
		g.noteTallies()
		g.judge.afterBlock()
		if g.blocks%1000 == 0 {
			g.view = g.c.View() // or it would keep every tally
		}
	}
}

// block keeps only the state's records. No rule reads the trie over them, which would take a third of the time.
func (g *game) block(at int64, entries [][]byte) {
	outcome := lt.Must(ledger.Apply(g.c.Store, g.c.At, &wire.Block{Height: g.c.At.Height + 1, TimeMs: g.opens + at, Proposer: g.c.NextProposer(), Entries: entries}))
	writes := []merkle.Write{{Key: []byte(merkletree.NodePrefix)}}
	var changed []string
	for _, write := range outcome.Writes {
		if key, isRecord := strings.CutPrefix(string(write.Key), merkletree.ValuePrefix); isRecord {
			writes, changed = append(writes, write), append(changed, key)
		}
	}
	g.c.Store.Apply(writes)
	g.c.At, g.isRunning, g.blocks = outcome.Checkpoint, len(changed) > 0, g.blocks+1
	g.view = g.view.MoveTo(g.c.At, merkletree.New(g.c.Store), changed)
}

func (g *game) agenda() *wire.Agenda { return lt.Must(g.view.Agenda()) }

func (g *game) tally(number uint64) *wire.Tally { return lt.Must(g.view.Tally(number)) }

func (g *game) attemptAt(number uint64) attempt {
	t := g.tally(number)
	return attempt{number, t.NoiseWidth, t.AskedAgain}
}

// submissionOf returns the place in the world of a tally's submission.
func (g *game) submissionOf(t *wire.Tally) int {
	if t.Rescores != 0 {
		return g.firsts[t.Rescores]
	}
	return g.firsts[t.Number]
}

func (g *game) noteTallies() {
	for id, i := range g.sentAs {
		t, err := g.view.Submission([]byte(id))
		if err != nil {
			g.t.Fatalf("day %d: the ledger refused a submission of %s, who has quota left", g.now()/day, teamName(g.submitted[i].team))
		}
		g.firsts[t.Number] = i
	}
	clear(g.sentAs)
	for _, number := range g.agenda().Collecting {
		if a := g.attemptAt(number); g.delivered[a] == nil {
			g.askedAt[a], g.delivered[a] = g.now(), make([]bool, len(g.size))
		}
	}
}

// owing calls visit for each hospital that owes a report, in order of seat.
func (g *game) owing(visit func(h int, hospital *wire.Hospital, duty *wire.Duty)) {
	var all []*wire.Hospital
	for _, name := range g.agenda().Owing {
		all = append(all, lt.Must(g.view.Hospital(name)))
	}
	slices.SortFunc(all, func(a, b *wire.Hospital) int { return int(a.Duties[0].Seat) - int(b.Duties[0].Seat) })
	for _, hospital := range all {
		visit(int(hospital.Duties[0].Seat), hospital, hospital.Duties[0])
	}
}

// An answer is what a hospital that is up does about a tally.
type answer int

const (
	reports answer = iota
	withholds
	saysItFails
	saysItOverruns
	forges
)

func (g *game) answerOf(h int, number uint64, at int64) answer {
	s := g.submitted[g.submissionOf(g.tally(number))]
	is := func(l liar) bool { return l.hospital == h && l.has(at) }
	switch {
	case s.failsAt == h:
		return saysItOverruns
	case is(g.mute) && (s.team == g.victim || g.victim == everyTeam):
		return withholds
	case is(g.excuser) && s.team == g.victim:
		return saysItFails
	case is(g.forger) && (number%50 == 0 || g.victim == everyTeam) && !g.delivered[g.attemptAt(number)][h]:
		return forges
	}
	return reports
}

// nextBlock returns when the ledger will next run. It passes over the blocks in which hospitals only compute, so timers run a little slow.
func (g *game) nextBlock() int64 {
	now, next, nextReport := g.now(), never, never
	g.owing(func(h int, _ *wire.Hospital, duty *wire.Duty) {
		for _, number := range duty.Owed {
			due := g.upAt(h, max(g.askedAt[g.attemptAt(number)]+workMs, now))
			if a := g.answerOf(h, number, due); a == reports || a == forges || (a != withholds && !ledger.Overruns(duty, number)) {
				nextReport = min(nextReport, due)
			}
		}
	})
	for h := range g.missed {
		next = min(next, g.upAt(h, now))
	}
	times := []int64{g.joins, g.mute.to, g.excuser.to}
	for _, appointment := range ledger.WakingTimes(g.agenda()) {
		times = append(times, max(appointment.DueMs-g.opens, now+1))
	}
	for _, t := range times {
		if t > now {
			next = min(next, t)
		}
	}
	if g.next < len(g.submitted) {
		next = min(next, g.submitted[g.next].at)
	}
	if len(g.agenda().Decrypting) > 0 || (g.isRunning && nextReport > now+workMs) {
		next = now
	}
	return max(min(next, nextReport), now+blockMs)
}

// hospitalsAct returns what hospitals send, and what members say of them.
func (g *game) hospitalsAct(at int64) (entries [][]byte) {
	var (
		good, forged []*wire.ReportRef
		unreachable  []string
	)
	speak := func(h int, working *wire.Working) {
		working.SeenHeight = g.c.At.Height
		entries = append(entries, g.c.Entry(lt.HospitalName(uint32(h)), &wire.Entry{Step: &wire.Entry_Working{Working: working}}))
		delete(g.missed, h)
	}
	g.owing(func(h int, hospital *wire.Hospital, duty *wire.Duty) {
		if g.upAt(h, at) > at {
			g.missed[h] = true
			if ledger.WantsWordOf(hospital, 0, false) {
				unreachable = append(unreachable, hospital.Card.Name)
			}
			return
		}
		working := new(wire.Working)
		for _, number := range duty.Owed {
			a := g.attemptAt(number)
			if at < g.askedAt[a]+workMs {
				continue
			}
			ref := &wire.ReportRef{Tally: number, Seat: uint32(h), Hash: hashOf(a, uint32(h)), NoiseWidth: a.width, AskedAgain: a.again}
			switch answer, mayClaim := g.answerOf(h, number, at), !ledger.Overruns(duty, number) && len(working.Failures)+len(working.Overruns) < ledger.MaxClaims; {
			case answer == reports:
				good, g.delivered[a][h] = append(good, ref), true
			case answer == forges: // once for each tally, and the next is good
				ref.Hash, g.delivered[a][h] = wire.Hash(ref.Hash), true
				forged = append(forged, ref)
			case answer == withholds && g.victim == everyTeam && working.StuckOn == 0: // as a node does whose reports are held up on their way
				working.StuckOn = number
			case answer == saysItFails && mayClaim:
				working.Failures = append(working.Failures, number)
			case answer == saysItOverruns && mayClaim:
				working.Overruns = append(working.Overruns, number)
			}
		}
		if len(working.Failures)+len(working.Overruns) > 0 || hospital.SilentMs >= ledger.SignOfLifeMs(g.spec) {
			speak(h, working)
		}
	})
	for h := range g.size {
		if len(g.missed) > 0 && g.missed[h] && g.upAt(h, at) == at {
			speak(h, new(wire.Working))
		}
	}
	g.reports += len(good)
	slices.SortStableFunc(good, func(a, b *wire.ReportRef) int { return int(a.Tally) - int(b.Tally) })
	for refs := range slices.Chunk(good, maxRefs) {
		entries = append(entries, g.vouch(&wire.Vouch{Reports: refs})...)
	}
	if forged != nil {
		entries = append(entries, g.byMembers(g.c.Faulty()+1, &wire.Entry{Step: &wire.Entry_Vouch{Vouch: &wire.Vouch{FalseReports: forged}}})...)
	}
	if unreachable != nil {
		for _, disconnected := range slices.Compact([]bool{*killed, false}) {
			word := &wire.Unreachable{Hospitals: unreachable, SeenHeight: g.c.At.Height, Disconnected: disconnected}
			entries = append(entries, g.byMembers(len(g.c.Quorum()), &wire.Entry{Step: &wire.Entry_Unreachable{Unreachable: word}})...)
		}
	}
	return entries
}

// hashOf stands for a good report.
func hashOf(a attempt, seat uint32) []byte {
	return wire.Hash([]byte{byte(a.tally), byte(a.tally >> 8), byte(a.tally >> 16), byte(a.width), byte(a.width >> 8), byte(a.again), byte(seat), byte(seat >> 8)})
}

func (g *game) byMembers(n int, entry *wire.Entry) [][]byte {
	return lt.Each(g.c.Everyone()[:n], func(member uint32) []byte { return g.c.Entry(lt.MemberName(member), entry) })
}

func (g *game) vouch(vouch *wire.Vouch) [][]byte {
	return g.byMembers(len(g.c.Quorum()), &wire.Entry{Step: &wire.Entry_Vouch{Vouch: vouch}})
}

func (g *game) membersDecrypt() [][]byte {
	vouch := new(wire.Vouch)
	for _, number := range g.agenda().Decrypting {
		t := g.tally(number)
		terms, figure := lt.Must(g.view.Terms(t)), g.figure(g.submitted[g.submissionOf(t)], t.Seal.Cohort)+sigma*g.rng.NormFloat64()
		vouch.Decryptions = append(vouch.Decryptions, &wire.Decryption{
			Tally: number, Counts: make([]uint64, terms.Decrypted), ShareSet: wire.Hash(nil), Sharing: form.Sharing(terms.Key),
			Coin: make([]byte, tally.CoinSize), Merit: int64(figure * 1e12),
		})
	}
	if vouch.Decryptions == nil {
		return nil
	}
	return g.vouch(vouch)
}

func (g *game) teamsSubmit(at int64) (entries [][]byte) {
	for ; g.next < len(g.submitted) && g.submitted[g.next].at <= at; g.next++ {
		s := g.submitted[g.next]
		offer := &wire.OfferRef{Submission: g.c.Submission(teamName(s.team), challenge, fmt.Sprint("model ", g.next), ledger.Day(g.opens+at))}
		if s.failsAt < 0 {
			offer.Proof = &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 1, MostRecords: records}
		}
		g.sentAs[string(state.SubmissionID(g.c.Trust.ID, offer.Submission.Author, lt.Must(wire.Decode[wire.Submission](offer.Submission.Payload))))] = g.next
		entries = append(entries, g.vouch(&wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: g.opens + at})...)
	}
	return entries
}

func (g *game) latecomersEnrol(at int64) (entries [][]byte) {
	for ; at >= g.joins && g.enrolled < len(g.size); g.enrolled++ {
		entries = append(entries, g.c.Enrol(lt.HospitalName(uint32(g.enrolled)), challenge, g.size[g.enrolled], 0))
	}
	return entries
}

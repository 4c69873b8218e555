package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	reuseTurns   = 70
	reuseChances = 4 // how many challenges try for the same records
)

// A reuse is a schedule of challenges on the same records. They come, open, close and are withdrawn at any time, each with
// its own choice of hospitals, which enrol in any order and come and go. Members are honest: the other schedules cover theirs.
type reuse struct {
	world
	noise    bool
	revoked  bool     // some hospital has been
	records  []uint64 // by hospital
	away     []bool
	admitted []string
	joins    map[string][]int // by challenge, the hospitals that have yet to enrol
}

func playReuse(seed uint64, revokes bool) (events map[string]int, err error) {
	r := &reuse{joins: map[string][]int{}}
	r.Consortium, r.rand, r.events = ledgertest.New(1), rand.New(rand.NewPCG(seed, 0)), map[string]int{"schedules": 1}
	defer func() {
		if failure := recover(); failure != nil {
			events, err = r.events, fmt.Errorf("block %d: %v", r.At.Height, failure)
		}
	}()
	r.noise = r.chance(50)
	for h := range pick(&r.world, 7, 12, 17, 24) {
		r.records, r.away = append(r.records, uint64(10+60/(1+h))), append(r.away, false)
		r.Pass(r.HospitalMotion(ledgertest.HospitalName(uint32(h))))
	}
	for r.healAt = reuseTurns; r.turn < r.healAt+20; r.turn++ {
		r.look()
		r.block(slices.Concat(r.govern(), r.enrol(), r.submit(), r.report()))
		if revokes && len(r.admitted) > 1 && !r.healed() && r.chance(5) {
			r.revoke()
		}
	}
	// A hospital that enrolled in the last turn has yet to report, and must do so twice if the noise is then widened.
	for range 2 {
		r.look()
		r.block(r.report())
	}
	r.look()
	r.checkReuse()
	return r.events, nil
}

// revoke has one hospital give up its key.
func (r *reuse) revoke() {
	r.look()
	sealed := false
	for number := uint64(1); number <= r.agenda.Tallies; number++ {
		sealed = sealed || r.tally(number).Seal != nil
	}
	if !sealed {
		r.events["revocations before any seal on shared records"]++
	}
	r.revoked = true
	r.block([][]byte{r.Entry(ledgertest.HospitalName(r.rand.Uint32N(uint32(len(r.records)))), &wire.Entry{Step: &wire.Entry_Renounce{Renounce: new(wire.Empty)}})})
}

func (r *reuse) block(entries [][]byte) {
	defer r.checkEntries(r.agenda.GetTallies())
	for _, verdict := range r.BlockAt(r.At.TimeMs+500, 0, entries...).Verdicts {
		if wire.ReasonOf(verdict) == wire.Reason_REASON_CONFLICT {
			r.events["terms or enrolments refused"]++
		}
	}
}

// checkEntries follows a block. A submission may go unscored only if revocations have left its own board no cohort.
func (r *reuse) checkEntries(known uint64) {
	view := r.View()
	for number := known + 1; number <= ledgertest.Must(view.Agenda()).Tallies; number++ {
		if t := ledgertest.Must(view.Tally(number)); t.ForFinal {
			r.require(strings.Contains(ledgertest.Must(view.Suspension(form.ChallengeOf(t.Panel))).Why, "without its revoked hospitals"),
				"tally %d is saved only for the final, though its board is not suspended", number)
			r.events["submissions saved only for the final"]++
		}
	}
}

func (r *reuse) govern() (entries [][]byte) {
	r.admitted = ledgertest.Must(r.view.Directory()).Challenges
	if len(r.admitted) == 0 || (len(r.admitted) < reuseChances && !r.healed() && r.chance(15)) {
		entries = append(entries, r.Approve(0, ledgertest.ChallengeMotion(r.drawTerms())))
	}
	for i, name := range r.admitted {
		switch challenge := ledgertest.Must(r.view.Challenge(name)); {
		case challenge.Closed:
		case (i > 0 || challenge.Open) && r.rand.IntN(120) == 0:
			withdrawal := &wire.Amendment{Challenge: name, Revision: 1, Withdraw: true}
			entries = append(entries, r.Approve(0, &wire.Motion{To: &wire.Motion_AmendChallenge{AmendChallenge: withdrawal}}))
		case !challenge.Open && r.chance(30):
			entries = append(entries, r.Invite(name, "ada"), r.Open(name))
		}
	}
	return entries
}

// drawTerms returns those of the next challenge, which often must be refused.
func (r *reuse) drawTerms() *wire.ChallengeSpec {
	spec := r.Spec(fmt.Sprint("c", len(r.admitted)))
	spec.SilenceMs, spec.StallMs = silenceMs, silenceMs
	spec.PatienceMs = 5 * spec.StallMs
	later := len(r.admitted) > 0
	if later {
		spec.SameRecordsAs = r.admitted[0]
	}
	if r.noise != (later && r.chance(15)) {
		spec.Noise = &wire.Noise{Budget: 100_000_000, Delta: 1e-6, Teams: 1, ScoresPerTeam: 20, LeftPerMille: pick[uint32](&r.world, 400, 600, 700, 800)}
	}
	if r.chance(60) {
		spec.ClosesMs, spec.FinalPatienceMs = r.At.TimeMs+500*int64(max(r.healAt-r.turn-r.rand.IntN(25), 5)), silenceMs
	}
	share := pick(&r.world, 60, 85, 100)
	r.joins[spec.Name] = slices.DeleteFunc(r.rand.Perm(len(r.records)), func(int) bool { return !r.chance(share) })
	return spec
}

func (r *reuse) enrol() (entries [][]byte) {
	for _, name := range r.admitted {
		challenge := ledgertest.Must(r.view.Challenge(name))
		r.joins[name] = slices.DeleteFunc(r.joins[name], func(h int) bool {
			if !r.chance(40) || (challenge.Open && !r.chance(20)) {
				return false
			}
			hospital, records := ledgertest.HospitalName(uint32(h)), r.records[h]
			if r.chance(3) {
				records-- // a subset
			}
			if form.HasFinal(challenge.Spec) {
				entries = append(entries, r.EnrolFinal(hospital, name, records))
			}
			entries = append(entries, r.Enrol(hospital, name, records, 0))
			return true
		})
	}
	return entries
}

func (r *reuse) submit() (entries [][]byte) {
	if len(r.admitted) == 0 || r.healed() || !r.chance(30) {
		return nil
	}
	signed := r.Submission("ada", pick(&r.world, r.admitted...), fmt.Sprint(r.turn), ledger.Day(r.At.TimeMs))
	return [][]byte{r.Vouch(0, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: signed}}, ClockMs: r.At.TimeMs})}
}

// report has each hospital that is not away report on every tally that it can, whether or not it was asked.
func (r *reuse) report() [][]byte {
	vouch := new(wire.Vouch)
	for h := range r.away {
		r.away[h] = !r.healed() && r.away[h] != (r.rand.IntN(300) < 1 || (r.away[h] && r.chance(4)))
		hospital := ledgertest.Must(r.view.Hospital(ledgertest.HospitalName(uint32(h))))
		for _, number := range r.agenda.Collecting {
			if duty := ledger.DutyOn(hospital, r.tally(number).Panel); duty != nil && !r.away[h] {
				ref := ledgertest.MadeUp(number, duty.Seat, "")
				ref.NoiseWidth = r.tally(number).NoiseWidth
				vouch.Reports = append(vouch.Reports, ref)
			}
		}
	}
	return [][]byte{r.Vouch(0, ledgertest.Must(r.View().Trim(0, vouch)))}
}

// checkReuse audits the whole history, which takes the sums and the budgets of all the challenges together.
func (r *reuse) checkReuse() {
	r.record = audit.NewRecord()
	store, outcome := new(merkletree.Memory), ledgertest.Must(ledger.Genesis(r.Trust))
	for _, block := range r.Blocks {
		r.observe(outcome)
		store.Apply(outcome.Writes)
		outcome = ledgertest.Must(ledger.Apply(store, outcome.Checkpoint, block))
	}
	r.observe(outcome)
	r.checkRecord()

	var spent uint64
	finals := map[string]bool{}
	for number := uint64(1); number <= r.agenda.Tallies; number++ {
		t := r.tally(number)
		panel, challenge := ledgertest.Must(r.view.Panel(t.Panel)), form.ChallengeOf(t.Panel)
		switch {
		case t.ForFinal:
			r.require(r.revoked && t.Seal == nil, "tally %d is saved only for the final, though no revocation has suspended its board", number)
			continue
		case t.Seal == nil:
			leftNoCohort := r.revoked && strings.Contains(ledgertest.Must(r.view.Status(t)).Held, "without its revoked hospitals")
			r.require(t.Entered != 0 || len(panel.Cells) == 0 || leftNoCohort || (r.revoked && state.WasGivenUp(t)), "tally %d has no cohort, though every hospital that it asks has reported: %s", number, ledgertest.Must(r.view.Status(t)).Held)
			r.events["tallies with no cohort"]++
			continue
		case t.Entered != 0:
			finals[challenge] = true
		default:
			spent += t.Seal.Cost
		}
		if challenge != r.admitted[0] {
			r.events["seals in a later challenge"]++
			if ledgertest.Must(r.view.Challenge(r.admitted[0])).Withdrawn {
				r.events["seals beside a withdrawn first challenge"]++
			}
			if len(t.Seal.Cohort) < len(panel.Seats) {
				r.events["later cohorts that left a hospital out"]++
			}
		}
	}
	r.require(spent <= 100_000_000, "the challenges together have spent %d", spent)
	if len(finals) > 1 {
		r.events["second finals on the same records"]++
	}
}

package delivery

import (
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// passOnWithin is how long members have to pass on the fragments that they have acknowledged.
const passOnWithin = time.Second

// timeForEachMember beyond the twelfth is how long whole copies may take among a crowd of hospitals. Each of 100 members
// would otherwise pass on and receive 89,000 fragments for one score of 900 hospitals.
const timeForEachMember = 250 * time.Millisecond

// A dispersal takes one fragment of a report to each member. It is safe for concurrent use.
//
// Fragments need none of the reports' credit, or each member's progress would depend on all the others'. So that a backlog
// still waits here and not at the members, they leave only once an honest member has had room for the report.
type dispersal struct {
	coded  *wire.Request
	start  func()
	needed int
	faulty int

	mu              sync.Mutex
	named, answered int       // members that have been sent the coded report, and that have answered a fragment
	settled         time.Time // when so many had answered that the rest may all be faulty
	began, latest   time.Time // when the fragments were queued, and when one was last answered
}

// plan chooses between whole copies and fragments, and returns what each member is sent at first.
func (d *delivery) plan() parcel {
	p := d.parcel
	report, members, faulty := p.request.GetReport(), len(d.routes), identity.Faulty(len(d.routes))
	var reached, crowded, starved int
	for _, r := range d.routes {
		if r.isOpen() {
			reached++
		}
		if r.isCrowded.Load() {
			crowded++
		}
		if r.isStarved.Load() {
			starved++
		}
	}
	within := hopTime
	if starved > faulty {
		within = starvedTime
	}
	room, backlog := d.uplink.room(within)
	forEach := room / members
	if d.isSparing || backlog > hopTime { // so that whole copies leave no standing queue for commitments to wait in
		forEach = 0
	}
	// Roots are nearly as long as the report. They spare a starved member more than fragments cost it, so they then go in those if need be.
	inCopies := 2*len(report) <= forEach
	inFragments := !inCopies && starved > faulty && !d.isSparing && 3*len(report) <= room
	amongCrowd := fragments.CrowdedWholeBytes
	if wide, _ := d.uplink.room(time.Duration(members-12) * timeForEachMember); !d.isSparing {
		amongCrowd = max(amongCrowd, wide)
	}
	goesWhole := inCopies || (len(report) <= forEach && !inFragments) || (crowded > faulty && len(report)*members <= amongCrowd)
	if !goesWhole && d.code != nil && d.code.Suits(len(report)) && reached >= d.code.Needed() {
		var roots []byte
		if inFragments {
			roots = rootsOf(report, wire.SlotBytes)
		}
		if d.coded.Take("", len(report)+len(roots)) == 0 {
			d.dispersal = d.newDispersal(roots)
			return d.codedParcel()
		}
	}
	p.request = &wire.Request{Is: p.request.Is}
	if inCopies {
		p.request.Roots = rootsOf(report, wire.SlotBytes)
	} else if min(crowded, starved) > faulty && !d.isSparing { // such members make every line seem narrow
		p.request.Roots = rootsOf(report, min(fragments.CrowdedWholeBytes/members, wire.SlotBytes))
	}
	p.trial = d.newTrial(len(report)+len(p.request.Roots), within)
	return p
}

// rootsOf returns as many of a report's roots as fit beside it in so many bytes. Members have far less room for requests of over one slot.
func rootsOf(blob []byte, room int) []byte {
	const requestOverhead = 32 // more bytes than a request adds
	most := room - requestOverhead - len(blob)
	if most < len(blob)/4 {
		return nil
	}
	_, report, err := wire.OpenReport(blob)
	if err != nil {
		return nil
	}
	roots := proving.Roots(report)
	return roots[:min(len(roots), most)]
}

// newTrial is for a report of which each member is to be sent so many bytes.
func (e *exchange) newTrial(bytes int, within time.Duration) *trial {
	members := len(e.routes)
	leave := sync.OnceValue(func() bool { return e.uplink.carry(bytes * members) })
	return &trial{uplink: &e.uplink, leave: leave, bytes: bytes * identity.Quorum(members), within: within, lacking: identity.Quorum(members)}
}

func (e *exchange) newDispersal(roots []byte) *dispersal {
	p := e.parcel
	coded, fragments := e.code.Cut(append(slices.Clip(p.request.GetReport()), roots...))
	coded.RootsBytes = uint32(len(roots))
	trial := e.newTrial(len(fragments[0]), 0)
	d := &dispersal{coded: &wire.Request{Is: &wire.Request_CodedReport{CodedReport: coded}}, needed: e.code.Needed(), faulty: identity.Faulty(len(e.routes))}
	d.start = sync.OnceFunc(func() {
		d.mu.Lock()
		d.began = time.Now()
		d.mu.Unlock()
		for member, fragment := range fragments {
			request := &wire.Request{Is: &wire.Request_Fragment{Fragment: fragment}}
			e.routes[member].send(parcel{request: request, tally: p.tally, needed: p.needed, done: d.noteAnswer, departure: p.departure, holds: p.holds, trial: trial})
		}
	})
	return d
}

// noteNamed follows the sending of the coded report to one member.
func (d *dispersal) noteNamed() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.named++
	if d.named == d.faulty+1 {
		go d.start()
	}
}

func (d *dispersal) noteAnswer(reply) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.answered++
	d.latest = time.Now()
	if d.answered == d.needed {
		d.settled = time.Now()
	}
}

// hasDriedUp reports whether an honest member has answered a fragment, and the answers have since stopped for longer than they took.
// On a line that is only narrow, they keep coming.
func (d *dispersal) hasDriedUp() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.answered > d.faulty && time.Since(d.latest) > d.latest.Sub(d.began)
}

// mayYetReach reports whether a member that lacked fragments at some time may get them, or have got them since. On a narrow line, a whole copy would only hold them up.
func (d *dispersal) mayYetReach(lacked time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.answered < d.needed || lacked.Before(d.settled) || time.Since(d.settled) < passOnWithin
}

package ledger

import (
	"bytes"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// A report travels in a block as its own signed bytes, behind a mark that no Signed starts with.
// Being ordered is its certificate of storage. It counts once f+1 members also say that its proof
// holds, which may be in the same block: they check it while it waits for one.
const reportMark = 0

// maxFiled bounds the reports that one seat can have in blocks for one tally.
const maxFiled = 4

// File returns the entry that puts a report in a block.
func File(body []byte) []byte { return append([]byte{reportMark}, body...) }

// Filed returns the report in an entry, if it holds one.
func Filed(entry []byte) (body []byte, ok bool) { return bytes.CutPrefix(entry, []byte{reportMark}) }

// filing is a report whose signature has been checked, and not its proof.
type filing struct {
	report       *wire.Report
	author, hash []byte
	err          error
}

// readFilings hashes a block's reports and checks their signatures, on every core.
// Other entries get nil.
func readFilings(consortium []byte, entries [][]byte) []*filing {
	filings := make([]*filing, len(entries))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, entry := range entries {
		if body, ok := Filed(entry); ok && len(entry) <= MaxEntryBytes {
			group.Go(func() error {
				f := &filing{hash: wire.Hash(body)}
				f.report, f.author, f.err = identity.Parse[wire.Report](consortium, body)
				filings[i] = f
				return nil
			})
		}
	}
	_ = group.Wait()
	return filings
}

func (s *step) file(f *filing) error {
	if f.err != nil {
		return f.err
	}
	return asHospital(s, f.author, s.fileFor, f)
}

func (s *step) fileFor(hospital *wire.Hospital, f *filing) error {
	t := tallies.get(s.View, numberID(f.report.Tally))
	if t == nil || t.Dropped != nil || t.Seal != nil || !bytes.Equal(t.Id, f.report.TallyId) {
		return wire.Refuse(wire.Reason_REASON_NOT_OPEN, "tally %d is not collecting reports", f.report.Tally)
	}
	place := slices.IndexFunc(panels.must(s.View, t.Panel).Seats, func(seat *wire.Seat) bool { return seat.Hospital == hospital.Card.Name })
	if place < 0 {
		return wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "%s has not enrolled in %s", hospital.Card.Name, t.Panel)
	}
	seat, progress := uint32(place), progresses.edit(s.View, numberID(t.Number))
	var candidate *wire.Candidate
	filed := 0
	for _, c := range Candidates(progress, seat) {
		if c.Ordered {
			filed++
		}
		if bytes.Equal(c.Hash, f.hash) {
			candidate = c
		}
	}
	if Counted(progress, seat) != nil || candidate.GetOrdered() || filed >= maxFiled {
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "the ledger needs no such report from %s", hospital.Card.Name)
	}
	if candidate == nil {
		_, to := seatRange(progress, seat)
		candidate = &wire.Candidate{Seat: seat, Hash: f.hash}
		progress.Candidates = slices.Insert(progress.Candidates, to, candidate)
	}
	candidate.Ordered = true
	s.count(candidate, hospital, DutyOn(hospital, t.Panel), t)
	return nil
}

// count counts a report that is in a block, once an honest member must have checked its proof.
func (s *step) count(candidate *wire.Candidate, hospital *wire.Hospital, duty *wire.Duty, t *wire.Tally) {
	if candidate.Ordered && len(candidate.Vouchers) > s.faulty {
		candidate.Counted = true
		s.stirredTallies[t.Number] = true
		s.delivered(hospital, duty, t)
	}
}

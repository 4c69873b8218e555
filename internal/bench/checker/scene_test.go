package checker

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/bench/workload"
	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// A scene makes the history that a sound consortium of 4 members and 12 hospitals would leave, for a test to spoil.
// The ledger has a block each second, so a height is also a time.
type scene struct {
	*History
	members []*identity.Key
	team    *identity.Key
	panel   *Panel
}

const sceneLength = 200

var everyone = group{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}

func newScene() *scene {
	start := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	s := &scene{team: identity.NewKey(), panel: &Panel{Name: "c/test", Spec: &wire.ChallengeSpec{Name: "c", MinHospitals: 5, StallMs: 60_000}}}
	s.History = &History{
		Genesis: &wire.Genesis{Threshold: 3}, Consortium: hash(), Start: start, End: start.Add(sceneLength * time.Second),
		Ledger: &Ledger{Panels: map[string]*Panel{s.panel.Name: s.panel}}, Clear: map[string]map[string][]uint64{},
	}
	for i := range 4 {
		s.members = append(s.members, identity.NewKey())
		s.Genesis.Members = append(s.Genesis.Members, s.members[i].Card(fmt.Sprint("m", i)))
	}
	for _, seat := range everyone {
		s.panel.Seats = append(s.panel.Seats, &wire.Seat{Hospital: fmt.Sprint("h", seat), Records: 100})
	}
	for height := range uint64(sceneLength) {
		s.Ledger.Blocks = append(s.Ledger.Blocks, &wire.Block{Height: height + 1, Entries: [][]byte{[]byte("refused")}})
	}
	return s
}

func (s *scene) at(seconds uint64) time.Time {
	return s.Start.Add(time.Duration(seconds) * time.Second)
}

func (s *scene) moment(height uint64) *wire.Moment {
	return &wire.Moment{Height: height, TimeMs: s.at(height).UnixMilli()}
}

func (s *scene) fault(node string, do workload.Action, from, to uint64) {
	s.Schedule.Faults = append(s.Schedule.Faults, Fault{Node: node, Do: do, From: s.at(from), To: s.at(to)})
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

// score has a submission saved, sealed and published at these heights.
func (s *scene) score(saved, sealed, published uint64, cohort group) *wire.Tally {
	number := uint64(len(s.Ledger.Tallies) + 1)
	submission := &wire.Submission{Challenge: "c", Model: fmt.Append(nil, number), Day: uint32(day(s.Start))}
	t := &wire.Tally{
		Number: number, Id: submissionID(s.Consortium, s.team.Public(), submission), Panel: s.panel.Name, Team: "team",
		Submission: s.team.Sign(s.Consortium, submission), Saved: s.moment(saved),
		Seal:   &wire.Seal{At: s.moment(sealed), Cohort: cohort},
		Result: &wire.Result{At: s.moment(published), Counts: []uint64{uint64(len(cohort))}},
	}
	reports := new(wire.Vouch)
	s.Clear[idOf(t)] = map[string][]uint64{}
	for _, seat := range cohort {
		t.Seal.Reports = append(t.Seal.Reports, hash())
		reports.Reports = append(reports.Reports, &wire.ReportRef{Tally: number, Seat: seat, Hash: hash()})
		s.Clear[idOf(t)][s.panel.Seats[seat].Hospital] = []uint64{1}
	}
	s.vouch(saved, 3, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: t.Submission}}})
	s.vouch(sealed, 3, reports)
	s.vouch(published, 3, &wire.Vouch{Shared: []uint64{number}, Openings: []*wire.Opening{{Tally: number, Counts: t.Result.Counts}}})
	s.Ledger.Tallies = append(s.Ledger.Tallies, t)
	s.panel.Rows = append(s.panel.Rows, encode(&wire.Row{Tally: number, Id: t.Id, Team: t.Team, Cohort: cohort, Counts: t.Result.Counts}))
	s.Calls = append(s.Calls, Call{
		Kind: Submit, Member: AnyMember, Sent: s.at(saved - 1), Returned: s.at(saved), Submission: idOf(t), Team: t.Team,
		Height: saved, Tally: asOf(t, saved),
	})
	return t
}

// ask adds a call, made at some time and truly answered from some height. The result is good until the next is added.
func (s *scene) ask(member string, kind Kind, seconds, height uint64) *Call {
	c := Call{
		Kind: kind, Member: member, Sent: s.at(seconds).Add(time.Millisecond), Returned: s.at(seconds).Add(2 * time.Millisecond),
		Height: height, Checkpoint: s.checkpoint(height), Challenge: "c", Team: "team", Board: new(wire.Board),
	}
	for i, t := range s.Ledger.Tallies {
		if t = asOf(t, height); t != nil {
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
	s.Ledger.Top = s.checkpoint(sceneLength)
	findings = s.Check()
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

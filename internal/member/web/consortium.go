package web

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// A member repeats its latest signature every second, so one that is silent for this long is not up.
	silence = 5 * time.Second
	// inStep is how many blocks a member can lack and still be taking part.
	inStep = 16
	// For this long after a member starts, others may still be waiting to call it again.
	reconnecting = 15 * time.Second
	notYetHeard  = "not yet heard"
)

// health says who is taking part. It has nothing about any hospital's records, results or running times.
type health struct {
	Members               []party
	Up, Quorum, Threshold int

	// The rest is left out by a member that is behind.
	Behind                 bool
	Hospitals              []party
	Present                int
	Awaited                bool // some hospital has yet to be heard
	Collecting, Decrypting int
	Held                   *ledger.Status // the oldest submission that is held, or nil
	Lies                   []lie
	Pager                  pager
}

type party struct{ Name, State, Fingerprint string }

type lie struct {
	*wire.Lie
	Role string
	Time time.Time
}

func (s *Site) consortium(v *visit) (*response, error) {
	roster, err := v.view.Roster()
	if err != nil {
		return nil, err
	}
	h := &health{Quorum: identity.Quorum(len(roster.Members)), Threshold: int(roster.Threshold), Behind: v.behind}
	for _, member := range roster.Members {
		state := s.stateOf(member, v.view.At().Height)
		if state == "up" {
			h.Up++
		}
		h.Members = append(h.Members, party{member.Card.Name, state, identity.Fingerprint(member.Card.Key)})
	}
	if !v.behind {
		if err := h.read(v, s, len(roster.Members)); err != nil {
			return nil, err
		}
	}
	answer, err := s.render(v, page{Template: "consortium", Title: "Consortium", Section: "consortium", Live: true, Data: h})
	if err == nil && v.behind {
		answer.status = http.StatusServiceUnavailable
	}
	return answer, err
}

// shortageIn says in a sentence that too few members are up for a score. It is empty if enough are, or this member cannot tell.
func (s *Site) shortageIn(v *ledger.View) string {
	roster, err := v.Roster()
	if err != nil || s.hasJustStarted() {
		return ""
	}
	isUp := func(member *wire.Member) bool { return s.stateOf(member, v.At().Height) == "up" }
	up, quorum := lists.Count(roster.Members, isUp), identity.Quorum(len(roster.Members))
	if up >= quorum {
		return ""
	}
	return fmt.Sprintf("As it sees them, only %d of the %d members are up, and scoring needs %d.", up, len(roster.Members), quorum)
}

// shortage is that of the latest state, if the member has one.
func (s *Site) shortage() (words string) {
	_ = s.member.Read(func(v *ledger.View) error {
		words = s.shortageIn(v)
		return nil
	})
	return words
}

func (s *Site) hasJustStarted() bool { return time.Since(s.started) < reconnecting }

// unheard is the state of a party that this member has not heard lately.
func (s *Site) unheard() string {
	if s.hasJustStarted() {
		return notYetHeard
	}
	return "silent"
}

func (s *Site) stateOf(member *wire.Member, height uint64) string {
	switch at, claimed := s.member.Heard(member.Id); {
	case member.Card.Name == s.name:
		return "up"
	case time.Since(at) > silence:
		return s.unheard()
	case claimed < height && height-claimed > inStep:
		return "behind"
	}
	return "up"
}

func (h *health) read(v *visit, s *Site, members int) error {
	agenda, err := v.view.Agenda()
	if err != nil {
		return err
	}
	h.Collecting, h.Decrypting = len(agenda.Collecting), len(agenda.Decrypting)
	h.Held, err = oldestHeld(v.view, agenda.Collecting[:min(h.Collecting, pageSize)])
	if err != nil {
		return err
	}
	directory, err := v.view.Directory()
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(slices.Values(directory.Hospitals)) {
		state, err := presenceOf(v.view, name, identity.Faulty(members))
		if err != nil {
			return err
		}
		if state == "present" && !s.member.HearsHospital(name, members) {
			state = s.unheard()
		}
		if state == "present" {
			h.Present++
		}
		h.Awaited = h.Awaited || state == notYetHeard
		h.Hospitals = append(h.Hospitals, party{Name: name, State: state})
	}
	return h.readLies(v, directory.Lies)
}

func oldestHeld(v *ledger.View, collecting []uint64) (*ledger.Status, error) {
	for _, number := range collecting {
		t, err := v.Tally(number)
		if err != nil {
			return nil, err
		}
		if t.Submission == nil {
			continue
		}
		if status, err := v.Status(t); err != nil || status.Held != "" {
			return status, err
		}
	}
	return nil, nil
}

// presenceOf says what the ledger makes of a hospital.
func presenceOf(v *ledger.View, name string, faulty int) (string, error) {
	hospital, err := v.Hospital(name)
	switch {
	case err != nil:
		return "", err
	case hospital.Revoked:
		return "revoked", nil
	case len(hospital.Duties) == 0:
		return "not enrolled", nil
	}
	for _, duty := range hospital.Duties {
		panel, err := v.Panel(duty.Panel)
		if err != nil {
			return "", err
		}
		challenge, err := v.Challenge(panel.Challenge)
		if err != nil {
			return "", err
		}
		if ledger.Absent(hospital, duty, challenge.Spec, faulty) {
			return "absent", nil
		}
	}
	return "present", nil
}

func (h *health) readLies(v *visit, recorded uint64) error {
	var numbers []uint64
	for n := recorded; n > 0; n-- {
		numbers = append(numbers, n)
	}
	numbers, h.Pager = paginate(v.Request, numbers)
	for _, n := range numbers {
		found, err := v.view.Lie(n)
		if err != nil {
			return err
		}
		role := strings.ToLower(strings.TrimPrefix(found.Liar.GetRole().String(), "ROLE_"))
		h.Lies = append(h.Lies, lie{found, role, time.UnixMilli(found.At.GetTimeMs())})
	}
	return nil
}

// What says what the liar did.
func (l lie) What() string { return ledger.DescribeLie(l.Lie) }

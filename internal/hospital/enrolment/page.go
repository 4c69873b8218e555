package enrolment

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Page says what a hospital agrees to when it enrols its sets in one challenge, for its privacy officer to sign.
//
// It follows from the ledger and the settings, and not from the records. So it can be signed before any are exported,
// and a patient who withdraws before the opening needs no new signature. What others can change later is stated at its worst.
type Page struct {
	Challenge string `json:"challenge"`
	// Fingerprint is of the challenge's terms as they stand, amendments included, and of every word of the sections.
	Fingerprint string    `json:"fingerprint"`
	Sections    []Section `json:"sections"`
}

// A Section is a heading and some paragraphs.
type Section struct {
	Heading string   `json:"heading"`
	Items   []string `json:"items"`
}

// An agreement is all that a page is written from.
type agreement struct {
	hospital *settings.Config
	sets     []settings.Listing // of the challenge; at least one
	terms    *wire.ChallengeSpec
	trust    *identity.Trust
	// threshold is how few members can use the challenge's key.
	threshold int
}

func (a agreement) page() *Page {
	sections := []Section{
		{"The challenge", a.challenge()},
		{"The records", a.fields()},
		{"Who learns what", a.readers()},
		{"For how long", a.duration()},
		{"What is not protected", a.risks()},
		{"Refusals that the settings overrule", a.overrides()},
	}
	text, _ := json.Marshal(sections) // which holds only strings
	return &Page{Challenge: a.terms.Name, Fingerprint: identity.Fingerprint(wire.Digest("hospital page", a.trust.ID, wire.Encode(a.terms), text)), Sections: sections}
}

// pageOf returns nil if the settings list no set of the challenge that is not retired.
func (r *registrar) pageOf(ctx context.Context, name string) (*Page, error) {
	if page := r.pages[name]; page != nil {
		return page, nil
	}
	sets := lists.Filter(r.listed, func(l settings.Listing) bool { return l.Challenge == name && !l.Retired })
	if len(sets) == 0 {
		return nil, nil
	}
	view, err := r.readUnjoined(ctx, name)
	if err != nil {
		return nil, err
	}
	challenge, err := view.Challenge(name)
	if err != nil {
		return nil, err
	}
	threshold, err := view.LeastThreshold(challenge.KeyEpoch)
	if err != nil {
		return nil, err
	}
	r.pages[name] = agreement{r.command, sets, challenge.Spec, r.site.Verifier.Trust(), threshold}.page()
	return r.pages[name], nil
}

// Pages returns the page of each challenge that cfg lists, and reads no record. Its error explains each that it could not write.
func Pages(ctx context.Context, cfg *settings.Config) (pages []*Page, problems error) {
	r, err := openRegistrar(cfg, nil)
	if err != nil {
		return nil, err
	}
	defer r.site.Close()
	if _, _, err := r.site.ReadSelf(ctx); err != nil {
		return nil, err
	}
	for _, joined := range cfg.Challenges {
		page, err := r.pageOf(ctx, joined.Name)
		if err != nil {
			problems = errors.Join(problems, fmt.Errorf("%s: %w", joined.Name, err))
		} else if page != nil {
			pages = append(pages, page)
		}
	}
	return pages, problems
}

// checkAccepted refuses records that the ledger does not have, and a policy that lets training show more of them, unless the operator has given the page's fingerprint.
// It never says which that is, since the point is that somebody has the page.
func (r *registrar) checkAccepted(ctx context.Context, st *standing) error {
	page, err := r.pageOf(ctx, st.Challenge)
	if err != nil || (page != nil && slices.Contains(r.accepted, page.Fingerprint)) {
		return err
	}
	what := "enrolling these records"
	if st.enrolment != nil && st.widensPolicy() {
		what = "a larger budget for training, or allow_exact_sums,"
	}
	var stale string
	if len(r.accepted) > 0 {
		stale = "no fingerprint that was given is that of today's page, which changes with the challenge's terms, the members, these settings and the program; "
	}
	return unaccepted{fmt.Errorf(`%s%s takes your acceptance: have the page that "tallyboard hospital check" writes signed, and give its fingerprint to "tallyboard hospital enrol --accept"`, stale, what)}
}

// unaccepted is the problem of a set with which nothing else is wrong.
type unaccepted struct{ error }

package web

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// problem is an error that a visitor can be told.
type problem struct {
	status          int
	Heading, Advice string
}

func (p *problem) Error() string { return p.Heading }

// Passing reports whether it is worth the visitor's while to wait.
func (p *problem) Passing() bool {
	return p.status == http.StatusServiceUnavailable || p.status == http.StatusTooManyRequests
}

var (
	errBehind = &problem{http.StatusServiceUnavailable, "This member cannot confirm that it is up to date",
		"It may be starting, or cut off from the others. Wait here, or use another member’s address if you have one."}
	errBusy = &problem{http.StatusTooManyRequests, "This member is busy",
		"It keeps most of its capacity for scoring. Try another member’s pages, or wait here."}
	errBroken = &problem{http.StatusInternalServerError, "This member could not make the page",
		"The reason is in its log. Try another member’s pages, and tell this one’s operator."}
)

// IsOfMembers reports whether the consortium's page can say more.
func (p *problem) IsOfMembers() bool { return p.Heading == errBehind.Heading }

func notFound(advice string, args ...any) error {
	return &problem{http.StatusNotFound, "Not found", fmt.Sprintf(advice, args...)}
}

// orNotFound puts words for a visitor in place of the ledger's, which are for the command line.
func orNotFound(err error, advice string, args ...any) error {
	if wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND {
		return notFound(advice, args...)
	}
	return err
}

func (s *Site) problemOf(r *http.Request, err error) *problem {
	if errors.Is(err, errBehind) {
		if reason := s.member.Problem(); reason != "" {
			return &problem{http.StatusServiceUnavailable, "The ledger needs its operators", "This member finds that " + reason + "."}
		}
		if shortage := s.shortage(); shortage != "" {
			return &problem{errBehind.status, errBehind.Heading, shortage + " Saved submissions are not lost, and are scored once enough are back."}
		}
	}
	if p, ok := errors.AsType[*problem](err); ok {
		return p
	}
	s.log.Error("making a web page", "path", r.URL.Path, "error", err)
	return errBroken
}

func (s *Site) problemPage(p *problem) *response {
	answer, err := s.render(nil, page{Template: "problem", Title: p.Heading, Live: p.Passing(), Data: p})
	if err != nil {
		panic(fmt.Sprintf("the page for %q cannot be drawn: %v", p.Heading, err))
	}
	answer.status = p.status
	if p.Passing() {
		answer.header.Set("Retry-After", "2")
	}
	return answer
}

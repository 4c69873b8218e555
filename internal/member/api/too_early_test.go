package api

import (
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F601: the members' clocks are past an opening and a close, and the ledger's time stays before both.
func TestNoRequestIsRefusedAsEarlyOnceItsTimeHasCome(t *testing.T) {
	t.Parallel()
	c := withOneScore()
	opening, closing, dueMs := c.Spec("opening"), c.Spec("closing"), c.At.TimeMs+time.Hour.Milliseconds()
	opening.OpensMs = dueMs
	closing.ClosesMs, closing.FinalPatienceMs, closing.FinalShortlist = dueMs, closing.StallMs, 1
	c.Pass(lt.ChallengeMotion(opening), lt.ChallengeMotion(closing))
	c.Accept(c.Invite("opening", "ada"), c.Invite("closing", "ada"), c.Open("closing"))
	c.ClockMs = dueMs

	for _, nowMs := range []int64{dueMs - 1, dueMs} {
		r := rigOn(t, c.Clone())
		r.Replica.Latest = func() time.Time { return time.UnixMilli(nowMs) }
		api, submission := publicAPI{r.server}, r.Request("ada", "opening", membertest.Model(1))
		shortlist := lt.Must(wire.Decode[wire.Signed](c.Shortlist("closing", "ada")))
		for name, send := range map[string]func() (any, error){
			"a submission": func() (any, error) { return api.Submit(t.Context(), submission) },
			"a shortlist":  func() (any, error) { return api.Post(t.Context(), shortlist) },
		} {
			_, err := during(r, send, func() { r.Block(); r.CatchUp() })
			if isEarly := wire.ReasonOf(err) == wire.Reason_REASON_NOT_OPEN; err == nil || isEarly != (nowMs < dueMs) {
				t.Errorf("%s, %d ms before its time: %v", name, dueMs-nowMs, err)
			}
		}
	}
}

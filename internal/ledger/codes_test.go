package ledger_test

import (
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func codeName(n any) string { return fmt.Sprint("code", n) }

// codeEntry has the scenarios' commands on invitation codes, which go by numbers.
func (s *scenario) codeEntry(c command) []byte {
	w, author := c.words, c.option("by", lt.Organiser)
	switch w[0] {
	case "issue": // CHALLENGE CODES DURATION, with trust= for another file
		var codes []string
		for _, n := range list(w[2]) {
			codes = append(codes, codeName(n))
		}
		entry := s.IssueCodes(w[1], s.At.TimeMs+millis(w[3]), codes...)
		entry.GetIssueCodes().TrustFile = []byte(c.option("trust", "file"))
		return s.Entry(author, entry)
	case "withdraw-code": // CHALLENGE CODE
		return s.Entry(author, s.WithdrawCode(w[1], codeName(w[2])))
	case "withdraw-codes": // CHALLENGE BELOW
		return s.Entry(author, lt.WithdrawCodesBelow(w[1], uint32(number(w[2]))))
	case "steal": // CODE TEAM THIEF: the thief's redemption under the signature that the code gave the team's
		signed := func(team string) *wire.Signed {
			return s.Key(codeName(w[1])).Sign(s.Trust.ID, &wire.Entry{Step: &wire.Entry_Redeem{Redeem: s.Redemption(codeName(w[1]), team, team)}})
		}
		stolen := signed(w[3])
		stolen.Signature = signed(w[2]).Signature
		return wire.Encode(stolen)
	case "enlist": // CODE TEAM: the code's holder uses a team's public card
		code := s.Key(codeName(w[1]))
		return s.Redeem(codeName(w[1]), code.Sign(s.Trust.ID, &wire.Redemption{Code: code.Public(), Team: s.Key(w[2]).TeamCard(w[2])}))
	default: // redeem CODE TEAM, with key= for the team's, and for= if it asked for another code
		return s.Redeem(codeName(w[1]), s.Redemption(codeName(c.option("for", w[1])), w[2], c.option("key", w[2])))
	}
}

func TestAChosenNameTakesNoApproval(t *testing.T) {
	c := lt.New(1)
	c.LaunchTraining(c.Spec("stroke"), 5, &wire.Policy{Teams: []string{"owls"}, ExactSums: true})
	c.Pass(lt.ChallengeMotion(c.Spec("sepsis")))
	for h := range uint32(5) {
		c.Accept(c.Enrol(lt.HospitalName(h), "sepsis", 10, 0))
	}
	c.Accept(c.Open("sepsis"))
	c.Accept(c.Entry(lt.Organiser, c.IssueCodes("sepsis", c.At.TimeMs+60_000, "code")))
	c.Accept(c.Redeem("code", c.Redemption("code", "owls", "owls")), c.Invite("stroke", "owls"))

	handle := "owls@" + identity.Fingerprint(c.Key("owls").Public())
	for i, listed := range []string{"owls", "owls@" + identity.Fingerprint(c.Key("other").Public()), handle} {
		policy := &wire.Policy{RequiresApproval: true, Teams: []string{listed}}
		c.Accept(c.Entry("h0", &wire.Entry{Step: &wire.Entry_Consent{Consent: &wire.Consent{Panel: "sepsis/test", Revision: uint32(i + 1), Policy: policy}}}))
		for h := range uint32(5) {
			c.Accept(c.Consent(lt.HospitalName(h), "stroke", &wire.Policy{Teams: []string{listed}, ExactSums: true}))
		}
		_, submitting := c.View().CheckSubmission(c.Submission("owls", "sepsis", "model", ledger.Day(c.At.TimeMs)))
		training := c.Block(c.Train("owls", lt.JobSpec("stroke", 1, 0))).Verdicts[0]
		if approved := listed == handle; (submitting == nil) != approved || (training == nil) != approved {
			t.Errorf("with %s listed, a submission gets %v, and a job %v", listed, submitting, training)
		}
	}
}

func TestAChallengeIssuesOnlySoMuch(t *testing.T) {
	if testing.Short() {
		t.Skip("it issues 40,000 codes")
	}
	c := lt.New(1)
	c.Pass(lt.ChallengeMotion(c.Spec("sepsis")))
	issue := func(count, file int) error {
		entry := c.IssueCodes("sepsis", c.At.TimeMs+60_000)
		issue := entry.GetIssueCodes()
		issue.TrustFile = fmt.Append(nil, file)
		for i := range count {
			issue.Keys = append(issue.Keys, wire.Hash(fmt.Append(nil, c.At.Height, i)))
		}
		return c.Block(c.Entry(lt.Organiser, entry)).Verdicts[0]
	}
	for i := range 39 {
		lt.Must(0, issue(ledger.MaxIssued, i%16))
	}
	if err := issue(1, 16); wire.ReasonOf(err) != wire.Reason_REASON_QUOTA {
		t.Errorf("a 17th trust file: %v", err)
	}
	lt.Must(0, issue(ledger.MaxIssued, 0))
	if err := issue(1, 0); wire.ReasonOf(err) != wire.Reason_REASON_QUOTA {
		t.Errorf("code 40,001: %v", err)
	}
}

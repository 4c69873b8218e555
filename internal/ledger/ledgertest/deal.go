package ledgertest

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/dkg"
	"github.com/tallyboard/tallyboard/internal/group"
	"github.com/tallyboard/tallyboard/internal/shamir"
	"github.com/tallyboard/tallyboard/internal/transcript"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// BadDeal returns a deal whose proof is good and whose shares are all bad, which only their
// owners can see. It follows docs/protocol.md, since package dkg will not make such a thing.
func (c *Consortium) BadDeal(member uint32) []byte {
	number := Must(c.View().Agenda()).Ceremony
	config := Must(c.View().Ceremony(number)).Config()
	id := transcript.New("dkg-ceremony")
	id.Append("config", Must(Must(dkg.New(config)).MarshalBinary()))

	times := new(group.Point).ScalarBaseMult
	a0, e, ka, ke := group.RandomScalar(), group.RandomScalar(), group.RandomScalar(), group.RandomScalar()
	body := shamir.NewPolynomial(a0, config.Threshold).Commit().AppendTo(nil)
	body = times(e).AppendTo(body)
	for range config.Members {
		body = append(body, group.RandomScalar().Bytes()...)
	}
	t := transcript.New("dkg-deal")
	t.Append("ceremony", id.Bytes("id", 32))
	t.AppendUint64("dealer", uint64(member))
	t.Append("body", body)
	t.AppendPoint("Ra", times(ka))
	t.AppendPoint("Re", times(ke))
	challenge := t.Challenge("c")
	deal := slices.Concat(body, challenge.Bytes(), ka.MultiplyAdd(challenge, a0, ka).Bytes(), ke.MultiplyAdd(challenge, e, ke).Bytes())
	return c.Entry(MemberName(member), &wire.Entry{Step: &wire.Entry_Dealing{Dealing: &wire.Dealing{Ceremony: number, Message: &wire.Dealing_Deal{Deal: deal}}}})
}

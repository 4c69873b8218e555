package ledger_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A ceremony ends 10 s after a quorum has reviewed it. A liar can deal bad shares to those who are away just then,
// and with t = n − f every honest member's share is needed once the liars go quiet: to decrypt, and to reshare.

// The member's guide has the key generated as soon as a quorum of founders is up.
func TestOneLiarCannotHoldTheKeyOfFoundersWhoStartLate(t *testing.T) {
	if bugtest.StillOpen(t, "L4") {
		return
	}
	const liar = 8
	c, late := lt.Found(12, 9), []uint32{9, 10, 11}
	early := everyoneExcept(c, late...)
	c.Accept(append(lt.Each(early[:liar], c.Dealing), c.BadDeal(liar, late...))...)
	playCeremonies(c, early, 30)
	if lt.Must(c.View().Roster()).KeyEpoch == 0 {
		playCeremonies(c, c.Everyone(), 60) // the key waited for the late ones, as it should
	}
	wantHonestMembersToHoldTheKey(t, c, liar)
}

// The liars choose the moment: one of them complains late of a share that it spoilt itself, which starts a resharing.
func TestThreeLiarsAndOneRestartCannotTakeAKeyThatIsInUse(t *testing.T) {
	if bugtest.StillOpen(t, "L4") {
		return
	}
	const restarting, dealer, complainer = 0, 10, 11
	c := lt.Found(12, 9)
	c.Accept(append(lt.Each(everyoneExcept(c, dealer), c.Dealing), c.BadDeal(dealer, complainer))...)
	playCeremonies(c, everyoneExcept(c, complainer), 30)
	if lt.Must(c.View().Roster()).KeyEpoch == 0 {
		playCeremonies(c, c.Everyone(), 60)
	}
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	c.Score("ada", "sepsis", "first")
	c.Collect(c.Save("ada", "sepsis", "second"))

	// One honest member is down for half a minute, as for an upgrade.
	if complaint := c.Dealing(complainer); complaint != nil {
		c.Block(complaint)
	}
	if lt.Must(c.View().Agenda()).Ceremony != 0 {
		c.Block(spoiltResharing(c, dealer, restarting))
	}
	playCeremonies(c, everyoneExcept(c, restarting), 30)
	wantHonestMembersToHoldTheKey(t, c, 9, dealer, complainer)
}

// wantHonestMembersToHoldTheKey runs two minutes in which the liars are silent, and all the others are up.
func wantHonestMembersToHoldTheKey(t *testing.T, c *lt.Consortium, liars ...uint32) {
	t.Helper()
	honest := everyoneExcept(c, liars...)
	playCeremonies(c, honest, 120)
	ceremony, holders := lt.Must(c.View().KeyCeremony(1)), 0
	for _, member := range honest {
		if _, err := ceremony.Share(c.Member(member).DealKey()); err == nil {
			holders++
		}
	}
	if needed := ceremony.Key().Threshold(); holders < needed {
		t.Errorf("%d honest members are up, and %d hold a share, where it takes %d to decrypt a score or to change the members", len(honest), holders, needed)
	}
}

func everyoneExcept(c *lt.Consortium, some ...uint32) []uint32 {
	return slices.DeleteFunc(c.Everyone(), func(member uint32) bool { return slices.Contains(some, member) })
}

// playCeremonies has some members send whatever is due, for so many seconds.
func playCeremonies(c *lt.Consortium, members []uint32, seconds int) {
	var entries [][]byte
	for block := range 2 * seconds {
		// Nothing new is due unless an entry has come, or a deadline has passed.
		if len(entries) > 0 || block%8 == 0 {
			entries = slices.DeleteFunc(lt.Each(members, c.Dealing), func(entry []byte) bool { return entry == nil })
		}
		c.BlockAt(c.At.TimeMs+500, members[block%len(members)], entries...)
	}
}

// spoiltResharing is [lt.BadDealing] for a resharing, in which a dealer must deal its own share.
func spoiltResharing(c *lt.Consortium, dealer, victim uint32) []byte {
	v := c.View()
	number := lt.Must(v.Agenda()).Ceremony
	config := lt.Must(v.Ceremony(number)).Config()
	secret := lt.Must(lt.Must(v.Ceremony(ledger.Sharing(config.Previous))).Share(c.Member(dealer).DealKey())).Secret()
	terms := transcript.New("dkg-ceremony")
	terms.Append("config", lt.Must(lt.Must(dkg.New(config)).MarshalBinary()))
	id := terms.Bytes("id", 32)
	begin := func(protocol string) *transcript.Transcript {
		t := transcript.New(protocol)
		t.Append("ceremony", id)
		t.AppendUint64("dealer", uint64(dealer))
		return t
	}

	times := func(s *group.Scalar) *group.Point { return new(group.Point).ScalarBaseMult(s) }
	e, ka, ke := group.RandomScalar(), group.RandomScalar(), group.RandomScalar()
	f := shamir.NewPolynomial(secret, config.Threshold)
	body := times(e).AppendTo(f.Commit().AppendTo(nil))
	for _, m := range config.Members {
		padded := group.RandomScalar()
		if m.ID != victim {
			var dealKey group.Point
			lt.Must(0, dealKey.Decode(m.DealKey[:]))
			pad := begin("dkg-pad")
			pad.AppendUint64("member", uint64(m.ID))
			pad.AppendPoint("E", times(e))
			pad.AppendPoint("K", dealKey.ScalarMult(e, &dealKey))
			padded.Add(pad.Challenge("pad"), f.Share(m.ID))
		}
		body = append(body, padded.Bytes()...)
	}
	proof := begin("dkg-deal")
	proof.Append("body", body)
	proof.AppendPoint("Ra", times(ka))
	proof.AppendPoint("Re", times(ke))
	challenge := proof.Challenge("c")
	deal := slices.Concat(body, challenge.Bytes(), ka.MultiplyAdd(challenge, secret, ka).Bytes(), ke.MultiplyAdd(challenge, e, ke).Bytes())
	return c.Entry(lt.MemberName(dealer), &wire.Entry{Step: &wire.Entry_Dealing{Dealing: &wire.Dealing{Ceremony: number, Message: &wire.Dealing_Deal{Deal: deal}}}})
}

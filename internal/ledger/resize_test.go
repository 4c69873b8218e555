package ledger_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

func openAmong(members int) func() *lt.Consortium {
	return sync.OnceValue(func() *lt.Consortium {
		c := lt.New(members)
		c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 10), "ada")
		return c
	})
}

var openAmongFour, openAmongSeven = openAmong(4), openAmong(7)

// readyFor plays a change until only the signatures are missing, and returns what gives those.
func readyFor(c *lt.Consortium, change *wire.Change) (handOver func()) {
	c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
	c.Reshare()
	return func() { c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.HandOver(m, change) })...) }
}

func madeUpReports(number uint64, seats uint32) *wire.Vouch {
	vouch := new(wire.Vouch)
	for seat := range seats {
		vouch.Reports = append(vouch.Reports, lt.MadeUp(number, seat, ""))
	}
	return vouch
}

func TestBadChangesOfSizeAreRefused(t *testing.T) {
	c := openAmongSeven().Clone()
	c.Change(c.Removal(6))
	for name, bad := range map[string]struct {
		change *wire.Change
		edit   func(*wire.Change)
		want   wire.Reason
	}{
		"the old threshold":       {c.Addition(3), func(ch *wire.Change) { ch.Threshold = 5 }, wire.Reason_REASON_NOT_ALLOWED},
		"too high a threshold":    {c.Removal(0, 1), func(ch *wire.Change) { ch.Threshold = 4 }, wire.Reason_REASON_MALFORMED},
		"three left":              {c.Removal(0, 1, 2), nil, wire.Reason_REASON_NOT_ALLOWED},
		"a name twice":            {c.Removal(0, 0), nil, wire.Reason_REASON_MALFORMED},
		"names out of order":      {c.Addition(2), func(ch *wire.Change) { slices.Reverse(ch.Add) }, wire.Reason_REASON_MALFORMED},
		"too many at once":        {c.Addition(identity.MaxAdded + 1), nil, wire.Reason_REASON_NOT_ALLOWED},
		"adding and removing":     {c.Addition(1), func(ch *wire.Change) { ch.Remove = []string{"m0"} }, wire.Reason_REASON_MALFORMED},
		"replacing and removing":  {c.Replacement(0, 7), func(ch *wire.Change) { ch.Remove = []string{"m1"} }, wire.Reason_REASON_MALFORMED},
		"one that has left":       {c.Removal(0), func(ch *wire.Change) { ch.Remove[0] = "m6" }, wire.Reason_REASON_NOT_FOUND},
		"the key of one that has": {c.Addition(1), func(ch *wire.Change) { ch.Add[0] = c.Member(6).MemberCard("new", "a:1", "a:2") }, wire.Reason_REASON_CONFLICT},
		"one key for two":         {c.Addition(2), func(ch *wire.Change) { ch.Add[1] = c.Member(7).MemberCard("new", "a:1", "a:2") }, wire.Reason_REASON_CONFLICT},
		"a hospital's key":        {c.Addition(2), func(ch *wire.Change) { ch.Add[1] = c.Key("h0").MemberCard("new", "a:1", "a:2") }, wire.Reason_REASON_CONFLICT},
		"an empty card":           {c.Addition(1), func(ch *wire.Change) { ch.Add[0] = new(wire.Card) }, wire.Reason_REASON_MALFORMED},
	} {
		if bad.edit != nil {
			bad.edit(bad.change)
		}
		if err := ledger.Try(c.Store, c.At, c.Approve(0, lt.ChangeMotion(bad.change))); wire.ReasonOf(err) != bad.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAChangeOfSizeWaitsForEveryNewcomerOrAQuorumOfThoseWhoStay(t *testing.T) {
	for _, c := range []struct {
		*lt.Consortium
		change         func(*lt.Consortium) *wire.Change
		awaited, other []uint32
	}{
		{openAmongFour().Clone(), func(c *lt.Consortium) *wire.Change { return c.Addition(3) }, []uint32{6, 4, 5}, []uint32{0, 7}},
		{openAmongSeven().Clone(), func(c *lt.Consortium) *wire.Change { return c.Removal(0, 2, 4) }, []uint32{6, 1, 5}, []uint32{0, 2}},
	} {
		change := c.change(c.Consortium)
		c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
		c.Accept(lt.Each(c.Quorum(), c.Dealing)...)
		word := &wire.Entry{Step: &wire.Entry_Dealing{Dealing: &wire.Dealing{Ceremony: 2, Message: &wire.Dealing_Ready{Ready: true}}}}
		for i, member := range c.awaited {
			for _, other := range slices.Concat(c.other, c.awaited[:i]) {
				if ledger.Try(c.Store, c.At, c.Entry(lt.MemberName(other), word)) == nil {
					t.Errorf("the word of member %d counts", other)
				}
			}
			if ledger.Try(c.Store, c.At, c.HandOver(1, change)) == nil {
				t.Errorf("the handover does not wait for member %d", member)
			}
			c.Accept(c.Entry(lt.MemberName(member), word))
		}
		c.Block() // which asks them all again
		c.Reshare()
		c.Accept(c.HandOver(1, change))
	}
}

func TestWhatAllWhoStayHaveVouchedForCountsAtTheHandover(t *testing.T) {
	c := openAmongSeven().Clone()
	number, stay, handOver := c.Save("ada", "sepsis", "first"), []uint32{0, 1, 2, 3}, readyFor(c, c.Removal(4, 5, 6))
	short := c.Save("ada", "sepsis", "second")
	c.Accept(c.Vouches(stay, madeUpReports(number, 10))...)
	c.Accept(c.Vouches([]uint32{0, 1, 5, 6}, madeUpReports(short, 10))...)
	handOver()
	if c.Tally(number).Seal == nil {
		t.Error("nobody is left to vouch for the reports, and they do not count")
	}
	if c.Tally(short).Seal != nil {
		t.Error("the vouches of those who left have counted")
	}
}

func TestAnOldQuorumIsNotEnoughAfterAnAddition(t *testing.T) {
	c := openAmongFour().Clone()
	number, handOver := c.Save("ada", "sepsis", "model"), readyFor(c, c.Addition(3))
	c.Accept(c.Vouches([]uint32{0, 1}, madeUpReports(number, 10))...)
	handOver()
	c.Accept(c.Vouches([]uint32{2, 3}, madeUpReports(number, 10))...)
	if c.Tally(number).Seal != nil {
		t.Fatal("four of seven have sealed a tally")
	}
	c.Accept(c.Vouches([]uint32{6}, madeUpReports(number, 10))...)
	if c.Tally(number).Seal == nil {
		t.Error("five of seven have not")
	}
}

func TestAReportIsWithoutACoinByTheQuorumThatCountedIt(t *testing.T) {
	for _, c := range []struct {
		*lt.Consortium
		change     func(*lt.Consortium) *wire.Change
		said, want int
	}{
		{openAmongFour().Clone(), func(c *lt.Consortium) *wire.Change { return c.Addition(3) }, 2, 9},       // the honest ones
		{openAmongSeven().Clone(), func(c *lt.Consortium) *wire.Change { return c.Removal(0, 1, 2) }, 2, 0}, // the liars
	} {
		number := c.Save("ada", "sepsis", "model")
		for i, member := range c.Quorum() {
			vouch := madeUpReports(number, 9)
			for _, ref := range vouch.Reports {
				ref.WithoutCoin = i < c.said
			}
			c.Accept(c.Vouch(member, vouch))
		}
		readyFor(c.Consortium, c.change(c.Consortium))()
		c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Reports: []*wire.ReportRef{lt.MadeUp(number, 9, "")}})...)
		if got := c.Tally(number).Seal.WithoutCoin; int(got) != c.want {
			t.Errorf("%d reports are without a coin, want %d", got, c.want)
		}
	}
}

func TestATimerThatHasExpiredByTheNewRostersCountSeals(t *testing.T) {
	c := openAmongSeven().Clone()
	handOver := readyFor(c, c.Removal(4, 5, 6))
	number := c.Save("ada", "sepsis", "model")
	c.Accept(c.Vouches(c.Quorum(), madeUpReports(number, 9))...)
	for i := range 2 * c.Spec("sepsis").SilenceMs / 500 {
		c.BlockAt(c.At.TimeMs+500, i%2)
	}
	for c.NextProposer() > 1 {
		c.BlockAt(c.At.TimeMs+500, 0)
	}
	if c.Tally(number).Seal != nil {
		t.Fatal("two proposers of seven have found a hospital absent")
	}
	handOver()
	runFor(c, 50_000) // for its return
	if c.Tally(number).Seal == nil {
		t.Error("the hospital is absent among four, and its timer has stopped, but the tally waits")
	}
}

func TestALieIsOnRecordOnceWhateverBecomesOfF(t *testing.T) {
	accuse := func(c *lt.Consortium, number uint64, members ...uint32) (lies uint64) {
		c.Block(c.Vouches(members, &wire.Vouch{FalseReports: []*wire.ReportRef{lt.MadeUp(number, 0, "false")}})...)
		return lt.Must(c.View().Directory()).Lies
	}
	c := openAmongFour().Clone()
	number := c.Save("ada", "sepsis", "model")
	accuse(c, number, 0, 1)
	c.Change(c.Addition(3))
	if lies := accuse(c, number, 2, 3, 4); lies != 1 {
		t.Errorf("after an addition, %d lies are on record", lies)
	}

	c = openAmongSeven().Clone()
	number = c.Save("ada", "sepsis", "model")
	accuse(c, number, 5, 6)
	c.Change(c.Removal(4, 5, 6))
	if first, second := accuse(c, number, 0), accuse(c, number, 1); first != 0 || second != 1 {
		t.Errorf("after a removal, one accuser makes %d lies, and two make %d", first, second)
	}
}

func TestAMotionThatHasEnoughApprovalsAfterARemovalCanPass(t *testing.T) {
	c := openAmongSeven().Clone()
	motion := c.HospitalMotion("newcomer")
	c.Accept(lt.Each([]uint32{0, 1}, func(m uint32) []byte { return c.Approve(m, motion) })...)
	c.Change(c.Removal(4, 5, 6))
	c.Accept(c.Approve(0, motion))
	if ballot := lt.Must(c.View().Ballot(ledger.MotionID(motion))); !ballot.Passed || len(ballot.Approvals) != 2 {
		t.Errorf("the ballot is %v", ballot)
	}
}

func TestTheLeastThresholdOfAKeyCountsEverySharingThatWasDealt(t *testing.T) {
	least := func(c *lt.Consortium, epoch uint32) int { return lt.Must(c.View().LeastThreshold(epoch)) }
	c := openAmongFour().Clone()
	c.Change(c.Addition(3))
	if least(c, 1) != 3 || least(c, 2) != 5 || lt.Must(c.View().Key(1)).Threshold() != 5 {
		t.Errorf("the founders' key takes %d, and the next %d", least(c, 1), least(c, 2))
	}

	c = openAmongSeven().Clone()
	c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(c.Removal(0, 1, 2))) })...)
	c.Accept(lt.Each(c.Quorum(), c.Dealing)...)
	c.Change(&wire.Change{Threshold: 5})
	if least(c, 1) != 3 || least(c, 2) != 5 {
		t.Errorf("after a removal that was overruled, the keys take %d and %d", least(c, 1), least(c, 2))
	}
}

func TestReceiptsAndTheAuditOutlastChangesOfSize(t *testing.T) {
	c := openAmongFour().Clone()
	c.Pass(lt.SetAsideMotion(c.Tally(c.Save("ada", "sepsis", "hostile")).Id, wire.Grounds_GROUNDS_HOSTILE))
	var receipts [][]byte
	check := func() {
		number := c.Score("ada", "sepsis", string(rune('a'+len(receipts))))
		receipts = append(receipts, wire.Encode(c.Receipt(number)), wire.Encode(c.Receipt(2)))
		for i, data := range receipts {
			if _, err := receipt.NewVerifier(c.Trust).Verify(data); err != nil {
				t.Errorf("among %d, receipt %d: %v", len(c.Everyone()), i, err)
			}
		}
		wantCleanAudit(t, c)
	}
	check()
	c.Change(c.Replacement(1, 4))
	c.Change(c.Addition(3))
	check()
	c.Change(c.Removal(0, 2, 3))
	c.Change(c.Replacement(5, 8))
	check()

	roster, heights := c.Roster(), slices.Compact(slices.Clone(c.Roster().JoinedHeights))
	for height, want := range map[uint64][]uint32{heights[1] - 1: {0, 1, 2, 3}, heights[1]: {0, 2, 3, 4}, heights[2]: {0, 2, 3, 4, 5, 6, 7}, heights[3] - 1: {4, 5, 6, 7}, heights[3]: {4, 6, 7, 8}} {
		if got := identity.InOffice(roster, height); !slices.EqualFunc(got, want, func(m *wire.Member, id uint32) bool { return m.Id == id }) {
			t.Errorf("at height %d, %d are in office, and they are not %v", height, len(got), want)
		}
	}
}

func wantCleanAudit(t *testing.T, c *lt.Consortium) {
	t.Helper()
	store, record, outcome := new(merkletree.Memory), audit.NewRecord(), lt.Must(ledger.Genesis(c.Trust))
	for _, block := range c.Blocks {
		store.Apply(outcome.Writes)
		lt.Must(0, record.Observe(outcome.Checkpoint, outcome.Writes))
		outcome = lt.Must(ledger.Apply(store, outcome.Checkpoint, block))
	}
	for _, check := range record.Check() {
		if len(check.Findings) > 0 {
			t.Errorf("among %d, %s: %q", len(c.Everyone()), check.Name, check.Findings)
		}
	}
}

// O10
func TestAChangeTakesEffectOnNoOldWordOfReadiness(t *testing.T) {
	for name, test := range map[string]struct {
		c      *lt.Consortium
		change func(*lt.Consortium) *wire.Change
		asked  []uint32
	}{
		"a removal":   {openAmongSeven().Clone(), func(c *lt.Consortium) *wire.Change { return c.Removal(4, 5, 6) }, []uint32{0, 1, 2}},
		"an addition": {openAmongFour().Clone(), func(c *lt.Consortium) *wire.Change { return c.Addition(3) }, []uint32{4, 5, 6}},
	} {
		c, change := test.c, test.change(test.c)
		c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
		c.Accept(lt.Each(c.Quorum(), c.Dealing)...)
		var said [][]byte
		// The first block after an idle minute bears the time before that, and a liar repeats every earlier word.
		isReadyWith := func(running ...uint32) bool {
			for _, idleMs := range []int64{60_000, 100, 100} {
				said = append(said, lt.Each(running, c.Dealing)...)
				c.Block(said...)
				c.BlockAt(c.At.TimeMs+idleMs, c.NextProposer())
			}
			return lt.Must(c.View().Reconfiguration()).Ready
		}
		if isReadyWith(test.asked[:2]...) || isReadyWith(test.asked[1:]...) || isReadyWith(test.asked[:2]...) {
			t.Errorf("%s is ready, though only two of the three have ever run together", name)
		}
		if !isReadyWith(test.asked...) {
			t.Errorf("%s is not ready, though all three are running", name)
		}
	}
}

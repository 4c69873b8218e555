package ledger_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func provingSpec(c *ledgertest.Consortium, name string, setting wire.Inference) *wire.ChallengeSpec {
	spec := c.Spec(name)
	spec.Inference = setting
	if setting != wire.Inference_INFERENCE_OFF {
		spec.Scales, spec.MaxProofCost = []*wire.Scale{{High: 100}}, 2_000_000
	}
	return spec
}

// offer has some members vouch for ada's model with a proof due, and returns its tally if that saved it.
func offer(c *ledgertest.Consortium, members []uint32, challenge, model string, proof *wire.ProofDue) *wire.Tally {
	signed := c.Submission("ada", challenge, model, ledger.Day(c.At.TimeMs))
	c.Block(c.Vouches(members, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: signed, Proof: proof}}, ClockMs: c.At.TimeMs})...)
	t, _ := c.View().Submission(ledger.SubmissionID(c.Trust.ID, signed.Author, ledgertest.Must(wire.Decode[wire.Submission](signed.Payload))))
	return t
}

func TestTheProofThatIsDueIsWhatAQuorumSaid(t *testing.T) {
	c := ledgertest.New(4)
	for name, setting := range map[string]wire.Inference{"off": wire.Inference_INFERENCE_OFF, "provable": wire.Inference_INFERENCE_PROVABLE, "required": wire.Inference_INFERENCE_REQUIRED} {
		c.Launch(provingSpec(c, name, setting), []uint64{10, 10, 10, 10, 10}, "ada")
	}
	due := &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 5000, MostRecords: 1 << 20}
	for name, refused := range map[string]struct {
		challenge string
		proof     *wire.ProofDue
	}{
		"a proof where inference is off": {"off", due},
		"none where it is required":      {"required", nil},
		"a proof of no model":            {"provable", &wire.ProofDue{Cost: 1, MostRecords: 1}},
		"a proof that costs too much":    {"provable", &wire.ProofDue{IntegerModel: due.IntegerModel, Cost: 2_000_001, MostRecords: 1}},
	} {
		if offer(c, c.Everyone(), refused.challenge, name, refused.proof) != nil {
			t.Errorf("%s was saved", name)
		}
	}
	if used := ledgertest.Must(c.View().Team(c.Key("ada").Public())).Used; used != 0 {
		t.Errorf("refusals took %d of the quota", used)
	}

	// A liar speaks first, and says that no proof is due, or that one of another model is.
	for model, lie := range map[string]*wire.ProofDue{"none": nil, "another": {IntegerModel: wire.Hash([]byte("other")), Cost: 5000, MostRecords: 1 << 20}} {
		offer(c, []uint32{0}, "provable", model, lie)
		if offer(c, []uint32{1, 2}, "provable", model, due) != nil {
			t.Error("vouches that disagree made a quorum")
		}
		if saved := offer(c, []uint32{3}, "provable", model, due); !proto.Equal(saved.GetProof(), due) {
			t.Errorf("the tally is %v", saved)
		}
	}
}

func TestNoSeatCountsWithoutItsFeatureCommitments(t *testing.T) {
	c := ledgertest.New(4)
	c.Pass(ledgertest.ChallengeMotion(provingSpec(c, "sepsis", wire.Inference_INFERENCE_PROVABLE)), ledgertest.ChallengeMotion(c.Spec("plain")),
		c.HospitalMotion("h0"), c.HospitalMotion("h1"))
	post := func(enrol *wire.Enrol) error {
		return c.Block(c.Entry("h0", &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}})).Verdicts[0]
	}
	for name, spoil := range map[string]func(*wire.Enrol){
		"none":                  func(e *wire.Enrol) { e.FeatureCommitments = nil },
		"one too few":           func(e *wire.Enrol) { e.FeatureCommitments = e.FeatureCommitments[32:] },
		"one that is no point":  func(e *wire.Enrol) { copy(e.FeatureCommitments, vectors.NoPoint) },
		"those of fewer":        func(e *wire.Enrol) { e.Records = 100_000 },
		"some where none go":    func(e *wire.Enrol) { e.Panel = ledger.TestPanel("plain") },
		"some for training too": func(e *wire.Enrol) { e.Panel = ledger.TrainingPanel("sepsis") },
	} {
		enrol := c.Enrolment("h0", "sepsis", 10, 0)
		spoil(enrol)
		if verdict := describe(post(enrol)); !strings.Contains(verdict, "feature commitments") {
			t.Errorf("%s: %s", name, verdict)
		}
	}
	first := c.Enrolment("h0", "sepsis", 10, 0)
	if err := post(first); err != nil {
		t.Fatal(err)
	}

	// They outlast a new key. Once the challenge is open, no others will do.
	c.Change(c.Replacement(0, 4))
	c.Accept(c.Open("sepsis"))
	again := c.Enrolment("h0", "sepsis", 10, 1)
	swapped := proto.CloneOf(again)
	swapped.FeatureCommitments = c.Enrolment("h1", "sepsis", 10, 0).FeatureCommitments
	if err := post(swapped); wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT {
		t.Errorf("others after the opening: %v", err)
	}
	if err := post(again); err != nil {
		t.Errorf("the same under a new key: %v", err)
	}
	if kept := ledgertest.Must(c.View().FeatureCommitments(first.Panel, "h0")); !bytes.Equal(kept, first.FeatureCommitments) {
		t.Error("the ledger keeps other feature commitments than were enrolled")
	}
}

func TestALongProofIsNoStall(t *testing.T) {
	c := ledgertest.New(4)
	c.Launch(provingSpec(c, "sepsis", wire.Inference_INFERENCE_PROVABLE), []uint64{10, 10, 10, 10, 10_000}, "ada")
	// Returns for how many seconds the largest hospital may say that it is working, and then has it report.
	patience := func(number uint64) (seconds float64) {
		for ; ; seconds += 0.5 {
			hospital := ledgertest.Must(c.View().Hospital("h4"))
			if ledger.Stalled(hospital.Duties[0], c.Spec(""), c.Faulty()) {
				c.Block(c.Vouches(c.Quorum(), &wire.Vouch{Reports: []*wire.ReportRef{ledgertest.MadeUp(number, 4, "")}})...)
				return seconds
			}
			c.BlockAt(c.At.TimeMs+500, c.NextProposer(), c.Working("h4"))
		}
	}
	proved := offer(c, c.Quorum(), "sepsis", "network", &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 2_000_000, MostRecords: 1 << 20})
	if seconds := patience(proved.Number); seconds < 100 || seconds > 102 {
		t.Errorf("a proof of 20 s stalls after %v s, and should after 60 + 2·20", seconds)
	}
	if seconds := patience(offer(c, c.Quorum(), "sepsis", "forest", nil).Number); seconds > 62 {
		t.Errorf("the next model has no proof, and stalls only after %v s", seconds)
	}
}

// A tally that is held, like a finalist that was postponed, can be owed for good.
func TestAProofThatIsNoLongerAwaitedExcusesNoOtherWait(t *testing.T) {
	c := ledgertest.New(4)
	c.Launch(provingSpec(c, "sepsis", wire.Inference_INFERENCE_PROVABLE), []uint64{10, 10, 10, 10, 10_000}, "ada")
	c.Launch(c.Spec("stroke"), []uint64{10, 10, 10, 10, 10}, "ada")
	patience := func(challenge string) (seconds float64) {
		for ; !ledger.Stalled(ledger.DutyOn(ledgertest.Must(c.View().Hospital("h4")), ledger.TestPanel(challenge)), c.Spec(""), c.Faulty()); seconds += 0.5 {
			c.BlockAt(c.At.TimeMs+500, c.NextProposer(), c.Working("h4"))
		}
		return seconds
	}
	offer(c, c.Quorum(), "sepsis", "network", &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 2_000_000, MostRecords: 1 << 20})
	patience("sepsis")
	offer(c, c.Quorum(), "stroke", "forest", nil)
	if seconds := patience("stroke"); seconds > 62 {
		t.Errorf("on another challenge it stalls only after %v s", seconds)
	}
}

// Barring a hospital seals the tally at once, so the vouches of members who left its proof unchecked can arrive late.
func TestAnExcusedMembersVouchBringsNoLiarBack(t *testing.T) {
	c := ledgertest.New(12)
	c.Launch(provingSpec(c, "sepsis", wire.Inference_INFERENCE_PROVABLE), slices.Repeat([]uint64{10}, 12), "ada")
	saved := offer(c, c.Quorum(), "sepsis", "network", &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 5000, MostRecords: 1 << 20})
	var excused, others []uint32
	for _, member := range c.Everyone() {
		if ledger.Excused(c.Roster(), member, saved) {
			excused = append(excused, member)
		} else {
			others = append(others, member)
		}
	}
	honest, lie := new(wire.Vouch), []*wire.ReportRef{ledgertest.MadeUp(saved.Number, 11, "false")}
	for seat := range uint32(11) {
		honest.Reports = append(honest.Reports, ledgertest.MadeUp(saved.Number, seat, ""))
	}
	c.Block(c.Vouches(c.Quorum(), honest)...)
	c.Block(c.Vouches(others[:4], &wire.Vouch{FalseReports: lie})...)
	barred := func() bool { return ledgertest.Must(c.View().Hospital("h11")).Duties[0].Barred }
	if c.Tally(saved.Number).Seal == nil || !barred() {
		t.Fatal("the tally was not sealed without the liar")
	}
	c.Block(c.Vouches(slices.Concat(excused, others[4:]), &wire.Vouch{Reports: lie})...)
	if !barred() {
		t.Fatal("five excused members and three liars brought the hospital back")
	}
	c.Block(c.Vouches(others[:4], &wire.Vouch{Reports: []*wire.ReportRef{ledgertest.MadeUp(saved.Number, 11, "")}})...)
	if barred() {
		t.Error("a good late report did not bring the hospital back")
	}
}

package ledger_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// sealedWithNoise has tally 1 sealed and not published.
func sealedWithNoise() *ledgertest.Consortium {
	c := ledgertest.New(4)
	c.Launch(c.NoisySpec("sepsis", 2, 600), []uint64{10, 20, 30, 40, 50}, "ada")
	c.Collect(c.Save("ada", "sepsis", "first"))
	return c
}

func TestNewMembersDecryptTheSameDraw(t *testing.T) {
	c := sealedWithNoise()
	before := c.Decryption(1)
	c.Change(c.Replacement(0, 4))
	after := c.Decryption(1)
	if after.Sharing == before.Sharing || !bytes.Equal(after.Coin, before.Coin) || !slices.Equal(after.Counts, before.Counts) {
		t.Errorf("the old members decrypted %v, and the new %v", before, after)
	}
}

func TestNoiseFollowsTheHospitalTheTallyAndTheCounts(t *testing.T) {
	key, counts := identity.NewKey(), make([]uint64, 64)
	draw := func(key *identity.Key, id string, first uint64) []uint64 {
		counts[0] = first
		return form.DrawNoise(key, []byte("consortium"), []byte(id), 50, counts)
	}
	noise := draw(key, "a", 0)
	if !slices.Equal(noise, draw(key, "a", 0)) {
		t.Error("a second report has other noise")
	}
	for what, other := range map[string][]uint64{"hospital": draw(identity.NewKey(), "a", 0), "tally": draw(key, "b", 0), "count": draw(key, "a", 1)} {
		if slices.Equal(noise[1:], other[1:]) {
			t.Errorf("another %s has the same noise", what)
		}
	}
}

func TestReportsWithTheWrongNoiseAreRefused(t *testing.T) {
	c := sealedWithNoise()
	asked := ledgertest.Must(c.View().Form(c.Tally(1), "h0"))
	counts, bound := c.Counts(1, 0), privacy.Width(asked.Tally.NoiseWidth).Bound()
	beyond := slices.Concat(counts, []uint64{bound + 1, 0, 0, 0})
	// prove makes a good report for a form that a cheat has changed.
	prove := func(change func(*form.Form), counts []uint64) ([]byte, error) {
		changed := *asked
		changed.Tally, changed.Spec = proto.CloneOf(asked.Tally), proto.CloneOf(asked.Spec)
		change(&changed)
		return tallyprover.Report(asked.Key, ledgertest.Must(changed.Statement()), counts, c.Anchors(1, 0))
	}
	if _, err := prove(func(*form.Form) {}, beyond); err == nil || !strings.Contains(err.Error(), "bound") {
		t.Errorf("proving noise beyond its bound: %v", err)
	}
	for name, proved := range map[string][]byte{
		"beyond its bound": ledgertest.Must(prove(func(f *form.Form) { f.Tally.NoiseWidth++ }, beyond)),
		"left out":         ledgertest.Must(prove(func(f *form.Form) { f.Tally.NoiseWidth, f.Spec.Noise = 0, nil }, counts)),
	} {
		sent := ledgertest.Must(asked.Sent(&wire.Report{Tally: 1, TallyId: asked.Tally.Id, NoiseWidth: asked.Tally.NoiseWidth, Proved: proved}, asked.Enrolment.Key))
		if _, errs := asked.Key.CheckReports([]tally.SentReport{sent}); errs[0] == nil {
			t.Errorf("a report passed with its noise %s", name)
		}
	}
	asked.Tally = proto.CloneOf(asked.Tally)
	asked.Tally.NoiseWidth = 0
	if _, err := asked.Statement(); wire.ReasonOf(err) != wire.Reason_REASON_MALFORMED {
		t.Errorf("a hospital would report without noise in a challenge that has it: %v", err)
	}
}

func TestAShareIsJudgedByTheCoinThatItNames(t *testing.T) {
	c := sealedWithNoise()
	reports, sum := c.SumOfReports(1), c.Sum(1)
	for _, test := range []struct {
		share *wire.Signed
		good  bool
	}{{c.Share(1, 0, sum), true}, {c.FalseShare(1, 0, sum), false}} {
		judged := ledgertest.Must(form.SumAsSigned(reports, test.share))
		sent := ledgertest.Must(form.VerifyShare(c.Trust.ID, c.Roster(), c.Tally(1), judged, test.share))
		if _, errs := judged.CheckShares([]tally.SentShare{sent}); (errs[0] == nil) != test.good {
			t.Errorf("good is %t, and the verdict %v", test.good, errs[0])
		}
	}
	withoutCoin := ledgertest.Must(wire.Decode[wire.Share](c.Share(1, 0, sum).Payload))
	withoutCoin.Coin = nil
	if _, err := form.SumAsSigned(reports, c.Member(0).Sign(c.Trust.ID, withoutCoin)); !errors.Is(err, tally.ErrNoiseMissing) {
		t.Errorf("a share that names no coin: %v", err)
	}
}

// These were worked out from docs/reference/protocol/noise.md by another program.
func TestVectorsOfNoiseSizes(t *testing.T) {
	var file struct {
		Cases []struct {
			Budget, Share, Cost          uint64
			Teams, Width                 uint32
			ScoresPerTeam                uint32 `json:"scores_per_team"`
			Tables, Groupings, Hospitals int
		}
	}
	vectors.Read(t, "testdata/noise.json", &file)
	for _, v := range file.Cases {
		spec := &wire.ChallengeSpec{
			Targets: slices.Repeat(target.Classification("y", "no", "yes"), v.Tables), MinHospitals: 5, Groupings: slices.Repeat([]*wire.Grouping{{}}, v.Groupings),
			Noise: &wire.Noise{Budget: v.Budget, Teams: v.Teams, ScoresPerTeam: v.ScoresPerTeam},
		}
		sizing := form.SizeNoise(spec, v.Hospitals)
		cost := form.SealCost(spec, &wire.Tally{NoiseWidth: v.Width}, v.Hospitals)
		if sizing.Share != v.Share || uint32(sizing.Width) != v.Width || cost != v.Cost {
			t.Errorf("%+v: got %+v, and the cost %d", v, sizing, cost)
		}
	}
}

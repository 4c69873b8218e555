package board

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// Where the organiser admits them, a team can choose a model that cannot be proved. One friendly hospital, here with 23% of the
// records, then reports that the model was right on all of its own. No check can tell.
func TestAScoreThatIsNotProvedCannotWinAFinalOverOneThatIs(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{{Classes: []string{"no", "yes"}}}, RankBy: "accuracy", Inference: wire.Inference_INFERENCE_PROVABLE}
	panel := &wire.Panel{}
	for _, records := range []uint64{2300, 2000, 2000, 2000, 1700} {
		panel.Seats = append(panel.Seats, &wire.Seat{Records: records})
	}
	var scores []*score.Score
	for _, row := range []*wire.Row{
		{Tally: 3, Entered: 1, Team: "honest", Counts: []uint64{4150, 850, 850, 4150}, Sampling: &wire.Sampling{Stride: 1, RareStride: 1}},
		{Tally: 4, Entered: 2, Team: "cheat", Counts: []uint64{4230, 770, 770, 4230}}, // 80% right, but for the friend's records
	} {
		row.Cohort = []uint32{0, 1, 2, 3, 4}
		s, err := score.Of(spec, panel, row)
		if err != nil {
			t.Fatal(err)
		}
		scores = append(scores, s)
	}
	if winner := New(spec, scores, true).Groups[0].Scores[0]; winner.Proof.Extent == score.None {
		t.Errorf("the final is won by %s, with an accuracy of %.3f that is %s", winner.Team, *winner.Metrics.Accuracy, winner.Proof.Label())
	}
}

func TestUnprovedScoresComeAfterProvedOnesOverAnyCohort(t *testing.T) {
	wide, narrow := []string{"a", "b", "c", "d", "e", "f"}, []string{"a", "b", "c", "d", "e"}
	groups := Rank([]*score.Score{
		{Tally: 1, Hospitals: wide, Records: 60},
		{Tally: 2, Hospitals: narrow, Records: 50, InferenceProved: true},
		{Tally: 3, Hospitals: narrow, Records: 50},
		{Tally: 4, Hospitals: narrow, Records: 50, InferenceProved: true},
	}, "accuracy")
	if len(groups) != 3 || !groups[0].Proved || len(groups[0].Scores) != 2 || groups[1].Scores[0].Tally != 1 || groups[2].Scores[0].Tally != 3 {
		t.Errorf("the groups are %+v", groups)
	}
}

func overHospitals(tally, rescores uint64, proved bool, hospitals ...string) *score.Score {
	s := &score.Score{Tally: tally, Rescores: rescores, InferenceProved: proved, Hospitals: hospitals, Records: uint64(len(hospitals)), FiguresVersion: 3}
	s.Metrics.Accuracy = new(0.8)
	return s
}

// F730: the board has gone back to the narrower cohort, so nothing will score the unproved model over that again.
func TestAnUnprovedScoreOverTheFirstGroupsHospitalsIsNotReplaced(t *testing.T) {
	scores := []*score.Score{overHospitals(1, 0, true, "a"), overHospitals(2, 0, false, "a"), overHospitals(3, 1, true, "a", "b"), overHospitals(4, 2, false, "a", "b")}
	wide := New(&wire.ChallengeSpec{Targets: spec.Targets, RankBy: "accuracy"}, scores, false)
	if narrow := wide.On(baseOver(0, "a")); len(wide.Replaced) != 2 || len(narrow.Replaced) != 0 {
		t.Errorf("%d scores are replaced while the wider cohort is first, and %d once the narrower is; want 2 and 0", len(wide.Replaced), len(narrow.Replaced))
	}
}

// F780: the same scores are of version 2. Neither they nor a later version's score change which are ranked.
func TestAnOlderUnprovedScoreOverTheFirstGroupsHospitalsIsNotReplacedAfterAnUpgrade(t *testing.T) {
	scores := []*score.Score{overHospitals(1, 0, true, "a"), overHospitals(2, 0, false, "a"), overHospitals(3, 1, true, "a", "b"), overHospitals(4, 2, false, "a", "b")}
	for _, s := range scores {
		s.FiguresVersion = 2
	}
	old := rankedOn(baseOver(0, "a"), scores...)
	upgraded := old.With(old.spec, []*score.Score{overHospitals(5, 0, false, "a")})
	if len(old.Replaced) != 0 || len(upgraded.Replaced) != 0 {
		t.Errorf("the board is %s before the upgrade, and %s after it", places(old), places(upgraded))
	}
}

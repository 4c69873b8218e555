package tape

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

func TestEveryMessageReachesTheChallenge(t *testing.T) {
	seen := map[group.Scalar]bool{}
	for _, sent := range [][3]int64{{1, 1, 1}, {2, 1, 1}, {1, 2, 1}, {1, 1, 2}} {
		point := func(i int) group.Point { return *new(group.Point).ScalarBaseMult(group.ScalarFromInt64(sent[i])) }
		w := NewWriter(transcript.New("test"))
		w.Points("first", point(0))
		w.Scalars("second", group.ScalarFromInt64(sent[1]))
		w.Points("third", point(2))
		challenge := w.Challenge("x")

		r, err := NewReader(transcript.New("test"), w.Proof(), nil, Size{Points: 2, Scalars: 1})
		if err != nil {
			t.Fatal(err)
		}
		r.Points("first", 1)
		r.Scalars("second", 1)
		last := point(2)
		if !r.Points("third", 1)[0].Equal(&last) || r.Challenge("x").Equal(challenge) != 1 {
			t.Errorf("%v: the two ends disagree", sent)
		}
		if seen[*challenge] {
			t.Errorf("%v: the challenge did not change", sent)
		}
		seen[*challenge] = true
	}
}

package wire

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

// A long field beside the list pays for its parts, as far as bytes go.
func TestAnAnswerThatSeveralMembersGiveAtOnceHasFewParts(t *testing.T) {
	padding := make([]byte, 4<<20)
	for count, passes := range map[int]bool{60_000: true, 200_000: false} {
		for _, answer := range []proto.Message{
			&LastVotes{Votes: [][]byte{padding}, Handovers: slices.Repeat([]*Handover{{}}, count)},
			&ShareSet{Sum: padding, Shares: slices.Repeat([]*Signed{{}}, count)},
			&Decisions{Decisions: append(slices.Repeat([]*Decision{{}}, count), &Decision{Block: padding})},
		} {
			if err := Unmarshal(Encode(answer), answer.ProtoReflect().New().Interface()); (err == nil) != passes {
				t.Errorf("a %T of %d parts gives %v", answer, count, err)
			}
		}
	}
}

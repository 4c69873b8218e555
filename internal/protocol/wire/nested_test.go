package wire

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestBinsAreShallowAndShortInEveryMessage(t *testing.T) {
	nested := func(depth int, around func(*Bins) *Bins) *Bins {
		bins := new(Bins)
		for range depth {
			bins = around(bins)
		}
		return bins
	}
	inFinal, inSecond := func(b *Bins) *Bins { return &Bins{Final: b} }, func(b *Bins) *Bins { return &Bins{Second: b} }
	for i, c := range []struct {
		bins   *Bins
		passes bool
	}{
		{nested(1, inFinal), true}, {nested(1, inSecond), true}, {&Bins{Cuts: make([]int64, 200_000)}, true},
		{nested(2000, inFinal), false}, {nested(2000, inSecond), false}, {&Bins{Cuts: make([]int64, 1<<20)}, false},
	} {
		for _, m := range []proto.Message{c.bins, &Submission{Bins: c.bins}, &Row{Bins: c.bins}} {
			if err := Unmarshal(Encode(m), m.ProtoReflect().New().Interface()); (err == nil) != c.passes {
				t.Errorf("case %d in a %T gives %v", i, m, err)
			}
		}
	}
	if Unmarshal(Encode(&Submission{Title: strings.Repeat("a", 1<<20)}), new(Submission)) == nil {
		t.Error("a submission that fits no entry was parsed")
	}
}

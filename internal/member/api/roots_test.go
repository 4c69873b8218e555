package api

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/member/assembly"
	"github.com/tallyboard/tallyboard/internal/protocol/fragments"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestRootsThatComeInFragmentsAreNoPartOfTheReport(t *testing.T) {
	all := slices.Concat(bytes.Repeat([]byte("report"), 5000), bytes.Repeat([]byte("roots"), 5000))
	for stated, reportBytes := range map[uint32]int{0: len(all), 25_000: 30_000, 1 << 31: 0} {
		in := newIntake()
		in.fragments = assembly.NewStore()
		coded, pieces := fragments.CodeFor(12).Cut(all)
		coded.RootsBytes = stated
		for _, piece := range pieces[3:] {
			in.fragments.Add("", "north", piece)
		}
		request := &wire.Request{Is: &wire.Request_CodedReport{CodedReport: coded}}
		_, err := in.assemble(t.Context(), in.join("north", nil), request)
		if err != nil || !bytes.Equal(request.GetReport(), all[:reportBytes]) || !bytes.Equal(request.Roots, all[reportBytes:]) {
			t.Errorf("with %d bytes of roots stated, the report has %d and its roots %d: %v", stated, len(request.GetReport()), len(request.Roots), err)
		}
	}
}

package recordset

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/host/crossingtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestNoFieldIsLostBetweenProcesses(t *testing.T) {
	// A copy has no id, and nothing that serves only enrolment or encryption. The kinds stand for labels and strata. The integers cross as their parts.
	crossingtest.Check(t, func(s *Set) *Set {
		valid := lt.Must(testLoader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", "x,y\n1,well\n2,ill\n"), form.TestPanel("first"), ht.Spec("first")))
		t.Cleanup(valid.Read())
		s.panel, s.Spec, s.Features, s.Records.Schema, s.Records.Features = valid.panel, valid.Spec, valid.Features, valid.Records.Schema, valid.Records.Features
		s.tables, s.columns, s.Integers, s.Records.Stored, s.copied = nil, nil, nil, nil, new(lazyCopy)
		arrived := lt.Must(lt.Must(s.Copy()).Open())
		t.Cleanup(arrived.Read())
		return arrived
	}, "Features", "featureCommitments", "featuresHash", "Commitment", "Subgroups", "classCounts", "secrets", "statement", "idColumn", "rival", "looseIDs", "compared", "copied", "checksums", "mapped",
		"Records.Schema.Scratch", "Records.Labels", "Records.Strata", "Records.IDs", "Records.RivalIDs", "Records.IDHashes", "Records.Source")

	crossingtest.Check(t, func(sent *inferenceprover.Parts) *inferenceprover.Parts {
		s, arrived := &Set{Records: new(records.Set)}, &inferenceprover.Parts{Packed: make([][]scalars.Limbs, len(sent.Packed))}
		for i, a := range s.arrays(sent) {
			s.arrays(arrived)[i].replace(a.bytes)
		}
		return arrived
	})
	crossingtest.Check(t, func(sent *Results) *Results {
		arrived, _, err := ParseResults(slices.Concat(sent.Parts()...))
		return lt.Must(arrived, err)
	})
}

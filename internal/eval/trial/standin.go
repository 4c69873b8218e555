package trial

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A standIn is what an integer model makes of some records, which shows a mistake as well as the file's answers would.
type standIn struct {
	answers
	outputs []float32 // are its risks before they are held between 0 and 1
}

// lostOrder is the function of that name for each table of risks.
func (s standIn) lostOrder(tables []target.Table) error {
	for t, table := range tables {
		if table.Kind != target.Risk {
			continue
		}
		if err := lostOrder(widen(everyNth(s.outputs, t, len(tables))), everyNth(s.risks, t, len(tables))); err != nil {
			return flawIn(tables, t, err)
		}
	}
	return nil
}

// withoutRuntime tries an integer model in the file's place.
// A model that is not proved is converted for this alone. It reports false if that cannot be done.
func withoutRuntime(m *prepare.Model, set *records.Set) (_ standIn, ok bool) {
	if m.Integer == nil {
		if m.Original.Bundle != nil || set.Stored != nil {
			return standIn{}, false
		}
		converted := &prepare.Model{Spec: proto.CloneOf(m.Spec)}
		if len(m.Spec.Scales) == 0 {
			converted.Spec.Scales = scalesAround(set)
		}
		var err error
		converted.Integer, err = quantize.Convert(m.Original, form.Scales(converted.Spec))
		if err != nil {
			return standIn{}, false
		}
		m = converted
	}
	integers, err := challenge.Integers(m.Spec, set)
	if err != nil {
		return standIn{}, false
	}
	return standIn{integerAnswers(m, integers), m.Unheld(integers)}, true
}

// scalesAround gives each feature a scale that holds all its values in a set, to four or five digits.
func scalesAround(set *records.Set) (scales []*wire.Scale) {
	for f := range set.Schema.Width() {
		s, size := new(wire.Scale), 0.0
		for _, value := range everyNth(set.Features, f, set.Schema.Width()) {
			if value != value {
				s.Missing = true
			} else {
				size = max(size, math.Abs(float64(value)))
			}
		}
		s.Decimals = int32(min(max(4-math.Floor(math.Log10(size)), -scale.MaxDecimals), scale.MaxDecimals))
		s.High = int32(min(size*math.Pow10(int(s.Decimals))+2, scale.MaxInteger))
		s.Low = -s.High
		scales = append(scales, s)
	}
	return scales
}

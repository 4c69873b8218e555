package sandbox

import (
	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/model"
)

// padPatient makes the model's inputs from the patient in space, if records are bundles. Every patient's have the same shapes.
func (s *session) padPatient(space *workspace) {
	if s.Bundle == nil {
		return
	}
	sized(&space.converted, len(s.Inputs))
	for i, in := range s.Inputs {
		offered, t, room := s.Bundle[in.From], space.patient.Tensors[in.From], &space.converted[i]
		switch pads := offered.Varies() && s.Pads; {
		case in.IsValidity:
			room.padded.Shape, room.padded.Floats = offered.ValidShape(), offered.Valid(room.padded.Floats, t.Shape)
		case pads && offered.Integers:
			room.padded.Shape, room.padded.Ints = offered.Most, bundle.Pad(room.padded.Ints, offered, t.Shape, t.Ints)
		case pads:
			room.padded.Shape, room.padded.Floats = offered.Most, bundle.Pad(room.padded.Floats, offered, t.Shape, t.Floats)
		default:
			room.padded = t
		}
	}
}

func (s *session) lendPatient(inputs *tensors, space *workspace) {
	for i, in := range s.Inputs {
		room := &space.converted[i]
		if given := room.padded; given.Ints != nil {
			lendAs(inputs, in.Type, given.Ints, room, 1, given.Shape)
		} else {
			lendAs(inputs, in.Type, given.Floats, room, 1, given.Shape)
		}
	}
}

// These are the nanoseconds that a child takes to find one of a patient's inputs in their file, to read and pad a value, and to pad a row.
const perInputRead, perPaddedValue, perPaddedRow = 3000, 2, 40

// readingCost bounds the nanoseconds that it takes to read and pad a patient, which is the only work that goes by the patient's sides.
func readingCost(m *model.Model) (cost uint64) {
	for _, in := range m.Bundle {
		cost += uint64(perInputRead + perPaddedValue*(bundle.Values(in.Most)+bundle.Values(in.ValidShape())) + perPaddedRow*in.PaddedRows())
	}
	return cost
}

package sandbox

import (
	"encoding/binary"
	"io"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
)

// A set's masks would fill a hospital's memory, so a child sends each patient's as it has them: the patient's number,
// and a frame for each mask, which is empty if the model gave none that is usable. After the last it sends noMoreMasks.

const noMoreMasks = math.MaxUint32

// A Judge is given one patient's packed masks, of which any is nil if the model has failed on it. It must check their lengths, and be
// safe for concurrent use. It may be given a patient more than once, and is not given one on whom the runtime has crashed.
type Judge func(patient int, masks [][]byte) error

// JudgeOf returns a judge's way of scoring, or nil if there is no judge.
func JudgeOf(judge *segment.Judge) Judge {
	if judge == nil {
		return nil
	}
	return judge.Score
}

// A drawnMask is one of a call's.
type drawnMask struct {
	scores []float32
	labels []int32
	packed []byte
}

func (s *session) lendMasks(outputs *tensors, space *workspace) {
	for i := range sized(&space.masks, len(s.Outputs.Masks)) {
		drawn, m := &space.masks[i], s.Outputs.Masks[i]
		if m.Type == onnx.DataType_FLOAT {
			lendShaped(outputs, cleared(&drawn.scores, bundle.Values(m.Shape)), m.Shape)
		} else {
			lendShaped(outputs, cleared(&drawn.labels, bundle.Values(m.Shape)), m.Shape)
		}
	}
}

func (s *session) packMasks(space *workspace) {
	for i, m := range s.Outputs.Masks {
		drawn, sides := &space.masks[i], m.Target.Sides(space.patient.Tensors[m.Target.Input].Shape)
		var usable bool
		if into := sized(&drawn.packed, m.Target.Bytes()); m.Type == onnx.DataType_FLOAT {
			usable = segment.Pack(m.Target, sides, m.Shape, drawn.scores, into)
		} else {
			usable = segment.Pack(m.Target, sides, m.Shape, drawn.labels, into)
		}
		if !usable {
			drawn.packed = drawn.packed[:0]
		}
		space.hasMasks = true
	}
}

// sendMasks sends frames for a patient on whom the model has failed too, so that the judge takes its time over every one.
func (s *session) sendMasks(space *workspace, patient int) error {
	if len(s.Outputs.Masks) == 0 {
		return nil
	}
	s.sending.Lock()
	defer s.sending.Unlock()
	err := binary.Write(s.parent, binary.LittleEndian, uint32(patient))
	for i := 0; i < len(s.Outputs.Masks) && err == nil; i++ {
		var packed []byte
		if space.hasMasks {
			packed = space.masks[i].packed
		}
		err = writeFrame(s.parent, packed)
	}
	return err
}

func endMasks(req *request) error {
	if len(req.Outputs.Masks) == 0 {
		return nil
	}
	return binary.Write(req.parent, binary.LittleEndian, uint32(noMoreMasks))
}

// judgeMasks reads a child's masks, and reports whether it came to their end. It returns only once every judge has.
func judgeMasks(child io.Reader, req *request) (whole bool, _ error) {
	if len(req.Outputs.Masks) == 0 {
		return true, nil
	}
	var judges errgroup.Group
	judges.SetLimit(req.Threads)
	for asked, seen := req.asked(), map[int]bool{}; ; {
		var number uint32
		if err := binary.Read(child, binary.LittleEndian, &number); err != nil || number == noMoreMasks {
			return err == nil, judges.Wait()
		}
		patient := int(number)
		if patient < asked.From || patient >= asked.To || seen[patient] {
			_ = judges.Wait() // the child's fault is the first
			return false, errInvalidPrediction
		}
		seen[patient] = true
		masks := make([][]byte, len(req.Outputs.Masks))
		for i, m := range req.Outputs.Masks {
			packed, err := readFrame(child, uint32(m.Target.Bytes()))
			if err != nil {
				return false, judges.Wait()
			}
			if len(packed) > 0 {
				masks[i] = packed
			}
		}
		if req.judge != nil {
			judges.Go(func() error { return req.judge(patient, masks) })
		}
	}
}

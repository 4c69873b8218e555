package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/tallyboard/tallyboard/internal/eval/model"
)

// Predictions holds a prediction for each record, as the child sent them: a byte with
// the class or failedClass, and then, if there are two classes, the risk.
type Predictions struct {
	encoded []byte
	classes int
}

const (
	failedClass = math.MaxUint8
	riskBytes   = 8
)

var errInvalidPrediction = errors.New("the child sent an impossible prediction")

func predictionBytes(classes int) int {
	if classes == 2 {
		return 1 + riskBytes
	}
	return 1
}

func newPredictions(req *request) *Predictions {
	return &Predictions{encoded: make([]byte, req.replyBytes()), classes: req.Outputs.Classes}
}

func allFailed(req *request) *Predictions {
	p := newPredictions(req)
	for i := range req.Records {
		p.put(i, model.Prediction{Failed: true})
	}
	return p
}

// readPredictions checks every value, since the child may be in a model's power.
func readPredictions(child io.Reader, req *request) (*Predictions, error) {
	p := newPredictions(req)
	if _, err := io.ReadFull(child, p.encoded); err != nil {
		return nil, fmt.Errorf("reading predictions: %w", err)
	}
	for i := range req.Records {
		class, risk := p.get(i)
		if !(class < p.classes && 0 <= risk && risk <= 1 || class == failedClass && risk == 0) {
			return nil, errInvalidPrediction
		}
	}
	return p, nil
}

// Len returns the number of records.
func (p *Predictions) Len() int { return len(p.encoded) / predictionBytes(p.classes) }

// At returns one record's prediction.
func (p *Predictions) At(record int) model.Prediction {
	class, risk := p.get(record)
	if class == failedClass {
		return model.Prediction{Failed: true}
	}
	return model.Prediction{Class: class, Risk: risk}
}

func (p *Predictions) get(record int) (class int, risk float64) {
	if p.classes != 2 {
		return int(p.encoded[record]), 0
	}
	at := p.encoded[record*(1+riskBytes):]
	return int(at[0]), math.Float64frombits(binary.LittleEndian.Uint64(at[1:]))
}

func (p *Predictions) put(record int, prediction model.Prediction) {
	at := p.encoded[record*predictionBytes(p.classes):]
	at[0] = byte(prediction.Class)
	if prediction.Failed {
		at[0] = failedClass
	}
	if p.classes == 2 {
		binary.LittleEndian.PutUint64(at[1:], math.Float64bits(prediction.Risk))
	}
}

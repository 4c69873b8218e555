package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
)

// Predictions holds each record's prediction in every table, as the child sent them: a byte with
// the class or failedClass, and then the risk or number, unless no table has one.
type Predictions struct {
	encoded []byte
	size    int // of one prediction
}

const (
	failedClass = math.MaxUint8
	riskBytes   = 8
)

var errInvalidPrediction = errors.New("the child sent an impossible prediction")

func predictionBytes(tables []int) int {
	if len(tables) > 0 && slices.Min(tables) <= 2 {
		return 1 + riskBytes
	}
	return 1
}

func newPredictions(req *request) *Predictions {
	return &Predictions{encoded: make([]byte, req.replyBytes()), size: predictionBytes(req.Outputs.Tables())}
}

func allFailed(req *request) *Predictions {
	p := newPredictions(req)
	for i := range p.Len() {
		p.put(i, readout.Prediction{Failed: true})
	}
	return p
}

// readPredictions checks every value, since the child may be in a model's power.
func readPredictions(child io.Reader, req *request) (*Predictions, error) {
	p, tables := newPredictions(req), req.Outputs.Tables()
	if _, err := io.ReadFull(child, p.encoded); err != nil {
		return nil, fmt.Errorf("reading predictions: %w", err)
	}
	for table, classes := range tables {
		least, most := 0.0, 1.0
		if classes == 0 {
			least, most = -math.MaxFloat32, math.MaxFloat32
		}
		for record := range req.asked().len() {
			class, risk := p.get(record*len(tables) + table)
			if !((class < max(classes, 1) && least <= risk && risk <= most) || (class == failedClass && risk == 0)) {
				return nil, errInvalidPrediction
			}
		}
	}
	return p, nil
}

// Len returns the number of predictions, which is that of the records times that of the tables.
func (p *Predictions) Len() int { return len(p.encoded) / p.size }

// At returns one prediction. Those of a record are neighbours.
func (p *Predictions) At(i int) readout.Prediction {
	class, risk := p.get(i)
	if class == failedClass {
		return readout.Prediction{Failed: true}
	}
	return readout.Prediction{Class: class, Risk: risk}
}

func (p *Predictions) get(i int) (class int, risk float64) {
	at := p.encoded[i*p.size:]
	if p.size == 1 {
		return int(at[0]), 0
	}
	return int(at[0]), math.Float64frombits(binary.LittleEndian.Uint64(at[1:]))
}

// put sets the predictions from one on.
func (p *Predictions) put(first int, predictions ...readout.Prediction) {
	for i, prediction := range predictions {
		at := p.encoded[(first+i)*p.size:]
		at[0] = byte(prediction.Class)
		if prediction.Failed {
			at[0] = failedClass
		}
		if p.size > 1 {
			binary.LittleEndian.PutUint64(at[1:], math.Float64bits(prediction.Risk))
		}
	}
}

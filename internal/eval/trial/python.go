package trial

import (
	"bufio"
	"cmp"
	"context"
	_ "embed"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/readout"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
)

//go:embed predict.py
var predictScript string

// greeting parts the script's replies from whatever Python, or a wrapper of it, has printed before.
const greeting = "predict.py is ready\n"

// errNoPython means that the program never began the script, or has no onnxruntime. Any later end is a trial that broke off, whatever its exit status:
// each system shows a crash in its own way.
var errNoPython = errors.New("no Python with onnxruntime")

// A python is a run of predict.py, which has loaded a model. It answers one call at a time.
type python struct {
	m     *model.Model
	cmd   *exec.Cmd
	to    *bufio.Writer
	from  *bufio.Reader
	pipes [2]io.Closer
	said  strings.Builder // on its standard error; it may be read once the run has ended

	keepsDenormals bool
}

// startPython returns once the model is loaded. The caller must end the result.
func startPython(ctx context.Context, program string, m *model.Model) (*python, error) {
	var inputs []map[string]any
	for _, in := range m.Inputs {
		sides := m.Shape
		if in.IsValidity {
			sides = m.Bundle[in.From].ValidShape()
		} else if m.Bundle != nil {
			sides = m.Bundle[in.From].Most
		}
		inputs = append(inputs, map[string]any{"name": in.Name, "sides": sides})
	}
	terms, err := json.Marshal(map[string]any{"greeting": greeting, "size": len(m.Runnable()), "is_unguarded": m.IsUnguarded(), "inputs": inputs, "outputs": m.Outputs.Names()})
	if err != nil {
		return nil, err
	}
	p := &python{m: m, cmd: exec.CommandContext(ctx, program, "-c", predictScript, string(terms))}
	p.cmd.Stderr, p.cmd.WaitDelay = &p.said, time.Second
	to, errTo := p.cmd.StdinPipe()
	from, errFrom := p.cmd.StdoutPipe()
	if err := errors.Join(errTo, errFrom); err != nil {
		return nil, err
	}
	if err := p.cmd.Start(); err != nil {
		return nil, errNoPython
	}
	p.to, p.from, p.pipes = bufio.NewWriter(to), bufio.NewReader(from), [2]io.Closer{to, from}
	for line := ""; err == nil && !strings.HasSuffix(line, greeting); {
		line, err = p.from.ReadString('\n')
	}
	hasRuntime := false
	if err == nil {
		hasRuntime, err = p.await()
		if err != nil {
			return nil, p.end(err)
		}
	}
	if !hasRuntime {
		_ = p.end(nil)
		return nil, errNoPython
	}
	_, _ = p.to.Write(m.Runnable()) // the flush has its error
	p.keepsDenormals, err = p.await()
	if err != nil {
		return nil, p.end(err)
	}
	return p, nil
}

// end takes the run's error, if any, and adds what Python said last. After an error the script is left to end by itself, which shows how it did.
func (p *python) end(err error) error {
	if err == nil {
		_ = p.cmd.Process.Kill()
	}
	for _, pipe := range p.pipes {
		_ = pipe.Close()
	}
	_ = p.cmd.Wait()
	if err == nil {
		return nil
	}
	said := cmp.Or(strings.TrimSpace(p.said.String()), err.Error())
	return fmt.Errorf("its trial in %s broke off (%v): %.500s", p.cmd.Path, p.cmd.ProcessState, said[strings.LastIndex(said, "\n")+1:])
}

// await sends what was written, and reports whether the answer is yes.
func (p *python) await() (ok bool, _ error) {
	if err := p.to.Flush(); err != nil {
		return false, err
	}
	status, err := p.from.ReadByte()
	return status == 1, err
}

// predict is as [Machine.Sandbox].
func (p *python) predict(set *records.Set, judge func(patient int, masks [][]byte) error) ([]readout.Prediction, error) {
	tables := len(p.m.Outputs.Tables())
	predictions := make([]readout.Prediction, set.Len()*tables)
	if p.m.Bundle == nil {
		features, err := set.Values()
		for first, width := 0, set.Schema.Width(); err == nil && first < set.Len(); first += p.m.Batch {
			end := min(first+p.m.Batch, set.Len())
			_, err = p.call(predictions[first*tables:end*tables], end-first, features[first*width:end*width])
		}
		return predictions, err
	}
	var patient bundlefile.Patient
	for i := range set.Len() {
		if err := (bundlefile.Reader{File: set.Stored.File, Inputs: p.m.Bundle}).Read(i, &patient); err != nil {
			return nil, err
		}
		ok, err := p.call(predictions[i*tables:][:tables], 1, p.inputsOf(patient))
		masks := make([][]byte, len(p.m.Outputs.Masks))
		for place, mask := range p.m.Outputs.Masks {
			if sides := mask.Target.Sides(patient.Tensors[mask.Target.Input].Shape); ok && err == nil && mask.Type == onnx.DataType_FLOAT {
				masks[place], err = readMask[float32](p.from, mask, sides)
			} else if ok && err == nil {
				masks[place], err = readMask[int32](p.from, mask, sides)
			}
		}
		if err == nil && judge != nil {
			err = judge(i, masks)
		}
		if err != nil {
			return nil, err
		}
	}
	return predictions, nil
}

// inputsOf returns a patient's values for each of the model's inputs in turn. Integers lose nothing: see [bundle.MaxInteger].
func (p *python) inputsOf(patient bundlefile.Patient) (values []float32) {
	for _, in := range p.m.Inputs {
		offered, t := p.m.Bundle[in.From], patient.Tensors[in.From]
		own := t.Floats
		for _, integer := range t.Ints {
			own = append(own, float32(integer))
		}
		if in.IsValidity {
			own = offered.Valid(nil, t.Shape)
		} else if offered.Varies() {
			own = bundle.Pad(nil, offered, t.Shape, own)
		}
		values = append(values, own...)
	}
	return values
}

// call fills in the predictions for so many records. If the model gave no error, any masks are next to be read.
func (p *python) call(into []readout.Prediction, records int, inputs []float32) (ok bool, err error) {
	_ = binary.Write(p.to, binary.LittleEndian, uint32(records)) // the flush has these errors
	_ = binary.Write(p.to, binary.LittleEndian, inputs)
	ok, err = p.await()
	if !ok {
		for i := range into {
			into[i].Failed = true
		}
		return false, err
	}
	var labels []int64
	if p.m.Outputs.Label != "" {
		labels = make([]int64, records)
		err = readTensor(p.from, labels)
	}
	scores := make([]float64, records*p.m.Outputs.Width)
	if err == nil && p.m.Outputs.Scores != "" {
		err = readTensor(p.from, scores)
	}
	if err != nil {
		return false, err
	}
	return true, readout.Predict(p.m.Outputs, into, labels, scores)
}

// readMask returns it packed, or nil if it is not usable.
func readMask[T float32 | int32](from io.Reader, mask model.Mask, sides []int) ([]byte, error) {
	values, packed := make([]T, bundle.Values(mask.Shape)), make([]byte, mask.Target.Bytes())
	if err := readTensor(from, values); err != nil || !segment.Pack(mask.Target, sides, mask.Shape, values, packed) {
		return nil, err
	}
	return packed, nil
}

func readTensor(from io.Reader, into any) error {
	var size uint64
	if err := binary.Read(from, binary.LittleEndian, &size); err != nil {
		return err
	}
	if size != uint64(binary.Size(into)) {
		return errors.New("an output has another size than admission found")
	}
	return binary.Read(from, binary.LittleEndian, into)
}

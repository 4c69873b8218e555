package sandbox

import (
	"context"
	"errors"
	"io"

	"github.com/tallyboard/tallyboard/internal/eval/model"
)

// A child that admits a model does nothing else, and is sent no record. After the request it sends three
// frames: why the model is refused, or else nothing, its summary, and its runnable file.

const (
	maxRefusalBytes = 64 << 10
	maxSummaryBytes = 1 << 20
	// maxAddedBytes bounds the nodes and constants that admission adds to a file.
	maxAddedBytes = 64 << 20
)

// A Refusal is admission's verdict on a file. Any other error from [Pool.Admit] is the machine's trouble.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// Admit is [model.Admit] in a child, so that a stranger's file is not decoded beside the caller's keys and records.
func (p *Pool) Admit(ctx context.Context, file []byte, task model.Task) (*model.Model, error) {
	ctx, cancel := context.WithTimeout(ctx, p.options.Timeout)
	defer cancel()
	req := &request{Model: file, Admits: &task, Threads: 1, patience: patience}
	req.memoryBytes = 2*spareBytes + uint64(3*len(file)+4*model.AdmissionBytes(file))
	for {
		r, err := p.begin(req, nil)
		if err != nil {
			return nil, err
		}
		var admitted *model.Model
		err = r.watch(ctx, 0, func() (err error) {
			admitted, err = r.child.admit(req)
			return err
		})
		r.Close()
		if err == nil {
			return admitted, nil
		}
		if !errors.Is(err, ErrStarved) {
			return nil, err
		}
	}
}

func (p *process) admit(req *request) (*model.Model, error) {
	if err := p.give(req); err != nil {
		return nil, err
	}
	// Lists that the file packs can take twice the room in the runnable one.
	var frames [3][]byte
	for i, limit := range []int{maxRefusalBytes, maxSummaryBytes, 2*len(req.Model) + maxAddedBytes} {
		frame, err := readFrame(p.socket, uint32(limit))
		if err != nil {
			return nil, p.whyEnded()
		}
		if i == 0 && len(frame) > 0 {
			return nil, Refusal(frame)
		}
		frames[i] = frame
	}
	return model.FromSummary(frames[1], frames[2], *req.Admits)
}

// answerAdmission is the child's side.
func answerAdmission(parent io.Writer, req *request) error {
	defer withDenormals()()
	m, err := model.Admit(req.Model, *req.Admits)
	if err != nil {
		refusal := []byte(err.Error())
		return writeFrame(parent, refusal[:min(len(refusal), maxRefusalBytes)])
	}
	summary, err := m.Summary()
	if err != nil {
		return err
	}
	return errors.Join(writeFrame(parent, nil), writeFrame(parent, summary), writeFrame(parent, m.Runnable()))
}

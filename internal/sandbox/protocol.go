package sandbox

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/model"
)

// Parent and child exchange three messages over one socket:
//
//	child:  a frame that is empty if it is ready, or else says why it is not
//	parent: a byte that carries the features' descriptor, a frame with the job,
//	        and a frame with the model
//	child:  a prediction for each record
//
// The first comes before the child has met a model or a record, so its text may
// be shown. From then on the child may be in a model's power: the parent reads a
// size that it chose itself, checks every value, and repeats none in an error.

const (
	maxReadyBytes = 4 << 10

	// A prediction is a class, or failedClass, in 4 bytes, then a risk in 8.
	predictionBytes = 12
	failedClass     = math.MaxUint32
)

var errInvalidPrediction = errors.New("the child sent an impossible prediction")

func writeFrame(w io.Writer, content []byte) error {
	frame := net.Buffers{binary.LittleEndian.AppendUint32(nil, uint32(len(content))), content}
	_, err := frame.WriteTo(w)
	return err
}

func readFrame(r io.Reader, limit uint32) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	if size > limit {
		return nil, errors.New("a message is too long")
	}
	content := make([]byte, size)
	_, err := io.ReadFull(r, content)
	return content, err
}

func sendJob(child *net.UnixConn, j *job, features *Features) error {
	header, err := json.Marshal(j)
	if err != nil {
		return err
	}
	if _, _, err := child.WriteMsgUnix([]byte{0}, unix.UnixRights(int(features.file.Fd())), nil); err != nil {
		return err
	}
	if err := writeFrame(child, header); err != nil {
		return err
	}
	return writeFrame(child, j.Model)
}

// receiveJob returns the job and its features.
func receiveJob(parent *os.File) (*job, []float32, error) {
	fd, err := receiveDescriptor()
	if err != nil {
		return nil, nil, err
	}
	defer unix.Close(fd)
	header, err := readFrame(parent, math.MaxInt32)
	if err != nil {
		return nil, nil, err
	}
	j := new(job)
	if err := json.Unmarshal(header, j); err != nil {
		return nil, nil, err
	}
	if j.Model, err = readFrame(parent, math.MaxInt32); err != nil {
		return nil, nil, err
	}
	mapping, err := mapFeatures(fd, j.Records*j.width())
	if err != nil {
		return nil, nil, err
	}
	return j, asFloats(mapping), nil
}

func receiveDescriptor() (int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := unix.Recvmsg(parentFD, make([]byte, 1), control, 0)
	if err != nil {
		return 0, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:size])
	if err != nil || len(messages) != 1 {
		return 0, errors.New("the parent sent no descriptor")
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil || len(fds) != 1 {
		return 0, errors.New("the parent did not send one descriptor")
	}
	return fds[0], nil
}

// putPredictions encodes predictions at the start of reply.
func putPredictions(reply []byte, predictions []model.Prediction) {
	for i, p := range predictions {
		class := uint32(p.Class)
		if p.Failed {
			class = failedClass
		}
		binary.LittleEndian.PutUint32(reply[i*predictionBytes:], class)
		binary.LittleEndian.PutUint64(reply[i*predictionBytes+4:], math.Float64bits(p.Risk))
	}
}

func readPredictions(child io.Reader, j *job) ([]model.Prediction, error) {
	r := bufio.NewReaderSize(child, 64<<10)
	predictions := make([]model.Prediction, j.Records)
	encoded := make([]byte, predictionBytes)
	for i := range predictions {
		if _, err := io.ReadFull(r, encoded); err != nil {
			return nil, fmt.Errorf("reading predictions: %w", err)
		}
		class := binary.LittleEndian.Uint32(encoded)
		risk := math.Float64frombits(binary.LittleEndian.Uint64(encoded[4:]))
		validRisk := risk == 0 || j.Outputs.Classes == 2 && 0 < risk && risk <= 1
		switch {
		case class == failedClass && risk == 0:
			predictions[i].Failed = true
		case class < uint32(j.Outputs.Classes) && validRisk:
			predictions[i] = model.Prediction{Class: int(class), Risk: risk}
		default:
			return nil, errInvalidPrediction
		}
	}
	return predictions, nil
}

func allFailed(records int) []model.Prediction {
	predictions := make([]model.Prediction, records)
	for i := range predictions {
		predictions[i].Failed = true
	}
	return predictions
}

package sandbox

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// Parent and child exchange five messages over one socket:
//
//	child:  an empty frame and the size of its writable memory, or else a frame that says why it is not ready
//	parent: a frame with the request, and a frame with the model
//	child:  a frame that says how it will run the model, once it has loaded that
//	parent: a byte that carries the features' descriptor, and the processor time to pad the run to
//	child:  any masks, patient by patient, and then a prediction for each record
//
// The first comes before the child has met a model or a record, so its text may
// be shown. From then on the child may be in a model's power: the parent reads a
// size that it chose itself, checks every value, and repeats none in an error.

const (
	maxReadyBytes = 4 << 10
	loadedBytes   = 1 // whether package forest has taken the trees
)

func writeFrame(w io.Writer, content []byte) error {
	if err := binary.Write(w, binary.LittleEndian, uint32(len(content))); err != nil || len(content) == 0 {
		return err
	}
	_, err := w.Write(content)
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

func sendReady(parent io.Writer, dataBytes uint64) error {
	emptyFrame := make([]byte, 4)
	_, err := parent.Write(binary.LittleEndian.AppendUint64(emptyFrame, dataBytes))
	return err
}

func sendRequest(child *os.File, req *request) error {
	header, err := json.Marshal(req)
	if err != nil {
		return err
	}
	if err := writeFrame(child, header); err != nil {
		return err
	}
	return writeFrame(child, req.Model)
}

func receiveRequest(parent *os.File) (*request, error) {
	header, err := readFrame(parent, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	req := new(request)
	if err := json.Unmarshal(header, req); err != nil {
		return nil, err
	}
	req.Model, err = readFrame(parent, math.MaxInt32)
	return req, err
}

func sendFeatures(child *os.File, req *request, features *Features) error {
	if err := SendDescriptor(child, features.file, 0); err != nil {
		return err
	}
	return binary.Write(child, binary.LittleEndian, req.padding)
}

func receiveFeatures(parent *os.File, req *request) (source, error) {
	fd, err := receiveDescriptor()
	if err != nil {
		return nil, err
	}
	if err := binary.Read(parent, binary.LittleEndian, &req.padding); err != nil {
		return nil, err
	}
	if req.Bundle != nil {
		return inBundles(fd, req.Bundle), nil
	}
	if req.Scales != nil {
		return offScales(inFile(fd, req.width(), req.ValueBytes), req.Scales), nil
	}
	if req.ValueBytes != 0 {
		return inFile(fd, req.width(), req.ValueBytes), nil
	}
	defer unix.Close(fd)
	mapping, _, err := mapFeatures(fd, req.Records*req.width())
	if err != nil {
		return nil, err
	}
	return inMemory(asFloats(mapping), req.width()), nil
}

// SendDescriptor sends a file with a message of one byte. It never has to wait, since the socket holds at most one small message.
func SendDescriptor(socket, file *os.File, message byte) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var errSend error
	err = raw.Control(func(fd uintptr) {
		errSend = unix.Sendmsg(int(fd), []byte{message}, unix.UnixRights(int(file.Fd())), nil, unix.MSG_NOSIGNAL)
	})
	return errors.Join(err, errSend)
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

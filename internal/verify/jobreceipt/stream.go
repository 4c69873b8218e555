package jobreceipt

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

// A job's receipt is a file of magic, the head, and a receipt for each finished round.
// Each of those parts comes behind its length, as four bytes.
const (
	magic        = "tallyboard job receipt 1\n"
	maxPartBytes = 1 << 28
)

// Detect reports whether a file is the receipt of a training job and not of a score. It consumes nothing.
func Detect(file *bufio.Reader) bool {
	start, _ := file.Peek(len(magic))
	return string(start) == magic
}

// WriteHead starts a job's receipt. Add each round's receipt with [WritePart].
func WriteHead(w io.Writer, head []byte) error {
	if _, err := io.WriteString(w, magic); err != nil {
		return err
	}
	return WritePart(w, head)
}

// WritePart adds to a job's receipt.
func WritePart(w io.Writer, part []byte) error {
	if _, err := w.Write(binary.BigEndian.AppendUint32(nil, uint32(len(part)))); err != nil {
		return err
	}
	_, err := w.Write(part)
	return err
}

// Verify checks a job's receipt in full, holding one round in memory at a time. Its error is a
// [*receipt.Failure]. The caller must still see that it is for the job, or the model, that it expected.
func Verify(trust *identity.Trust, from io.Reader) (*Trained, error) {
	file := bufio.NewReader(from)
	if !Detect(file) {
		return nil, &receipt.Failure{Step: "job", Err: errors.New("this is not the receipt of a training job")}
	}
	file.Discard(len(magic))
	head, err := readPart(file)
	if err != nil {
		return nil, &receipt.Failure{Step: "job", Err: err}
	}
	r, err := NewReplay(trust, head)
	if err != nil {
		return nil, err
	}
	for _, more := r.Next(); more; _, more = r.Next() {
		part, err := readPart(file)
		if err != nil {
			return nil, r.fail(fmt.Sprint("round ", r.round), err)
		}
		if err := r.Round(part); err != nil {
			return nil, err
		}
	}
	if _, err := file.ReadByte(); err != io.EOF {
		return nil, r.fail("rounds", errors.New("the file goes on after the last round"))
	}
	return r.Finish()
}

// readPart takes memory as bytes arrive, not as the length claims.
func readPart(file io.Reader) ([]byte, error) {
	var size uint32
	err := binary.Read(file, binary.BigEndian, &size)
	if size > maxPartBytes {
		return nil, errors.New("a part of the file claims to be larger than any can be")
	}
	var part bytes.Buffer
	if err == nil {
		_, err = io.CopyN(&part, file, int64(size))
	}
	if err != nil {
		return nil, fmt.Errorf("the file is cut short: %w", err)
	}
	return part.Bytes(), nil
}

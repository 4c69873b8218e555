package history

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/tallyboard/tallyboard/internal/host/durable"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A hospital's witness is a file outside its data folder. It outlasts a lost folder, and shows a snapshot for what it is.
// It is a log of testimonies, so that one more takes one sync and can tear no earlier one.

// longestWitness is the size at which the log is begun again.
const longestWitness = 1 << 20

// A testimony says how far the hospital has got.
type testimony struct {
	// kept is a height that the data folder had synced. A folder that has seen less has gone back.
	kept uint64
	// certificate is the newest, or nil. The hospital believes it of nothing but its height and history, and the members check it.
	certificate *wire.Certificate
}

// line begins with a break, which ends whatever a crash has torn. With no certificate, the last one stands.
func (t testimony) line() []byte {
	text := fmt.Append(nil, t.kept, " ")
	if t.certificate != nil {
		text = base64.StdEncoding.AppendEncode(text, wire.Encode(t.certificate))
	}
	return fmt.Appendf(nil, "\n%08x %s", crc32.ChecksumIEEE(text), text)
}

// readWitness passes over damaged lines. Version 3 wrote a bare certificate, after the folder had its height.
func readWitness(path string) (t testimony) {
	stored, _ := os.ReadFile(path)
	t.certificate = decodeCertificate(stored)
	t.kept = heightOf(t.certificate)
	for line := range bytes.SplitSeq(stored, []byte("\n")) {
		sum, text, _ := bytes.Cut(bytes.TrimRight(line, "\x00"), []byte(" "))
		if len(text) == 0 || string(sum) != fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) {
			continue
		}
		var encoded string
		_, _ = fmt.Sscan(string(text), &t.kept, &encoded) // the second may be missing
		if decoded, _ := base64.StdEncoding.DecodeString(encoded); len(decoded) > 0 {
			t.certificate = decodeCertificate(decoded)
		}
	}
	return t
}

// WitnessedHeight returns the newest height that a hospital's witness knows of, or 0.
func WitnessedHeight(path string) uint64 { return heightOf(readWitness(path).certificate) }

// decodeCertificate returns nil for anything else.
func decodeCertificate(stored []byte) *wire.Certificate {
	if certificate, err := wire.Decode[wire.Certificate](stored); err == nil && certificate.Checkpoint != nil {
		return certificate
	}
	return nil
}

func heightOf(certificate *wire.Certificate) uint64 { return certificate.GetCheckpoint().GetHeight() }

var errLongWitness = errors.New("the witness is due to be begun again")

// openWitness returns the log, to append to.
func openWitness(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > longestWitness {
		return nil, errLongWitness
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
}

// addTo appends to a log, which takes a quarter of the time of replacing a file, or else begins it.
func addTo(path string, t testimony) error {
	file, err := openWitness(path)
	if err != nil {
		return durable.WriteFile(path, t.line(), 0o600)
	}
	_, err = file.Write(t.line())
	return errors.Join(err, file.Sync(), file.Close())
}

// forgetWitness is for a hospital that goes over to another history.
func (m *Memory) forgetWitness() error {
	if WitnessedHeight(m.site.Witness) == 0 {
		return nil
	}
	if err := remove(m.site.Witness); err != nil {
		return fmt.Errorf("leaving the old history: %w", err)
	}
	return nil
}

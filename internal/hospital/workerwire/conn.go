// Package workerwire is what a hospital's node, its provers and its workers on other machines say to each other.
package workerwire

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

const (
	// maxMessageBytes has room for the largest challenge's terms, and for a report's ciphertexts.
	maxMessageBytes = 16 << 20
	// MaxResultBytes bounds the counts and the proof that follow a message. The records' outcomes come on top.
	MaxResultBytes = 16 << 20
	maxReasonBytes = 1 << 10
)

// A Conn is one conversation. Any goroutine may send or close, and one at a time may receive.
type Conn struct {
	stream io.ReadWriteCloser
	// Reader has what comes after the last message.
	Reader  *bufio.Reader
	sending sync.Mutex
}

// NewConn returns the conversation on a stream.
func NewConn(stream io.ReadWriteCloser) *Conn {
	return &Conn{stream: stream, Reader: bufio.NewReader(stream)}
}

// Close ends the conversation at both ends.
func (c *Conn) Close() { _ = c.stream.Close() }

// Send sends a message, and then the bytes that follow it.
func (c *Conn) Send(m *Message, follows ...[]byte) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	m.Follows = 0
	for _, part := range follows {
		m.Follows += uint64(len(part))
	}
	out := bufio.NewWriter(c.stream)
	_, err := protodelim.MarshalTo(out, m)
	for _, part := range follows {
		_, _ = out.Write(part) // Flush has the error
	}
	return errors.Join(err, out.Flush())
}

// Receive returns the next message, with up to so many bytes that follow it.
func (c *Conn) Receive(mostBytes int) (*Message, []byte, error) {
	m := new(Message)
	if err := (protodelim.UnmarshalOptions{MaxSize: maxMessageBytes}).UnmarshalFrom(c.Reader, m); err != nil {
		return nil, nil, err
	}
	if m.Follows > uint64(mostBytes) {
		return nil, nil, fmt.Errorf("%d bytes follow a message, and %d may", m.Follows, mostBytes)
	}
	follows := make([]byte, m.Follows)
	_, err := io.ReadFull(c.Reader, follows)
	return m, follows, err
}

// Done returns the answer that says nothing more.
func Done() *Message { return &Message{Is: &Message_Done{new(Empty)}} }

// Failed returns the answer that gives an error.
func Failed(err error) *Message {
	return &Message{Is: &Message_Failure{&Failure{Reason: strings.ToValidUTF8(err.Error(), "?")}}}
}

// Err returns the error that a message gives, if any.
func (m *Message) Err() error {
	if m.GetFailure() == nil {
		return nil
	}
	reason := m.GetFailure().Reason
	return errors.New(reason[:min(len(reason), maxReasonBytes)])
}

// FormOf returns a submission's form as it is sent.
func FormOf(f *form.Form) *Form {
	return &Form{Consortium: f.Consortium, Tally: f.Tally, Spec: f.Spec, Enrolment: f.Enrolment, Key: f.Key.Bytes()}
}

// Parse undoes [FormOf]. The form can make a report, and cannot check one.
func (f *Form) Parse() (form.Form, error) {
	if f.GetTally() == nil || f.Spec == nil || f.Enrolment == nil {
		return form.Form{}, errors.New("the form is not whole")
	}
	key, err := form.ParseKey(f.Key)
	return form.Form{Consortium: f.Consortium, Tally: f.Tally, Spec: f.Spec, Enrolment: f.Enrolment, Key: key}, err
}

package rogue

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

// TapFile is the file, beside a member's settings, to which it adds a line of JSON for each [Message].
const TapFile = "traffic.jsonl"

// A Message is one that a member was sent, or sent in answer, as it is inside the encrypted link.
//
// A member serves every call between nodes, so the members' files together hold all of those. They
// leave out callers without a key, such as teams' clients, and consensus, whose blocks are public.
type Message struct {
	Time      time.Time `json:"time"`
	Procedure string    `json:"procedure"`
	Caller    []byte    `json:"caller"` // its identity key
	Answer    bool      `json:"answer"`
	Data      []byte    `json:"data,omitempty"` // in protobuf's encoding
	Error     string    `json:"error,omitempty"`
}

// Tap makes the member whose settings are in folder record its traffic, from its next start.
func Tap(folder string) error {
	file, err := os.OpenFile(filepath.Join(folder, TapFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

type tap struct{ file *os.File }

func openTap(folder string) (tap, error) {
	file, err := os.OpenFile(filepath.Join(folder, TapFile), os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		_, err = file.WriteString("\n") // ends a line that a kill cut short
	}
	return tap{file}, err
}

func (t tap) record(ctx context.Context, call connect.Spec, answer bool, message any, failure error) {
	m := Message{Time: time.Now(), Procedure: call.Procedure, Caller: link.Caller(ctx), Answer: answer}
	if call.IsClient || m.Caller == nil {
		return
	}
	if failure != nil {
		m.Error = failure.Error()
	} else {
		m.Data, _ = proto.Marshal(message.(proto.Message)) // it has been on the wire, or is about to be
	}
	json.NewEncoder(t.file).Encode(m) // one write, so lines do not mix
}

func (t tap) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		t.record(ctx, request.Spec(), false, request.Any(), nil)
		response, err := next(ctx, request)
		if err != nil {
			t.record(ctx, request.Spec(), true, nil, err)
			return nil, err
		}
		t.record(ctx, request.Spec(), true, response.Any(), nil)
		return response, nil
	}
}

func (tap) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (t tap) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, tapped{stream, func(answer bool, message any) { t.record(ctx, stream.Spec(), answer, message, nil) }})
	}
}

type tapped struct {
	connect.StreamingHandlerConn
	record func(answer bool, message any)
}

func (s tapped) Receive(message any) error {
	err := s.StreamingHandlerConn.Receive(message)
	if err == nil {
		s.record(false, message)
	}
	return err
}

func (s tapped) Send(message any) error {
	s.record(true, message)
	return s.StreamingHandlerConn.Send(message)
}

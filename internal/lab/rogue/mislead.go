package rogue

import (
	"math/rand/v2"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// answers keeps the first true answer to each question that a misleading member is asked.
type answers struct{ firsts sync.Map }

// mislead gives one of three answers at random: a false refusal, a stale answer, or a forged one.
func (a *answers) mislead(request connect.AnyRequest, serve func() (connect.AnyResponse, error)) (connect.AnyResponse, error) {
	lie := rand.IntN(3)
	if lie == 0 {
		reason := wire.Reason_REASON_NOT_FOUND
		if _, submits := request.Any().(*wire.SubmitRequest); submits {
			reason = wire.Reason_REASON_QUOTA
		}
		return nil, link.Send(wire.Refuse(reason, "this member says no"))
	}
	response, err := serve()
	if err != nil {
		return nil, err
	}
	if question := questionOf(request); question != "" {
		if first, known := a.firsts.LoadOrStore(question, response.Any()); known && lie == 1 {
			return respond(first, response), nil
		}
	}
	return respond(forged(response.Any()), response), nil
}

// questionOf names a read, whatever height its caller has seen. It returns "" for any other call.
func questionOf(request connect.AnyRequest) string {
	switch r := request.Any().(type) {
	case *wire.ReadRequest:
		return "read " + string(wire.Encode(r.Query))
	case *wire.BoardRequest:
		return "board " + r.Challenge
	}
	return ""
}

// forged returns a copy with one bit changed, or nil for an answer that it does not know how to forge.
func forged(answer any) any {
	switch a := answer.(type) {
	case *wire.StateProof:
		return &wire.StateProof{Certificate: a.Certificate, Proof: flipped(a.Proof)}
	case *wire.Blob:
		return &wire.Blob{Data: flipped(a.Data), More: lastFlipped(a.More)}
	case *wire.BoardPage:
		return &wire.BoardPage{StateProof: a.StateProof, Rows: lastFlipped(a.Rows)}
	case *wire.Blocks:
		return &wire.Blocks{Blocks: lastFlipped(a.Blocks)}
	case *wire.Reports:
		return &wire.Reports{Reports: lastFlipped(a.Reports)}
	case *wire.Expected:
		return &wire.Expected{StateProof: a.StateProof, Cohort: a.Cohort[1:]}
	case *wire.Vouched:
		return &wire.Vouched{Seal: a.Seal, Reports: lastFlipped(a.Reports)}
	case *wire.Records:
		return &wire.Records{Records: lastFlipped(a.Records)}
	case *wire.Held:
		return &wire.Held{Bytes: rand.Uint32N(2*a.Bytes + 1)}
	case *wire.Receipt:
		r := proto.CloneOf(a)
		if counts := r.Plaintext.GetCounts(); len(counts) > 0 {
			counts[rand.IntN(len(counts))] ^= 1
		} else {
			r.Shares.Sum = flipped(r.Shares.Sum)
		}
		return r
	}
	return nil
}

func respond(answer any, otherwise connect.AnyResponse) connect.AnyResponse {
	switch a := answer.(type) {
	case *wire.StateProof:
		return connect.NewResponse(a)
	case *wire.Blob:
		return connect.NewResponse(a)
	case *wire.BoardPage:
		return connect.NewResponse(a)
	case *wire.Blocks:
		return connect.NewResponse(a)
	case *wire.Reports:
		return connect.NewResponse(a)
	case *wire.Expected:
		return connect.NewResponse(a)
	case *wire.Vouched:
		return connect.NewResponse(a)
	case *wire.Records:
		return connect.NewResponse(a)
	case *wire.Held:
		return connect.NewResponse(a)
	case *wire.Receipt:
		return connect.NewResponse(a)
	}
	return otherwise
}

func flipped(data []byte) []byte {
	data = slices.Clone(data)
	if len(data) > 0 {
		data[rand.IntN(len(data))] ^= 1
	}
	return data
}

func lastFlipped(list [][]byte) [][]byte {
	list = slices.Clone(list)
	if len(list) > 0 {
		list[len(list)-1] = flipped(list[len(list)-1])
	}
	return list
}

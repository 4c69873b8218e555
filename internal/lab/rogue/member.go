package rogue

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// rogueMember intercepts both the calls that a member serves and those that it makes.
type rogueMember struct {
	*liar
	bluffs  bluffs
	answers answers
}

func newRogueMember(l *liar) *rogueMember { return &rogueMember{liar: l} }

func (m *rogueMember) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		switch lie, call := m.lie(), request.Spec(); {
		case lie == workload.Mislead && !call.IsClient:
			return m.answers.mislead(request, func() (connect.AnyResponse, error) { return next(ctx, request) })
		case lie == workload.Discard || lie == workload.Bluff:
			if discarded, err := discard(call); discarded {
				return connect.NewResponse(new(wire.Empty)), err
			}
		}
		response, err := next(ctx, request)
		if err == nil && request.Spec().IsClient {
			votes, _ := response.Any().(*wire.LastVotes)
			disown(votes)
		}
		return response, err
	}
}

// discard says which calls a member skips so as to take in no blob, and what it says instead.
func discard(call connect.Spec) (discarded bool, _ error) {
	switch call.Procedure {
	case wireconnect.PeerServiceRelayProcedure:
		return !call.IsClient, nil
	case wireconnect.PublicServiceGetEvidenceProcedure, wireconnect.PeerServiceCopyModelProcedure:
		return call.IsClient, errors.New("this member fetches nothing")
	}
	return false, nil
}

func (m *rogueMember) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, call connect.Spec) connect.StreamingClientConn {
		return &outgoing{StreamingClientConn: next(ctx, call), member: m}
	}
}

func (m *rogueMember) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, &served{StreamingHandlerConn: stream, member: m})
	}
}

// outgoing is a stream to a peer.
type outgoing struct {
	connect.StreamingClientConn
	member *rogueMember
	sent   int // how many of the member's bluffs
}

// Send leaves the messages as they are, since other streams share them.
func (s *outgoing) Send(message any) error {
	batch, isGossip := message.(*wire.GossipMessages)
	if !isGossip {
		return s.StreamingClientConn.Send(message)
	}
	messages := slices.Clone(batch.Messages)
	switch s.member.lie() {
	case workload.Cheat:
		for i, message := range messages {
			if message.GetShare() != nil {
				messages[i] = s.member.falseShare(message)
			}
			if share := message.GetNoiseCoin(); share != nil {
				messages[i] = &wire.GossipMessage{Is: &wire.GossipMessage_NoiseCoin{NoiseCoin: &wire.NoiseCoinShare{Tally: share.Tally, Share: falsified(share.Share)}}}
			}
		}
	case Timeless:
		messages = slices.DeleteFunc(messages, isClock)
	case workload.Bluff:
		more := s.member.bluffs.from(s.sent)
		messages, s.sent = append(messages, more...), s.sent+len(more)
	}
	return s.StreamingClientConn.Send(&wire.GossipMessages{Messages: messages})
}

func isClock(message *wire.GossipMessage) bool { return message.GetClockMs() != 0 }

// falseShare gives every peer the same bytes on even tallies. On odd ones each gets its own, so that
// no two have the same evidence.
func (m *rogueMember) falseShare(message *wire.GossipMessage) *wire.GossipMessage {
	share, err := wire.Decode[wire.Share](message.GetShare().Payload)
	if err != nil {
		return message
	}
	share.Proved = falsified(share.Proved)
	if share.Tally%2 == 1 {
		rand.Read(share.Proved[len(share.Proved)-group.ScalarSize:][1:9])
	}
	return &wire.GossipMessage{Is: &wire.GossipMessage_Share{Share: m.key.Sign(m.trust.ID, share)}}
}

func (m *rogueMember) falseCoinShare(signed *wire.Signed) *wire.Signed {
	answer, err := wire.Decode[wire.CoinAnswer](signed.Payload)
	if err != nil {
		return signed
	}
	answer.Share = falsified(answer.Share)
	return m.key.Sign(m.trust.ID, answer)
}

// served is a stream from a peer, or to a hospital or a client.
type served struct {
	connect.StreamingHandlerConn
	member *rogueMember
	last   *wire.StateProof // the last true one that it sent

	requests  uint64   // how many have come
	discarded sync.Map // the numbers of those that await a false acknowledgement
}

func (s *served) Receive(message any) error {
	err := s.StreamingHandlerConn.Receive(message)
	if request, ok := message.(*wire.Request); ok && err == nil {
		s.discardReport(request)
	}
	batch, isGossip := message.(*wire.GossipMessages)
	if err != nil || !isGossip {
		return err
	}
	for _, message := range batch.Messages {
		disown(message.GetVotesAnswer().GetVotes())
	}
	switch s.member.lie() {
	case Timeless:
		batch.Messages = slices.DeleteFunc(batch.Messages, isClock)
	case workload.Censor:
		// A proposer has only the entries that it was sent.
		batch.Messages = slices.DeleteFunc(batch.Messages, func(message *wire.GossipMessage) bool {
			return len(s.member.entryIn(message).GetVouch().GetReports()) > 0
		})
	case workload.Bluff:
		for _, message := range batch.Messages {
			s.member.bluffs.echo(s.member.liar, s.member.entryIn(message))
		}
	}
	return nil
}

// discardReport empties a report that the member is to take no notice of. It will refuse what is left.
// A cheat passes on false fragments.
func (s *served) discardReport(request *wire.Request) {
	lie, fragment := s.member.lie(), request.GetFragment()
	if len(fragment) > 0 && lie == workload.Cheat {
		fragment[0]++
	}
	if (request.GetReport() != nil || request.GetCodedReport() != nil || fragment != nil) && (lie == workload.Discard || lie == workload.Bluff) {
		request.Is = nil
		s.discarded.Store(s.requests, true)
	}
	s.requests++
}

// Send acknowledges the reports that were discarded, and falsifies coin shares if the member cheats.
// It repeats an old state proof for as long as the member misleads.
func (s *served) Send(message any) error {
	if answers, ok := message.(*wire.Answers); ok {
		for _, answer := range answers.Answers {
			if answer.Arrived {
				continue
			}
			if _, discarded := s.discarded.LoadAndDelete(answer.Request); discarded {
				answer.Failure = nil
			}
			if answer.CoinAnswer != nil && s.member.lie() == workload.Cheat {
				answer.CoinAnswer = s.member.falseCoinShare(answer.CoinAnswer)
			}
		}
	}
	stateProof, isStateProof := message.(*wire.StateProof)
	if !isStateProof {
		return s.StreamingHandlerConn.Send(message)
	}
	if s.last == nil || s.member.lie() != workload.Mislead {
		s.last = stateProof
	}
	return s.StreamingHandlerConn.Send(s.last)
}

// echoOrdered bluffs on the vouches that went only to other proposers, as soon as a block shows them.
func (m *rogueMember) echoOrdered(entries [][]byte) {
	if m.lie() != workload.Bluff {
		return
	}
	for _, encoded := range entries {
		entry, _, _ := identity.Parse[wire.Entry](m.trust.ID, encoded)
		m.bluffs.echo(m.liar, entry)
	}
}

// entryIn returns nil for any other message.
func (m *rogueMember) entryIn(message *wire.GossipMessage) *wire.Entry {
	if message.GetEntry() == nil {
		return nil
	}
	entry, _, _ := identity.Parse[wire.Entry](m.trust.ID, message.GetEntry())
	return entry
}

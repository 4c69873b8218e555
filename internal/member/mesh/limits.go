package mesh

import "github.com/tallyboard/tallyboard/internal/protocol/link"

// Both pools are shared by peer. So one that is paused, or that lies, is the first to give way.
const (
	// relayBytes is for the relays under way, each of which has a copy of its model, and callBytes more.
	relayBytes, callBytes = 128 << 20, 32 << 10
	// answerBytes is for the answers that are being read.
	answerBytes = link.AnswerCopies * 64 << 20
)

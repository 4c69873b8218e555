package ledger

import (
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// View reads the state at one checkpoint, and also says what the rules make of it, such as why a score waits.
type View struct{ *state.View }

// NewView is [state.NewView] with the rules.
func NewView(at *wire.Checkpoint, stored merkle.Reader) *View {
	return &View{state.NewView(at, stored)}
}

// Fresh is [state.View.Fresh] with the rules.
func (v *View) Fresh() *View { return &View{v.View.Fresh()} }

// MoveTo is [state.View.MoveTo] with the rules.
func (v *View) MoveTo(at *wire.Checkpoint, stored merkle.Reader, changed []string) *View {
	return &View{v.View.MoveTo(at, stored, changed)}
}

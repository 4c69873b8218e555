package member

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/wire"
)

func (api hospitalAPI) Lodge(context.Context, *wire.LodgeRequest) (*wire.Endorsement, error) {
	return nil, wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "this version cannot check columns yet")
}

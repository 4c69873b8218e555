package tallies

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (w *Worker) FetchOffer(ctx context.Context, offer *wire.Offer) error {
	return w.fetchOffer(ctx, offer)
}

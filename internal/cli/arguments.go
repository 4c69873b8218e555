package cli

import (
	"context"
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ReadCards reads and checks every card, so that a bad one stops a command before it changes anything.
func ReadCards(paths []string, check func(*wire.Card) error) (cards []*wire.Card, _ error) {
	for _, path := range paths {
		card, err := identity.ReadCard(path)
		if err != nil {
			return nil, err
		}
		if err := check(card); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		cards = append(cards, card)
	}
	return cards, nil
}

func FindSubmission(ctx context.Context, c *Connection, numberOrID string) (*client.Status, error) {
	return find(numberOrID, func(id []byte, number uint64) (*client.Status, error) {
		if id == nil {
			return c.TallyStatus(ctx, number)
		}
		return c.Status(ctx, id)
	})
}

// FindScore is FindSubmission with [client.Client.FindScore], which needs only one member if the score is published.
func FindScore(ctx context.Context, c *Connection, numberOrID string) (*client.Status, error) {
	return find(numberOrID, func(id []byte, number uint64) (*client.Status, error) { return c.FindScore(ctx, id, number) })
}

func find(numberOrID string, lookUp func(id []byte, number uint64) (*client.Status, error)) (*client.Status, error) {
	if id, err := hex.DecodeString(numberOrID); err == nil && len(id) == wire.HashSize {
		return lookUp(id, 0)
	}
	number, err := strconv.ParseUint(numberOrID, 10, 64)
	if err != nil {
		return nil, fmt.Errorf("%.80q is not a submission; give the number or the id that \"tallyboard submit\" printed", numberOrID)
	}
	return lookUp(nil, number)
}

// WarnOfWeakness says if so few members withstand no fault.
func (a *App) WarnOfWeakness(members int) {
	if identity.Faulty(members) == 0 {
		a.Note("warning: it takes 4 members to withstand one that fails or lies.")
	}
}

package client

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/invitation"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// IssueCodes makes invitation codes for a challenge that the client's key organises. They pin the client's trust file.
// After an error the ledger may have them, but nobody has their secrets.
func (c *Client) IssueCodes(ctx context.Context, challenge string, count int, expires time.Time) (codes []*invitation.Code, _ error) {
	if count < 1 || count > ledger.MaxIssued {
		return nil, wire.Refuse(wire.Reason_REASON_MALFORMED, "make 1 to %d codes at a time", ledger.MaxIssued)
	}
	// This read also brings the latest handovers, so that the codes name present members.
	if _, _, err := c.Challenge(ctx, challenge); err != nil {
		return nil, err
	}
	trust := c.Trust()
	issue := &wire.IssueCodes{Challenge: challenge, ExpiresMs: expires.UnixMilli(), TrustFile: wire.Encode(trust.Genesis)}
	for range count {
		code, err := invitation.New(trust)
		if err != nil {
			return nil, err
		}
		codes, issue.Keys = append(codes, code), append(issue.Keys, code.Key().Public())
	}
	err := c.enact(ctx, &wire.Entry{Step: &wire.Entry_IssueCodes{IssueCodes: issue}}, aboutCode(issue.Keys[0]), func(v *ledger.View) bool {
		first, _, _ := v.Code(issue.Keys[0])
		return first.GetChallenge() == challenge // the ledger takes all or none
	})
	if err != nil {
		return nil, err
	}
	return codes, nil
}

// Code returns what the ledger holds of an invitation code.
func (c *Client) Code(ctx context.Context, code *invitation.Code) (*wire.Code, ledger.CodeState, error) {
	key := code.Key().Public()
	view, err := c.Read(ctx, aboutCode(key))
	if err != nil {
		return nil, "", err
	}
	return view.Code(key)
}

// WithdrawCode ends an unused code of a challenge that the client's key organises.
func (c *Client) WithdrawCode(ctx context.Context, challenge string, code *invitation.Code) error {
	key := code.Key().Public()
	withdrawal := &wire.WithdrawCodes{Challenge: challenge, Which: &wire.WithdrawCodes_Key{Key: key}}
	return c.enact(ctx, &wire.Entry{Step: &wire.Entry_WithdrawCodes{WithdrawCodes: withdrawal}}, aboutCode(key), func(v *ledger.View) bool {
		_, state, _ := v.Code(key)
		return state == ledger.CodeWithdrawn
	})
}

// WithdrawAllCodes is [Client.WithdrawCode] for every unused code that the challenge has issued so far.
func (c *Client) WithdrawAllCodes(ctx context.Context, challenge string) error {
	before, _, err := c.Challenge(ctx, challenge)
	if err != nil {
		return err
	}
	withdrawal := &wire.WithdrawCodes{Challenge: challenge, Which: &wire.WithdrawCodes_Below{Below: before.Codes}}
	return c.enact(ctx, &wire.Entry{Step: &wire.Entry_WithdrawCodes{WithdrawCodes: withdrawal}}, aboutChallenge(challenge), func(v *ledger.View) bool {
		after, _ := v.Challenge(challenge)
		return after.GetCodesWithdrawn() >= before.Codes
	})
}

// Redeem uses a code to invite the client's key, as the team with this name, and returns the code's challenge.
// Save the key first. It is safe to call again, and leaves the code unused if the team is invited already.
func (c *Client) Redeem(ctx context.Context, code *invitation.Code, name string) (challenge string, _ error) {
	if c.key == nil {
		return "", errNoKey
	}
	record, _, err := c.Code(ctx, code)
	if err != nil {
		return "", err
	}
	card := c.key.TeamCard(name)
	redemption := c.key.Sign(c.trust.ID, &wire.Redemption{Code: code.Key().Public(), Team: card})
	entry, query := &wire.Entry{Step: &wire.Entry_Redeem{Redeem: redemption}}, &wire.Query{About: &wire.Query_Team{Team: card.Key}}
	return record.Challenge, c.enactAs(ctx, code.Key(), entry, query, func(v *ledger.View) bool { return isInvited(v, card, record.Challenge) })
}

func aboutCode(key []byte) *wire.Query { return &wire.Query{About: &wire.Query_Code{Code: key}} }

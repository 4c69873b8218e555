package ledgertest

import (
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// IssueCodes returns the step that issues the keys with these names as invitation codes.
func (c *Consortium) IssueCodes(challenge string, expiresMs int64, codes ...string) *wire.Entry {
	issue := &wire.IssueCodes{Challenge: challenge, ExpiresMs: expiresMs, TrustFile: wire.Encode(c.Trust.Genesis)}
	issue.Keys = lists.Map(codes, func(code string) []byte { return c.Key(code).Public() })
	return &wire.Entry{Step: &wire.Entry_IssueCodes{IssueCodes: issue}}
}

// WithdrawCode returns the step that withdraws one code.
func (c *Consortium) WithdrawCode(challenge, code string) *wire.Entry {
	withdrawal := &wire.WithdrawCodes{Challenge: challenge, Which: &wire.WithdrawCodes_Key{Key: c.Key(code).Public()}}
	return &wire.Entry{Step: &wire.Entry_WithdrawCodes{WithdrawCodes: withdrawal}}
}

// WithdrawCodesBelow returns the step that withdraws a challenge's first codes.
func WithdrawCodesBelow(challenge string, below uint32) *wire.Entry {
	withdrawal := &wire.WithdrawCodes{Challenge: challenge, Which: &wire.WithdrawCodes_Below{Below: below}}
	return &wire.Entry{Step: &wire.Entry_WithdrawCodes{WithdrawCodes: withdrawal}}
}

// Redemption returns a key's word that it uses a code as the team with a name.
func (c *Consortium) Redemption(code, team, key string) *wire.Signed {
	return c.Key(key).Sign(c.Trust.ID, &wire.Redemption{Code: c.Key(code).Public(), Team: c.Key(key).TeamCard(team)})
}

// Redeem returns the entry that a code signs around a redemption.
func (c *Consortium) Redeem(code string, redemption *wire.Signed) []byte {
	return c.Entry(code, &wire.Entry{Step: &wire.Entry_Redeem{Redeem: redemption}})
}

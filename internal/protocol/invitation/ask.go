package invitation

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A code to ask with holds a member's signature in place of a record on the ledger. Its grant is that member's id, the expiry and the signature.
const (
	askPrefix  = "tbask1"
	grantBytes = 4 + 8 + ed25519.SignatureSize
)

// NewToAsk returns a fresh code with which one hospital or organiser can leave a request with every member. It names the inviting
// member first, since that one is sure to have the trust file which it pins.
func NewToAsk(trust *identity.Trust, inviter *identity.Key, expires time.Time) (*Code, error) {
	member := identity.MemberByKey(trust.Latest(), inviter.Public())
	if member == nil {
		return nil, errors.New("only a member can invite a hospital or an organiser; use a member's settings")
	}
	c, err := New(trust)
	if err != nil {
		return nil, err
	}
	own := trust.Card(member).ApiAddress
	if !isAddress(own) {
		return nil, fmt.Errorf("the address of %s cannot go into a code; correct it in the trust file", member.Card.Name)
	}
	others := slices.DeleteFunc(slices.Clone(c.Addresses), func(address string) bool { return address == own })
	c.Addresses = append([]string{own}, others[:min(len(others), len(c.Addresses)-1)]...)
	signed := inviter.Sign(trust.ID, &wire.Grant{Code: c.Key().Public(), ExpiresMs: expires.UnixMilli()})
	c.grant = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, member.Id), uint64(expires.UnixMilli())), signed.Signature...)
	return c, nil
}

// ParseToAsk is [Parse] for such a code.
func ParseToAsk(text string) (*Code, error) {
	text = unwrap(text)
	switch {
	case strings.HasPrefix(text, prefix):
		return nil, errors.New(`this is a team's code, for "tallyboard join"; ask a member of the consortium for one that starts with ` + askPrefix)
	case !strings.HasPrefix(text, askPrefix):
		return nil, errors.New("this is not a member's code, which starts with " + askPrefix + "; copy all of it, and nothing else, from the member's message")
	}
	return parse(text, askPrefix, grantBytes)
}

// Grant returns what the inviting member signed, given the trust file that such a code pins.
func (c *Code) Grant(trust *identity.Trust) *wire.Signed {
	inviter := identity.ByID(identity.PastAndPresent(trust.Latest()), binary.BigEndian.Uint32(c.grant))
	return &wire.Signed{
		Author:    inviter.GetCard().GetKey(),
		Payload:   wire.Encode(&wire.Grant{Code: c.Key().Public(), ExpiresMs: int64(binary.BigEndian.Uint64(c.grant[4:]))}),
		Signature: c.grant[12:],
	}
}

// Package invitation makes and reads the codes with which teams join a challenge, and those with which hospitals and organisers ask to join.
//
// An organiser makes each with [New], puts its public key on the ledger, and sends [Code.Text] to one team.
// The team reads that with [Parse]. "Invitation codes" in docs/reference/protocol/entries.md gives the format.
// A member makes the other kind with [NewToAsk]. That is on no ledger, and admits nobody.
package invitation

import (
	"bytes"
	"crypto/rand"
	"encoding/base32"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"strings"
	"unicode"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// MaxTextBytes bounds a code, with whatever an e-mail program has added to it.
	MaxTextBytes = 16 << 10

	prefix       = "tb1"
	secretBytes  = 20
	checkBytes   = 4
	maxAddresses = 8
)

var encoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// Neither quotes the text, which may hold most of a secret.
var (
	errNoCode  = errors.New("this is not an invitation code, which starts with " + prefix + "; copy all of it, and nothing else, from the organiser's message")
	errDamaged = errors.New("this invitation code is damaged or cut short; copy all of it, and nothing else, from the message that it came in")
)

// Code lets one team into a challenge.
type Code struct {
	// Pin is the hash of the organiser's encoded trust file.
	Pin []byte
	// Addresses are those of members that can serve that file.
	Addresses []string

	secret [secretBytes]byte
	grant  []byte // in a code to ask with: see ask.go
}

// New returns a fresh code that pins a trust file. It names f+1 members, so that one of them is sound, but never more than eight.
func New(trust *identity.Trust) (*Code, error) {
	c, cards := &Code{Pin: wire.Hash(wire.Encode(trust.Genesis))}, trust.Cards()
	rand.Read(c.secret[:])
	for _, place := range mathrand.Perm(len(cards))[:min(identity.Faulty(len(cards))+1, maxAddresses)] {
		if !isAddress(cards[place].ApiAddress) {
			return nil, fmt.Errorf("the address of %s cannot go into a code; correct it in the trust file", cards[place].Name)
		}
		c.Addresses = append(c.Addresses, cards[place].ApiAddress)
	}
	return c, nil
}

func isAddress(address string) bool {
	_, _, err := net.SplitHostPort(address)
	return err == nil && len(address) <= math.MaxUint8
}

// Key returns the key that signs the code's redemption. The ledger knows the code by its public half.
func (c *Code) Key() *identity.Key {
	return identity.KeyFromSeed([32]byte(wire.Digest("code key", c.secret[:])))
}

// Text returns the code as it is sent to a team.
func (c *Code) Text() string {
	body := slices.Concat(c.secret[:], c.Pin, c.grant)
	for _, address := range c.Addresses {
		body = append(append(body, byte(len(address))), address...)
	}
	if c.grant != nil {
		return textOf(askPrefix, body)
	}
	return textOf(prefix, body)
}

func textOf(prefix string, body []byte) string {
	return prefix + encoding.EncodeToString(slices.Concat(body, wire.Digest("code", body)[:checkBytes]))
}

// Parse reads a code, however it was wrapped, quoted, padded or capitalised on its way.
func Parse(text string) (*Code, error) {
	text = unwrap(text)
	switch {
	case strings.HasPrefix(text, askPrefix):
		return nil, errors.New(`this is a member's code, for "tallyboard hospital ask" or "tallyboard challenge propose"; a team gets its own from the organiser`)
	case !strings.HasPrefix(text, prefix):
		return nil, errNoCode
	}
	return parse(text, prefix, 0)
}

func parse(text, prefix string, grantBytes int) (*Code, error) {
	data, err := encoding.DecodeString(text[len(prefix):])
	if err != nil || len(data) <= secretBytes+wire.HashSize+grantBytes+checkBytes {
		return nil, errDamaged
	}
	body := data[:len(data)-checkBytes]
	if textOf(prefix, body) != text {
		return nil, errDamaged
	}
	rest := bytes.NewBuffer(body)
	c := &Code{secret: [secretBytes]byte(rest.Next(secretBytes)), Pin: rest.Next(wire.HashSize)}
	c.grant = append(c.grant, rest.Next(grantBytes)...)
	for rest.Len() > 0 {
		length := int(rest.Next(1)[0])
		address := string(rest.Next(length))
		if len(address) != length || !isAddress(address) || len(c.Addresses) == maxAddresses {
			return nil, errDamaged
		}
		c.Addresses = append(c.Addresses, address)
	}
	return c, nil
}

// unwrap keeps only letters and digits. "=20" is how raw e-mail writes a space at the end of a line. It keeps nothing of a text that is too long.
func unwrap(text string) string {
	if len(text) > MaxTextBytes {
		return ""
	}
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII || !(unicode.IsLetter(r) || unicode.IsDigit(r)) {
			return -1
		}
		return unicode.ToLower(r)
	}, strings.ReplaceAll(text, "=20", ""))
}

package link

import (
	"bytes"
	"crypto/tls"
	"errors"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
)

// ErrOtherKey is how one end of a [Pair] refuses the other.
var ErrOtherKey = errors.New("the other end has another key than was given for it")

// Pair returns the TLS settings, for either end, of a connection between two parties who know each other's keys and talk to nobody else.
func Pair(self *identity.Key, peer []byte) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{certificate(self)},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// The check below, against a pinned key, takes the place of the usual one.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if key := peerKey(&state); key == nil || !bytes.Equal(key, peer) {
				return ErrOtherKey
			}
			return nil
		},
	}
}

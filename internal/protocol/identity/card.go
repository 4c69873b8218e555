package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net"
	"regexp"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,47}$`)

// CheckName refuses a name that would be unsafe in a path, a URL, a terminal or a spreadsheet.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return wire.Refuse(wire.Reason_REASON_MALFORMED,
			"%.60q cannot be a name; use up to 48 of a-z, 0-9, - and _, starting with a letter or digit", name)
	}
	return nil
}

// DealKey returns the key with which a member decrypts its deals in key generation.
func (k *Key) DealKey() *dkg.PrivateKey { return dkg.NewPrivateKey(k.Derive("deal key")) }

// Card returns the public card of a hospital or an organiser.
func (k *Key) Card(name string) *wire.Card { return &wire.Card{Name: name, Key: k.Public()} }

// TeamCard returns the public card of a team. It is signed, since one organiser's word puts it on the
// ledger, where a key has one role and one name for good. It takes several members to admit other cards.
func (k *Key) TeamCard(name string) *wire.Card {
	card := k.Card(name)
	card.TeamSignature = ed25519.Sign(k.Signer(), teamDigest(card))
	return card
}

func teamDigest(card *wire.Card) []byte { return wire.Digest("team", []byte(card.Name), card.Key) }

// MemberCard returns the public card of a member that can be reached at these addresses.
func (k *Key) MemberCard(name, apiAddress, ledgerAddress string) *wire.Card {
	card := k.Card(name)
	card.VoteKey = k.VoteKey().Public().(ed25519.PublicKey)
	card.LinkKey = k.LinkKey().Public().(ed25519.PublicKey)
	dealKey := k.DealKey().Public()
	card.DealKey = dealKey[:]
	card.ApiAddress, card.LedgerAddress = apiAddress, ledgerAddress
	return card
}

// CheckCard checks the card of a hospital or an organiser.
func CheckCard(card *wire.Card) error {
	if err := CheckName(card.GetName()); err != nil {
		return err
	}
	if len(card.Key) != ed25519.PublicKeySize {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "the card of %s has no valid key; ask its owner for it again", card.Name)
	}
	if !proto.Equal(card, &wire.Card{Name: card.Name, Key: card.Key}) {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "the card of %s is a member's or a team's; each role needs a key of its own", card.Name)
	}
	return nil
}

// Bare returns only the name and the key of a card.
func Bare(card *wire.Card) *wire.Card { return &wire.Card{Name: card.GetName(), Key: card.GetKey()} }

// CheckTeamCard checks the card of a team.
func CheckTeamCard(card *wire.Card) error {
	signed := Bare(card)
	if err := CheckCard(signed); err != nil {
		return err
	}
	signed.TeamSignature = card.TeamSignature
	if !proto.Equal(card, signed) || !isSigned(card.Key, teamDigest(card), card.TeamSignature) {
		return wire.Refuse(wire.Reason_REASON_BAD_SIGNATURE, "the card of %s is not a team's; its owner makes one with \"tallyboard keygen team\"", card.Name)
	}
	return nil
}

// CheckMemberCard checks the card of a member.
func CheckMemberCard(card *wire.Card) error {
	if err := CheckCard(Bare(card)); err != nil {
		return err
	}
	_, err := dkg.ParseDealKey(card.DealKey)
	if err != nil || len(card.TeamSignature) > 0 || len(card.VoteKey) != ed25519.PublicKeySize || len(card.LinkKey) != ed25519.PublicKeySize {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "the card of %s is not a member's; make it with \"tallyboard keygen member\"", card.Name)
	}
	for _, address := range []string{card.ApiAddress, card.LedgerAddress} {
		if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" {
			return wire.Refuse(wire.Reason_REASON_MALFORMED, "the address %.60q on the card of %s is not HOST:PORT", address, card.Name)
		}
	}
	return nil
}

// ReadCard reads a file that holds a card as JSON. It does not check the card.
func ReadCard(path string) (*wire.Card, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading a card (its owner makes it with \"tallyboard keygen\"): %w", err)
	}
	card := new(wire.Card)
	// The parser's message is left out: it would quote a key file that was given by mistake.
	if protojson.Unmarshal(data, card) != nil {
		return nil, fmt.Errorf("%s is not a card; give the .card file that \"tallyboard keygen\" wrote", path)
	}
	return card, nil
}

// EncodeJSON returns the content of the file of a card or a genesis.
func EncodeJSON(m proto.Message) ([]byte, error) {
	data, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
	if err != nil {
		return nil, err
	}
	var out bytes.Buffer
	err = json.Indent(&out, data, "", "  ")
	return append(out.Bytes(), '\n'), err
}

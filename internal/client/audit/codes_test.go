package audit_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestRecordFollowsInvitationCodes(t *testing.T) {
	spec := ledgertest.Found(1, 1).Spec("sepsis")
	code := func(number uint32, expiresMs int64, team string) *wire.Code {
		return &wire.Code{Challenge: "sepsis", Number: number, ExpiresMs: expiresMs, Team: team}
	}
	withdrawn := changed(code(1, 100, ""), func(c *wire.Code) { c.Withdrawn = true })
	for flaw, history := range map[string][]*wire.Code{
		"":                     {code(1, 100, ""), code(1, 100, "ada")},
		"good again":           {code(1, 100, "ada"), code(1, 100, "")},
		"expired":              {code(1, 99, ""), code(1, 99, "ada")},
		"prolonged":            {code(1, 99, ""), code(1, 100, "ada")},
		"withdrawn":            {withdrawn, code(1, 100, "ada")},
		"withdrawn with all":   {code(0, 100, ""), code(0, 100, "ada")},
		"used without a place": {code(1, 100, ""), code(1, 100, "bob")},
		"an uncounted team":    nil,
	} {
		record := audit.NewRecord()
		write := func(key string, value proto.Message) {
			ledgertest.Must(0, record.Observe(&wire.Checkpoint{TimeMs: 100}, []merkle.Write{{Key: []byte(merkletree.ValuePrefix + key), Value: wire.Encode(value)}}))
		}
		write("challenge/sepsis", &wire.Challenge{Spec: spec, Teams: uint32(min(len(history), 1)), CodesWithdrawn: 1})
		write("panel/sepsis/test", &wire.Panel{Challenge: "sepsis"})
		write("team/ada", &wire.Team{Card: &wire.Card{Name: "ada"}, Challenges: []string{"sepsis"}})
		for _, state := range history {
			write("code/01", state)
		}
		if names, findings := failed(record.Check()); slices.Contains(names, "invitations") != (flaw != "") {
			t.Errorf("%q: the findings are %s", flaw, findings)
		}
	}
}

package audit_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/client/audit"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestABaseMustKeepWhatAnEarlierAuditSaw(t *testing.T) {
	c := lt.New(1)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	c.Pretend("ada", "sepsis", "first")
	audited, seen := c.At, c.Store.Values()
	c.Pretend("ada", "sepsis", "second")
	for name, test := range map[string]struct {
		prefix string
		change func([]byte) []byte
		fails  string
	}{
		"an honest base": {},
		"another score": {"tally/1", func(value []byte) []byte {
			tally := lt.Must(wire.Decode[wire.Tally](value))
			tally.Result.Counts[0]++
			return wire.Encode(tally)
		}, "seals"},
		"other records": {"enrolment/", func(value []byte) []byte {
			enrolment := lt.Must(wire.Decode[wire.Enrolment](value))
			enrolment.Commitment[0]++
			return wire.Encode(enrolment)
		}, "test sets"},
	} {
		state := c.Store.Values()
		if test.change != nil {
			i := slices.IndexFunc(state, func(w merkle.Write) bool { return bytes.HasPrefix(w.Key, []byte(test.prefix)) })
			state[i].Value = test.change(state[i].Value)
		}
		earlier := lt.Must(audit.ResumeRecord(audited, seen, new(audit.Past)))
		names, findings := failed(lt.Must(earlier.AtBase(audited.Height, c.At, state, nil)).Check())
		if (len(names) == 0) != (test.fails == "") || (test.fails != "" && !slices.Contains(names, test.fails)) {
			t.Errorf("%s gives %v:\n%s", name, names, findings)
		}
	}
}

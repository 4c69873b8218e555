package ledger_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestNoAmendmentAllowsFilesThatNeedConsent(t *testing.T) {
	for _, c := range []struct {
		from, to uint32
		allowed  bool
	}{{1 << 20, form.UsualModelBytes, true}, {1 << 20, form.UsualModelBytes + 1, false}, {400 << 20, 401 << 20, false}, {400 << 20, 400 << 20, true}} {
		spec := ledgertest.New(4).Spec("large")
		spec.MaxModelBytes = c.from
		if _, err := ledger.Amended(spec, &wire.Amendment{MaxModelBytes: c.to, Title: new("another")}); (err == nil) != c.allowed {
			t.Errorf("from %d bytes to %d: %v", c.from, c.to, err)
		}
	}
}

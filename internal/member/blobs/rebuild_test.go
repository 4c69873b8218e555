package blobs

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
)

var denial = connect.NewError(connect.CodeNotFound, ErrMissing)

// withholding peers all lack every report but one, for which they have other answers.
type withholding struct {
	Peers
	report  []byte
	answers []error
}

func (w withholding) FetchEvidence(_ context.Context, _, hash []byte, _ []uint32) ([]byte, error) {
	if bytes.Equal(hash, w.report) {
		return nil, errors.Join(w.answers...)
	}
	return nil, errors.Join(denial, denial, denial)
}

func TestOnlyAQuorumsWordShowsThatABlobIsLost(t *testing.T) {
	silent, busy := context.DeadlineExceeded, link.Busy("it is busy", time.Second)
	for name, test := range map[string]struct {
		answers    []error
		unanswered bool
	}{
		"all lack it":                  {[]error{denial, denial, denial}, false},
		"one is away":                  {[]error{denial, denial, silent}, false},
		"one is away, and one lies":    {[]error{denial, link.ErrOtherBytes, silent}, false},
		"the line is full":             {[]error{silent, silent, silent}, true},
		"one denies, and two are busy": {[]error{denial, busy, busy}, true},
	} {
		c := scored(t, 1)
		k := c.keepers[0]
		k.Peers = withholding{k.Peers, c.Tally(1).Seal.Reports[2], test.answers}
		rebuild := k.NewRebuild()
		_, missing, err := rebuild.Pass(t.Context())
		lt.Must(0, err)
		if missing != 1 || rebuild.Unanswered() != test.unanswered {
			t.Errorf("if %s: %d are missing, and unanswered is %t", name, missing, rebuild.Unanswered())
		}
	}
}

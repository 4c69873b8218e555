package tallies_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestATeamHasTheSharesBeforeTheDiskDoesAndTheLedgerOnlyAfter(t *testing.T) {
	r := newRig(t)
	r.Worker.Blobs.Fail = func(error) {}
	number := r.save()
	r.sealWithout(number)
	r.Await("its share", func() bool { return len(r.sharesSent()) > 0 })
	id := r.Tally(number).Id
	pack := lt.Must(filepath.Glob(filepath.Join(r.Worker.Blobs.Dir, "*", hex.EncodeToString(id))))[0]
	lt.Must(0, errors.Join(os.Remove(pack), os.Mkdir(pack, 0o700))) // so nothing can be stored
	for _, member := range []uint32{1, 2} {
		r.TakeShare(r.Roster().Members[member], r.Share(number, member, r.Sum(number)))
	}
	decryption := lt.Must(r.AwaitPlaintext(t.Context(), number))
	if set, err := r.SharesOf(id, decryption); err != nil || !bytes.Equal(wire.Hash(set), decryption.ShareSet) {
		t.Errorf("the team does not get the shares: %v", err)
	}
	began := time.Now()
	r.Await("any vouch", func() bool { return time.Since(began) > 300*time.Millisecond })
	if ledger.HasClaimed(r.progress(number), 0) {
		t.Error("it has vouched for shares that are not on its disk")
	}
}

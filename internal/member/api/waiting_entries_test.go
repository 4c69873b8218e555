package api

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member approves one large motion after another, and hangs up. No block comes, and each entry is kept for a minute.
func TestOneKeysEntriesThatWaitForABlockTakeLittleMemory(t *testing.T) {
	r := newRig(t)
	api, spec := r.public(), r.Spec("wide")
	for i := range 8000 {
		spec.Features = append(spec.Features, fmt.Sprintf("%029d", i))
	}
	began, kept := time.Now(), 0
	for i := range 80 {
		spec.Name = fmt.Sprint("wide-", i)
		entry := r.Approve(3, lt.ChallengeMotion(spec))
		ctx, hangUp := context.WithCancel(t.Context())
		go func() {
			for !r.Submitter.Carries(entry) && wait.For(ctx, time.Millisecond) {
			}
			hangUp()
		}()
		_, err := api.Post(ctx, lt.Must(wire.Decode[wire.Signed](entry)))
		hangUp()
		if r.Submitter.Carries(entry) {
			kept += len(entry)
		} else if link.RetryAfter(err) == 0 {
			t.Fatalf("entry %d is not kept, and its author was told: %v", i, err)
		}
	}
	if most := 8<<20 + int(time.Since(began).Seconds()*(200<<10)); kept < 4<<20 || kept > most {
		t.Errorf("it keeps %d KiB of one key's entries, and may keep from 4096 to %d", kept>>10, most>>10)
	}
}

package replica

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member stops some blocks after its last certificate. Those blocks add, change and delete records.
func TestACertifiedStateCanBeGivenAfterARestart(t *testing.T) {
	n := newNetwork(t)
	n.Consortium = lt.NewWith(n.Trust, map[string]*identity.Key{lt.MemberName(0): n.Member(0), lt.MemberName(1): n.Member(1), lt.MemberName(2): n.Member(2), lt.MemberName(3): n.Member(3)})
	n.Launch(n.Spec("sepsis"), []uint64{10, 10, 10, 10, 10}, "ada")
	for round := range 4 {
		for n.replicas[0].Head().Height < n.At.Height {
			n.advance(1, 2, 0)
		}
		n.deliverAll()
		certified := n.At
		n.Score("ada", "sepsis", fmt.Sprint("model ", round))
		for r := n.replicas[0]; r.Head().Height < n.At.Height; {
			n.advance(0, 1, 2)
		}

		restarted := lt.Must(Open(n.replicas[0].Config))
		var parts []*wire.SnapshotPart
		lt.Must(0, restarted.CertifiedSnapshot(func(part *wire.SnapshotPart) error { parts = append(parts, part); return nil }))
		if !proto.Equal(parts[0].Checkpoint, certified) || len(parts[0].Endorsements) != 3 || restarted.Recent(certified.Height) == nil {
			t.Fatalf("it gives height %d, and not the certified %d", parts[0].Checkpoint.Height, certified.Height)
		}
		restarted.Close()
		db := lt.Must(statedb.Open(t.TempDir()))
		if err := Restore(db, certified, func() (*wire.SnapshotPart, error) { parts = parts[1:]; return parts[0], nil }); err != nil {
			t.Errorf("%d blocks back: %v", n.At.Height-certified.Height, err)
		}
		db.Close()
	}
}

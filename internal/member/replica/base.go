package replica

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The base is the last state under earlier rules. No block of today's leads to it, so an audit must start there, and so must
// a member that is behind it. Every database of an upgraded ledger keeps it for good, as the parts of a snapshot.

const basePrefix = "base/"

func baseKey(part uint32) string { return fmt.Sprintf("%s%08d", basePrefix, part) }

// KeepBase makes a database's present state its base, in the place of any earlier one. Every member comes to the same parts. The next sync keeps them.
func KeepBase(db *statedb.DB, at *wire.Checkpoint) error {
	if err := db.ClearAndPut(basePrefix, nil); err != nil {
		return err
	}
	snapshot, err := db.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.Release()
	var parts uint32
	return sendState(&wire.SnapshotPart{Checkpoint: at}, rewound{later: snapshot}, func(part *wire.SnapshotPart) error {
		parts++
		return db.PutAllUnsynced(statedb.Values{baseKey(parts - 1): wire.Encode(part)})
	})
}

// BasePart returns one part of a database's base, or nil if there is no such part.
func BasePart(db *statedb.DB, part uint32) (*wire.SnapshotPart, error) {
	stored, err := db.Value(baseKey(part))
	if stored == nil {
		return nil, err
	}
	return wire.Decode[wire.SnapshotPart](stored)
}

// CopyBase gives a database the base of the one that it replaces, if that has any. The next sync keeps it.
func CopyBase(from, to *statedb.DB) error {
	for part := uint32(0); ; part++ {
		stored, err := from.Value(baseKey(part))
		if stored == nil {
			return err
		}
		if err := to.PutAllUnsynced(statedb.Values{baseKey(part): stored}); err != nil {
			return err
		}
	}
}

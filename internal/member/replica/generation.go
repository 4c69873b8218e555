package replica

import (
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// generationKey holds a certificate with nothing but the recoveries that lead to the database's generation.
const generationKey = "generation"

// GenerationIn returns the generation in which a database's next block is decided.
func GenerationIn(db *statedb.DB) (checkpoint.Generation, error) {
	stored, err := db.Value(generationKey)
	if stored == nil {
		return nil, err
	}
	kept, err := wire.Decode[wire.Certificate](stored)
	return kept.GetRecoveries(), err
}

// GenerationValues returns what to store to put a database in a generation after the first. The recovery certifies its base.
func GenerationValues(g checkpoint.Generation) statedb.Values {
	return statedb.Values{
		generationKey:    wire.Encode(&wire.Certificate{Recoveries: g}),
		certificateKey:   wire.Encode(&wire.Certificate{Checkpoint: g.Plan().Base}),
		highWaterMarkKey: nil,
	}
}

// Generation returns the one in which the next block is decided. It is the same for as long as the replica is open.
func (r *Replica) Generation() checkpoint.Generation { return r.generation }

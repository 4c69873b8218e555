package replica

import (
	"bytes"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/protofield"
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

// A recovery uses the numbers of tallies, ceremonies and heights again, and anyone may post a signed entry. So whatever speaks by those
// names its generation, and counts in no other. A lost vouch would publish its counts for another tally, and a lost deal would pass for a lie.
var errOtherGeneration = wire.Refuse(wire.Reason_REASON_REPLAYED, "this was not signed since the ledger's last recovery")

var (
	vouchField          = wire.FieldOf(new(wire.Entry), "vouch")
	dealingField        = wire.FieldOf(new(wire.Entry), "dealing")
	workingField        = wire.FieldOf(new(wire.Entry), "working")
	unreachableField    = wire.FieldOf(new(wire.Entry), "unreachable")
	twoCommitmentsField = wire.FieldOf(new(wire.Entry), "two_commitments")
	falseCoinShareField = wire.FieldOf(new(wire.Entry), "false_coin_share")
	commitmentsField    = wire.FieldOf(new(wire.Vouch), "commitments")
	tallyField          = wire.FieldOf(new(wire.ResultCommitment), "tally")
	generationField     = wire.FieldOf(new(wire.Entry), "generation") // a commitment's and a coin's share's have the same number
)

// isOfOtherGeneration reports whether an entry, or something signed that it brings, must name this generation and does not.
// Like [expiryOf] it decodes nothing.
func (r *Replica) isOfOtherGeneration(entry []byte) bool {
	id := r.generation.ID()
	if len(id) == 0 {
		return false // no block has been given up
	}
	payloadOf := func(signed []byte) []byte { return protofield.First(signed, payloadField).Contents }
	isOther := func(signed []byte) bool {
		return !bytes.Equal(protofield.First(payloadOf(signed), generationField).Contents, id)
	}
	isOtherCommitment := func(f protofield.Field) bool {
		return protofield.First(payloadOf(f.Contents), tallyField).Varint != 0 && isOther(f.Contents)
	}
	isOtherEntry := isOther(entry)
	return anyField(payloadOf(entry), func(step protofield.Field) bool {
		switch step.Number {
		case dealingField, workingField, unreachableField:
			return isOtherEntry
		case vouchField:
			return isOtherEntry || anyField(step.Contents, func(f protofield.Field) bool { return f.Number == commitmentsField && isOtherCommitment(f) })
		case twoCommitmentsField:
			return anyField(step.Contents, isOtherCommitment)
		case falseCoinShareField:
			return isOther(step.Contents)
		}
		return false
	})
}

func anyField(message []byte, is func(protofield.Field) bool) bool {
	for {
		field, rest, ok := protofield.Cut(message)
		if !ok || is(field) {
			return ok
		}
		message = rest
	}
}

// applyInGeneration runs a block without the entries of other generations, which it refuses. The rules cannot, since the state
// does not hold its generation. Members keep only the entries that were accepted, so an audit comes to the same state.
func (r *Replica) applyInGeneration(s *state, block *wire.Block) (*ledger.Outcome, error) {
	var refused []int
	rest := &wire.Block{Height: block.Height, TimeMs: block.TimeMs, Proposer: block.Proposer, Recovered: block.Recovered, MayHaveLost: block.MayHaveLost}
	for i, entry := range block.Entries {
		if r.isOfOtherGeneration(entry) {
			refused = append(refused, i)
		} else {
			rest.Entries = append(rest.Entries, entry)
		}
	}
	outcome, err := ledger.Apply(s.memo, s.at, rest)
	if err != nil {
		return nil, err
	}
	for _, i := range refused {
		outcome.Verdicts = slices.Insert(outcome.Verdicts, i, errOtherGeneration)
	}
	return outcome, nil
}

// VouchEntry returns the entry in which this member gives a vouch.
func (r *Replica) VouchEntry(vouch *wire.Vouch) *wire.Entry {
	return &wire.Entry{Generation: r.generation.ID(), Step: &wire.Entry_Vouch{Vouch: vouch}}
}

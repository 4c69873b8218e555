package replica

import (
	"encoding/json"

	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// gapsKey lists the spans of blocks that a restored replica lacks, in order.
const gapsKey = "gaps"

// A mark is a height, and the hash chain over all blocks up to it.
type mark struct {
	Height  uint64
	History []byte
}

func markOf(at *wire.Checkpoint) mark { return mark{at.Height, at.History} }

// A span is the blocks after one mark, up to another. Hashing them onto the first mark must give
// the second, so a span can be checked without any other block.
type span struct{ Before, Last mark }

func (s span) empty() bool { return s.Before.Height >= s.Last.Height }

// within returns the part of s that lies in other.
func (s span) within(other span) span {
	if other.Before.Height > s.Before.Height {
		s.Before = other.Before
	}
	if other.Last.Height < s.Last.Height {
		s.Last = other.Last
	}
	return s
}

// without returns the parts of spans that lie outside cut.
func without(spans []span, cut span) (left []span) {
	for _, s := range spans {
		for _, side := range []span{{s.Before, cut.Before}, {cut.Last, s.Last}} {
			if part := s.within(side); !part.empty() {
				left = append(left, part)
			}
		}
	}
	return left
}

func gapsIn(db *statedb.DB) (gaps []span, _ error) {
	stored, err := db.Value(gapsKey)
	if stored == nil {
		return nil, err
	}
	err = json.Unmarshal(stored, &gaps)
	return gaps, err
}

func setGaps(db *statedb.DB, gaps ...span) error {
	stored, _ := json.Marshal(gaps) // never fails
	return db.Put(gapsKey, stored)
}

// heldIn returns the spans of blocks that a database has.
func heldIn(db *statedb.DB) ([]span, error) {
	_, head, err := db.Head()
	if err != nil {
		return nil, err
	}
	at, err := wire.Decode[wire.Checkpoint](head)
	if err != nil {
		return nil, err
	}
	gaps, err := gapsIn(db)
	held := []span{{Last: markOf(at)}}
	for _, gap := range gaps {
		held = without(held, gap)
	}
	return held, err
}

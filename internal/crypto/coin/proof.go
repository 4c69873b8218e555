package coin

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// A proof of a coin is V, and then t members' IDs and shares, in rising order of ID.
// Because it states V, a verifier need not interpolate: V = Σ λ_i D_i is one more
// equation in its batch.
const entrySize = 4 + ShareSize

// ProofSize returns the length of the proof of a coin from so many shares, in bytes.
func ProofSize(shares int) int { return group.PointSize + shares*entrySize }

// Pieces cuts a proof, which may be any bytes, into V and each member's entry. Proofs of one toss repeat those.
func Pieces(proof []byte) [][]byte {
	if len(proof) < group.PointSize {
		return nil
	}
	return slices.AppendSeq([][]byte{proof[:group.PointSize]}, slices.Chunk(proof[group.PointSize:], entrySize))
}

// ErrProof is the verdict on a well-formed proof that fails.
var ErrProof = errors.New("the coin is not what the members' shares of this toss give")

// Combine returns the value of the toss and a proof of it, given the checked shares
// of at least t members, or else [tally.ErrTooFewShares]. Nil entries and a member's
// second share are passed over, so the result of [Toss.CheckShares] can be used as it is.
func (t *Toss) Combine(shares []*Share) (Value, []byte, error) {
	shares = slices.DeleteFunc(slices.Clone(shares), isNil)
	for _, s := range shares {
		if !bytes.Equal(s.toss.name, t.name) || !s.toss.key.Equal(t.key) {
			return Value{}, nil, fmt.Errorf("coin: the share of member %d was checked against another toss", s.member)
		}
	}
	slices.SortFunc(shares, func(a, b *Share) int { return cmp.Compare(a.member, b.member) })
	shares = slices.CompactFunc(shares, func(a, b *Share) bool { return a.member == b.member })
	if len(shares) < t.need {
		return Value{}, nil, fmt.Errorf("coin: %w: %d members of the %d needed", tally.ErrTooFewShares, len(shares), t.need)
	}
	shares = shares[:t.need]

	d := lists.Map(shares, func(s *Share) group.Point { return *s.d })
	proof := new(group.Point).VarTimeMultiScalarMult(lagrange(shares), d).AppendTo(make([]byte, 0, ProofSize(len(shares))))
	for _, s := range shares {
		proof = append(binary.LittleEndian.AppendUint32(proof, s.member), s.bytes...)
	}
	return t.ValueOf(proof[:group.PointSize]), proof, nil
}

func lagrange(shares []*Share) []group.Scalar {
	return shamir.Lagrange(lists.Map(shares, func(s *Share) uint32 { return s.member }))
}

// A Claim is a proof, with the toss that it must be checked against.
type Claim struct {
	Toss  *Toss
	Proof []byte
}

// Verify checks the proofs of any mix of tosses in one batch. For each i, either
// values[i] is the coin, or errs[i] says what is wrong. Each verdict is that of
// checking the proof alone.
//
// Any t good shares give the same V. So a proof adds nothing to the batch if
// its V and all its shares are there already or have passed before, for the very same *Toss.
func Verify(claims []Claim) (values []Value, errs []error) {
	values, errs = make([]Value, len(claims)), make([]error, len(claims))
	var all batch
	added := parts{}
	for i, c := range claims {
		if added.cover(c) {
			continue
		}
		var p *parsedProof
		p, errs[i] = c.parse()
		if errs[i] == nil {
			p.addTo(&all)
			added.add(c)
		}
	}
	allHold := all.holds()
	for i, c := range claims {
		switch {
		case errs[i] != nil:
			errs[i] = fmt.Errorf("coin: %w", errs[i])
		case allHold || c.holds():
			values[i] = c.Toss.ValueOf(c.Proof[:group.PointSize])
			c.Toss.remember(c.Proof)
		default:
			errs[i] = ErrProof
		}
	}
	return values, errs
}

// parts has the V and the entries of well-formed proofs.
type parts map[part]bool

type part struct {
	toss  *Toss
	bytes string
}

func (p parts) add(c Claim) {
	for _, piece := range Pieces(c.Proof) {
		p[part{c.Toss, string(piece)}] = true
	}
}

func (p parts) has(t *Toss, piece []byte) bool {
	t.good.mu.Lock()
	defer t.good.mu.Unlock()
	return t.good.all[string(piece)] || p[part{t, string(piece)}]
}

// goodPieces has those of a toss's proofs that have passed.
type goodPieces struct {
	mu  sync.Mutex
	all map[string]bool
}

// remember has room for V and one share from each member. A liar can make any number of good ones.
func (t *Toss) remember(proof []byte) {
	most := 1 + len(t.key.Members())
	t.good.mu.Lock()
	defer t.good.mu.Unlock()
	for _, piece := range Pieces(proof) {
		if !t.good.all[string(piece)] && len(t.good.all) < most {
			lists.Put(&t.good.all, string(piece), true)
		}
	}
}

// cover reports whether a proof is well formed, and made only of these parts and of those that have passed.
func (p parts) cover(c Claim) bool {
	if len(c.Proof) != ProofSize(c.Toss.need) || !p.has(c.Toss, c.Proof[:group.PointSize]) {
		return false
	}
	previous := int64(-1)
	for entry := range slices.Chunk(c.Proof[group.PointSize:], entrySize) {
		member := int64(binary.LittleEndian.Uint32(entry))
		if member <= previous || !p.has(c.Toss, entry) {
			return false
		}
		previous = member
	}
	return true
}

type parsedProof struct {
	toss   *Toss
	v      *group.Point
	shares []*Share
}

func (c Claim) parse() (*parsedProof, error) {
	need := c.Toss.need
	if len(c.Proof) != ProofSize(need) {
		return nil, fmt.Errorf("wrong length: %d bytes, want %d", len(c.Proof), ProofSize(need))
	}
	// Decoding is the larger part of the cost, and is quickest on many points at once.
	entries := slices.Collect(slices.Chunk(c.Proof[group.PointSize:], entrySize))
	encodings := append(make([]byte, 0, len(c.Proof)), c.Proof[:group.PointSize]...)
	for _, entry := range entries {
		encodings = append(encodings, entry[4:][:sharePoints]...)
	}
	points := make([]group.Point, 1+3*need)
	if err := group.DecodePoints(points, encodings); err != nil {
		return nil, err
	}
	p := &parsedProof{toss: c.Toss, v: &points[0]}
	for i, entry := range entries {
		member := binary.LittleEndian.Uint32(entry)
		if i > 0 && member <= p.shares[i-1].member {
			return nil, fmt.Errorf("member IDs must rise, but %d follows %d", member, p.shares[i-1].member)
		}
		share, err := c.Toss.newShare(member, entry[4:], points[1+3*i:])
		if err != nil {
			return nil, err
		}
		p.shares = append(p.shares, share)
	}
	return p, nil
}

// addTo adds the shares' equations to a batch, and V = Σ λ_i D_i.
func (p *parsedProof) addTo(b *batch) {
	w, onD := group.RandomWeight(), lagrange(p.shares)
	b.terms.Add(w, p.v)
	w.Negate(w)
	for i := range onD {
		onD[i].Multiply(&onD[i], w)
	}
	b.addShares(p.toss, p.shares, onD)
}

func (c Claim) holds() bool {
	p, err := c.parse()
	if err != nil {
		return false
	}
	var alone batch
	p.addTo(&alone)
	return alone.holds()
}

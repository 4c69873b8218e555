package tally

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// MaxCount bounds what a sum's counts could add up to, and so the time that
// decrypting takes: about 10 ms for a count of 2^32, and 16 times that for 2^36.
const MaxCount = 1 << 36

// A Sum is the total of a cohort's checked reports, and the only thing that a
// member can share. It is immutable and safe for concurrent use.
type Sum struct {
	key     *Key
	context []byte
	a, b    []group.Point // the halves of its ciphertexts
	bounds  []uint64
	digest  [digestSize]byte // binds a share to the context, the key and a

	encoding []byte // of a, and then of b
	quoted   bool   // see Key.QuotedSum

	noiseApart bool     // the second half of the ciphertexts is noise that has yet to be added, and there is no encoding
	noise      []*noise // of each report, until then
	coin       []byte   // with which it was added
}

// Sum adds up the reports of a sealed cohort, in any order. context names the
// consortium and the tally: a share made for one context fails in any other.
//
// Whether the cohort is sealed and large enough is the ledger's to say. The
// caller must not share any other sum. If the reports carry noise, call [Sum.WithNoise] next.
func (k *Key) Sum(context []byte, reports []*Report) (*Sum, error) {
	accumulator := k.NewAccumulator()
	for i, report := range reports {
		if err := accumulator.Add(report); err != nil {
			return nil, fmt.Errorf("sum: report %d: %w", i, err)
		}
	}
	return accumulator.Sum(context)
}

// Sum is [Key.Sum] for the reports on the accumulator.
func (p *Accumulator) Sum(context []byte) (*Sum, error) {
	if len(p.held) == 0 {
		return nil, errors.New("sum: there are no reports")
	}
	s := Sum{context: slices.Clone(context), a: slices.Clone(p.a), b: slices.Clone(p.b), bounds: slices.Clone(p.bounds), noiseApart: p.noisy}
	if s.noiseApart {
		for _, held := range p.held {
			s.noise = append(s.noise, held.noise)
		}
		return s.under(p.key), nil
	}
	return s.finish(p.key)
}

// finish readies a sum to be shared.
func (s Sum) finish(key *Key) (*Sum, error) {
	if slices.Max(s.bounds) > MaxCount {
		return nil, fmt.Errorf("sum: a count could pass %d, which is too large to decrypt", uint64(MaxCount))
	}
	group.VarTimeNormalise(s.a)
	s.encoding = group.AppendPoints(group.AppendPoints(nil, s.a), s.b)
	return s.under(key), nil
}

// Bytes returns the sum's ciphertexts: every A, and then every B. The caller must not change them.
func (s *Sum) Bytes() []byte { return s.encoding }

// A PackedSum is a sum without its contents, which the caller may keep anywhere. It is for a sum that waits for shares.
type PackedSum struct {
	sum    Sum
	counts int
	hash   [sha256.Size]byte // of the contents, or any ciphertext could be made to pass for a checked sum
}

// Pack is for a sum that has its noise, if any is due. The contents take 72 bytes for each count.
func (s *Sum) Pack() (_ *PackedSum, contents []byte) {
	contents = append(make([]byte, 0, len(s.encoding)+8*len(s.bounds)), s.encoding...)
	for _, bound := range s.bounds {
		contents = binary.BigEndian.AppendUint64(contents, bound)
	}
	packed := &PackedSum{*s, len(s.bounds), sha256.Sum256(contents)}
	packed.sum.a, packed.sum.b, packed.sum.bounds, packed.sum.encoding = nil, nil, nil, nil
	return packed, contents
}

// Unpack returns the sum that was packed. The caller must not change the contents afterwards.
func (p *PackedSum) Unpack(contents []byte) (*Sum, error) {
	s, n := p.sum, p.counts
	if s.noiseApart {
		return nil, fmt.Errorf("sum: %w", ErrNoiseMissing)
	}
	if sha256.Sum256(contents) != p.hash {
		return nil, errors.New("sum: these are not the contents that were packed")
	}
	s.encoding, s.bounds = slices.Clip(contents[:len(contents)-8*n]), make([]uint64, n)
	for i := range s.bounds {
		s.bounds[i] = binary.BigEndian.Uint64(contents[len(s.encoding)+8*i:])
	}
	points := make([]group.Point, 2*n)
	if err := group.DecodePoints(points, s.encoding); err != nil {
		return nil, fmt.Errorf("sum: %w", err)
	}
	s.a, s.b = points[:n], points[n:]
	return &s, nil
}

// QuotedSum returns the sum with these [Sum.Bytes] and [Sum.Coin], for someone who takes another's word for it.
// Shares and counts can be checked against it. No member can share it, since it could be any ciphertext.
func (k *Key) QuotedSum(context, encoding, coin []byte) (*Sum, error) {
	n := len(encoding) / (2 * group.PointSize)
	if n == 0 || n > MaxCiphertexts || len(encoding) != 2*n*group.PointSize {
		return nil, fmt.Errorf("sum: %d bytes are not a list of ciphertexts", len(encoding))
	}
	points := make([]group.Point, 2*n)
	if err := group.DecodePoints(points, encoding); err != nil {
		return nil, fmt.Errorf("sum: %w", err)
	}
	s := Sum{context: slices.Clone(context), a: points[:n], b: points[n:], encoding: slices.Clone(encoding), quoted: true, coin: slices.Clone(coin)}
	s.bounds = slices.Repeat([]uint64{MaxCount}, n)
	return s.under(k), nil
}

// Reshared returns the same sum, for shares from another sharing of its key.
func (s *Sum) Reshared(key *Key) (*Sum, error) {
	if key.Collective() != s.key.Collective() {
		return nil, errors.New("sum: it was made under another collective key")
	}
	return s.under(key), nil
}

func (s Sum) under(key *Key) *Sum {
	s.key = key
	t := transcript.New("sum")
	t.Append("context", s.context)
	t.Append("key", key.encoding)
	t.Append("A", s.encoding[:len(s.encoding)/2])
	s.digest = [digestSize]byte(t.Bytes("digest", digestSize))
	return &s
}

const digestSize = 32

// Key returns the sharing whose shares decrypt the sum.
func (s *Sum) Key() *Key { return s.key }

// Epoch returns that of the sharing whose shares decrypt the sum.
func (s *Sum) Epoch() uint64 { return s.key.epoch }

// Threshold returns the number of shares that decrypt the sum.
func (s *Sum) Threshold() int { return s.key.Threshold() }

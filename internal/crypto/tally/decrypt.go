package tally

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// ErrTooFewShares means that fewer than t members' shares were given. Wait for more.
var ErrTooFewShares = errors.New("too few shares")

// Decrypt returns the counts of the sum, given the checked shares of at least t
// members. Nil entries and a member's second share are passed over, so the
// result of [Sum.CheckShares] can be used as it is.
func (s *Sum) Decrypt(shares []*Share) ([]uint64, error) {
	return s.decrypt(shares, make([]uint64, len(s.bounds)))
}

// DecryptCentred is [Sum.Decrypt], but quickest when the counts are near half their bounds.
func (s *Sum) DecryptCentred(shares []*Share) ([]uint64, error) {
	middles := lists.Map(s.bounds, func(bound uint64) uint64 { return bound / 2 })
	return s.decrypt(shares, middles)
}

func (s *Sum) decrypt(shares []*Share, hints []uint64) ([]uint64, error) {
	shares, interpolate, err := s.choose(shares)
	if err != nil {
		return nil, fmt.Errorf("decrypt: %w", err)
	}
	// Each plain[j] is scale·(B_j − Σ λ_i D_ij), which needs small integers only.
	scale := interpolate.Denominator()
	d := lists.Map(shares, func(share *Share) []group.Point { return share.d })
	plain := interpolate.Remainders(s.b, d)
	counts, err := group.VarTimeLogarithms(plain, scale, s.bounds, hints)
	if err != nil {
		return nil, fmt.Errorf("decrypt: the proofs hold, yet %w: keep the evidence, for a proof is broken", err)
	}
	return counts, nil
}

// CheckCounts returns nil if counts are what [Sum.Decrypt] would return for these
// shares. It takes no logarithms and builds no table.
func (s *Sum) CheckCounts(shares []*Share, counts []uint64) error {
	shares, interpolate, err := s.choose(shares)
	if err != nil {
		return fmt.Errorf("claimed counts: %w", err)
	}
	if len(counts) != len(s.bounds) {
		return fmt.Errorf("claimed counts: there are %d, and the sum has %d", len(counts), len(s.bounds))
	}
	// B_j − Σ λ_i D_ij = m_j·G for every j. The weights are drawn after the
	// claim: with weights known beforehand, wrong counts can be made to cancel.
	var terms group.Terms
	weights, claimed := group.RandomWeights(len(counts)), make([]group.Scalar, len(counts))
	for j, count := range counts {
		if count > s.bounds[j] {
			return fmt.Errorf("claimed counts: count %d is %d, above its bound of %d", j, count, s.bounds[j])
		}
		claimed[j] = *group.ScalarFromUint64(count)
	}
	terms.AddAll(scalars.Minus(scalars.One()), weights, s.b)
	for i, share := range shares {
		terms.AddAll(&interpolate.Weights()[i], weights, share.d)
	}
	terms.Add(scalars.Dot(weights, claimed), group.Generator())
	if !new(group.Point).VarTimeSum(&terms).IsIdentity() {
		return errors.New("claimed counts: they are not what the shares decrypt to")
	}
	return nil
}

// choose returns the shares of t distinct members. Any t give the same counts;
// the lowest IDs tend to have the smallest Lagrange coefficients.
func (s *Sum) choose(shares []*Share) ([]*Share, *shamir.Combiner, error) {
	shares = slices.DeleteFunc(slices.Clone(shares), func(share *Share) bool { return share == nil })
	for _, share := range shares {
		if share.sum != s.digest {
			return nil, nil, fmt.Errorf("the share of member %d was checked against another sum", share.member)
		}
	}
	slices.SortFunc(shares, func(a, b *Share) int { return cmp.Compare(a.member, b.member) })
	shares = slices.CompactFunc(shares, func(a, b *Share) bool { return a.member == b.member })
	members := make([]uint32, s.key.Threshold())
	if len(shares) < len(members) {
		return nil, nil, fmt.Errorf("%w: %d members of the %d needed", ErrTooFewShares, len(shares), len(members))
	}
	for i := range members {
		members[i] = shares[i].member
	}
	return shares[:len(members)], shamir.Interpolator(members), nil
}

package tallyprover

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
)

const vectorsPath = "../testdata/vectors.json"

type vectorFile struct {
	Notes string   `json:"notes"`
	Cases []vector `json:"cases"`
}

type vector struct {
	Name    string         `json:"name"`
	Reason  string         `json:"reason,omitempty"`
	Key     vectors.Hex    `json:"key"`
	Context string         `json:"context,omitempty"`
	Reports []vectorReport `json:"reports,omitempty"`
	Coin    vectors.Hex    `json:"coin,omitempty"`
	Shares  []vectorShare  `json:"shares,omitempty"`
	Counts  []uint64       `json:"counts,omitempty"`
}

type vectorReport struct {
	Context   string      `json:"context"`
	Bounds    []uint64    `json:"bounds"`
	Decrypted int         `json:"decrypted"`
	Bytes     vectors.Hex `json:"bytes"`
	Noised    []int       `json:"noised,omitempty"`
	Hospital  vectors.Hex `json:"hospital,omitempty"`
}

type vectorShare struct {
	Member uint32      `json:"member"`
	Bytes  vectors.Hex `json:"bytes"`
}

func readVectors(tb testing.TB) []vector {
	var file vectorFile
	vectors.Read(tb, vectorsPath, &file)
	return file.Cases
}

func (r vectorReport) sent() tally.SentReport {
	return tally.SentReport{Statement: &tally.Statement{Context: []byte(r.Context), Bounds: r.Bounds}, Decrypted: r.Decrypted, Noised: r.Noised, Hospital: r.Hospital, Bytes: r.Bytes}
}

func (v vector) sum() (*tally.Sum, error) {
	key, err := tally.ParseKey(v.Key)
	if err != nil {
		return nil, err
	}
	var sent []tally.SentReport
	for _, r := range v.Reports {
		sent = append(sent, r.sent())
	}
	reports, errs := key.CheckReports(sent)
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	sum, err := key.Sum([]byte(v.Context), reports)
	if err != nil {
		return nil, err
	}
	return sum.WithNoise(v.Coin)
}

// check does what the verifier of a receipt does, and then decrypts the sum too.
func (v vector) check() (decrypted []uint64, err error) {
	sum, err := v.sum()
	if err != nil {
		return nil, err
	}
	var sent []tally.SentShare
	for _, s := range v.Shares {
		sent = append(sent, tally.SentShare{Member: s.Member, Bytes: s.Bytes})
	}
	shares, errs := sum.CheckShares(sent)
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	if err := sum.CheckCounts(shares, v.Counts); err != nil {
		return nil, err
	}
	return sum.Decrypt(shares)
}

func TestVectors(t *testing.T) {
	if *vectors.Remake {
		vectors.Write(t, vectorsPath, vectorFile{
			Notes: "In each case, parse the key, check the reports (whose statements have bounds only), sum them, check every " +
				"share, and check the counts. Contexts are ASCII. A case with a reason has one flaw, and must be refused with " +
				"an error that contains the reason. These keys protect nothing.",
			Cases: makeVectors(t),
		})
	}
	checkVectors(t, readVectors(t))
}

func checkVectors(t *testing.T, cases []vector) {
	for _, v := range cases {
		t.Run(v.Name, func(t *testing.T) {
			if decrypted, err := v.check(); v.Reason != "" {
				wantRefusal(t, err, v.Reason)
			} else if err != nil || !slices.Equal(decrypted, v.Counts) {
				t.Fatal(decrypted, err)
			}
		})
	}
}

// The rest of this file makes the vectors.

func newVector(name string, key *tally.Key, reports []tally.SentReport, shares []tally.SentShare, counts ...uint64) vector {
	v := vector{Name: name, Key: key.Bytes(), Context: testContext, Counts: counts}
	for _, r := range reports {
		v.Reports = append(v.Reports, vectorReport{string(r.Statement.Context), r.Statement.Bounds, r.Decrypted, r.Bytes, r.Noised, r.Hospital})
	}
	for _, s := range shares {
		v.Shares = append(v.Shares, vectorShare{s.Member, s.Bytes})
	}
	return v
}

func (fx *fixture) goodVector(name string, holders []*tally.KeyShare, bound uint64, counts ...uint64) vector {
	sent := fx.report(bound, counts)
	return newVector(name, fx.key, sent, fx.share(fx.sum(sent), holders...), counts...)
}

func makeVectors(t *testing.T) []vector {
	fx := newFixture(t, 2, 0, 2, 7)
	sent := fx.report(3, []uint64{1, 3, 2}, []uint64{0, 2, 2})
	sent[0].Decrypted, sent[1].Decrypted = 2, 2
	base := newVector("two hospitals, two of three counts decrypted", fx.key, sent, fx.share(fx.sum(sent), fx.shares...), 1, 5)

	twelve := newFixture(t, 9, upTo(12)...)
	f := shamir.NewPolynomial(group.RandomScalar(), 2)
	f[1].Negate(&f[0])
	zero := deal(t, 1, f, upTo(2))
	good := []vector{
		base,
		twelve.goodVector("the last nine of twelve, and the extreme counts", twelve.shares[3:], tally.MaxBound, 0, tally.MaxBound),
		zero.goodVector("a key share of 0", zero.shares, 1, 1),
	}
	return slices.Concat(good, badKeys(base.Key), badSums(base), badShares(t, fx, base), badCounts(base))
}

func badKeys(key []byte) []vector {
	const members, commitment = 16, 16 + 3*4 // after the epoch, the threshold and the number of members
	bad := func(name, reason string, key []byte) vector { return vector{Name: name, Reason: reason, Key: key} }
	return []vector{
		bad("a key with half a header", "wrong length", key[:8]),
		bad("a key cut short", "wrong length", key[:len(key)-1]),
		bad("a byte after the key", "wrong length", append(slices.Clone(key), 0)),
		bad("a key of four billion members", "is more than 256", vectors.Replace(key, 12, 255, 255, 255, 255)),
		bad("a threshold of 0", "threshold 0", vectors.Replace(key, 8, 0)[:commitment]),
		bad("a threshold above the members", "threshold 4", append(vectors.Replace(key, 8, 4), key[commitment:]...)),
		bad("one member twice in a key", "IDs must rise", vectors.Replace(key, members+4, 0)),
		bad("members out of order", "IDs must rise", vectors.Replace(key, members+4, 9)),
		bad("the identity as collective key", "identity", vectors.Replace(key, commitment, make([]byte, 32)...)),
		bad("a coefficient that is no point", "ristretto255", vectors.Replace(key, commitment+32, vectors.NoPoint...)),
		bad("a coefficient with its top bit set", "ristretto255", vectors.Replace(key, len(key)-1, key[len(key)-1]|0x80)),
	}
}

// spoilt returns v with one flaw, and no more than a threshold of shares.
func (v vector) spoilt(name, reason string, spoil func(*vector)) vector {
	v.Name, v.Reason = name, reason
	v.Reports, v.Shares, v.Counts = slices.Clone(v.Reports), slices.Clone(v.Shares[:2]), slices.Clone(v.Counts)
	spoil(&v)
	return v
}

const proofFails = "share of member 0: the proof fails"

func badSums(base vector) []vector {
	return []vector{
		base.spoilt("no reports", "no reports", func(v *vector) { v.Reports = nil }),
		base.spoilt("one report twice", "counts once", func(v *vector) { v.Reports[1] = v.Reports[0] }),
		base.spoilt("a copy of another hospital's report", "another statement", func(v *vector) { v.Reports[1].Bytes = v.Reports[0].Bytes }),
		base.spoilt("reports that decrypt different counts", "has 3 counts to decrypt", func(v *vector) { v.Reports[1].Decrypted = 3 }),
		base.spoilt("more decrypted than reported", "cannot decrypt 4", func(v *vector) { v.Reports[0].Decrypted = 4 }),
		base.spoilt("shares of a larger cohort", proofFails, func(v *vector) { v.Reports = v.Reports[:1] }),
		base.spoilt("shares of another tally", proofFails, func(v *vector) { v.Context = "tally 2" }),
		base.spoilt("shares of another epoch", proofFails, func(v *vector) { v.Key = vectors.Replace(v.Key, 0, 2) }),
	}
}

func badShares(t *testing.T, fx *fixture, base vector) []vector {
	sum, err := base.sum()
	must(t, err)
	first := func(name, reason string, share []byte) vector {
		return base.spoilt(name, reason, func(v *vector) { v.Shares[0].Bytes = share })
	}
	const r1, r2, z = 64, 96, 128
	share, point := base.Shares[0].Bytes, group.Generator().Bytes()
	withoutR1, withoutR2, withoutD := forgeries(t, sum, fx.shares[0])
	halves, err := sum.ToShare(fx.shares[0])
	other := group.RandomScalar()
	stranger := proveShare(0, other, sum, halves, group.AppendPoints(nil, group.ScalarMultAll(other, halves)))
	must(t, err)
	return []vector{
		first("a share cut short", "wrong length", share[:len(share)-1]),
		first("a share of a count that is not to be decrypted", "wrong length", slices.Concat(point, share)),
		first("a D that is no point", "ristretto255", vectors.Replace(share, 0, vectors.NoPoint...)),
		first("an R2 that is no point", "ristretto255", vectors.Replace(share, r2, vectors.NoPoint...)),
		first("a z that is not reduced", "of a scalar", vectors.Replace(share, z, vectors.PlusOrder(share[z:])...)),
		first("a share of zeros", proofFails, make([]byte, len(share))),
		first("a wrong D", proofFails, vectors.Replace(share, 32, point...)),
		first("two D swapped", proofFails, slices.Concat(share[32:64], share[:32], share[64:])),
		first("a wrong R1", proofFails, vectors.Replace(share, r1, point...)),
		first("a wrong R2", proofFails, vectors.Replace(share, r2, point...)),
		first("a wrong z", proofFails, vectors.Replace(share, z, group.RandomScalar().Bytes()...)),
		first("another member's share", proofFails, base.Shares[1].Bytes),
		first("a share under a secret of the member's choice", proofFails, stranger),
		first("a wrong D, proved with the right secret", proofFails, proveShare(0, fx.shares[0].Secret(), sum, halves, slices.Concat(point, share[32:64]))),
		first("a forgery for a challenge without R1", proofFails, withoutR1.Bytes),
		first("a forgery for a challenge without R2", proofFails, withoutR2.Bytes),
		first("a forgery for weights without D", proofFails, withoutD.Bytes),
		base.spoilt("two shares whose errors cancel", proofFails, func(v *vector) {
			for i, s := range collusion(t, sum, fx.shares[0], fx.shares[1]) {
				v.Shares[i].Bytes = s.Bytes
			}
		}),
		base.spoilt("a share by a stranger", "holds no share", func(v *vector) { v.Shares[0].Member = 1 }),
		base.spoilt("one share too few", "too few shares", func(v *vector) { v.Shares = v.Shares[:1] }),
		base.spoilt("one member's share twice", "too few shares", func(v *vector) { v.Shares[1] = v.Shares[0] }),
	}
}

func badCounts(base vector) []vector {
	claim := func(name, reason string, counts ...uint64) vector {
		return base.spoilt(name, reason, func(v *vector) { v.Counts = counts })
	}
	return []vector{
		claim("a count off by one", "not what the shares decrypt to", 1, 6),
		claim("wrong counts with the right total", "not what the shares decrypt to", 2, 4),
		claim("a count above its bound", "above its bound", 1, 7),
		claim("a count missing", "there are 1", 1),
		claim("a count that was not decrypted", "there are 3", 1, 5, 4),
	}
}

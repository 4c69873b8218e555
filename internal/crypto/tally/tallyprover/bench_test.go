package tallyprover

import (
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// Run these with -cpu 1, and compare them with BenchmarkScalarMult from the same
// run. The budgets are 400 of it to make a report, and 130 to check one in a batch.
const (
	benchCounts    = 200
	benchBound     = 1<<20 - 1
	benchHospitals = 40
	benchDecrypted = 130
)

func randomCounts(hospitals, n int, bound uint64) [][]uint64 {
	all := make([][]uint64, hospitals)
	for h := range all {
		for range n {
			all[h] = append(all[h], rand.Uint64N(bound+1))
		}
	}
	return all
}

func TestReportIsAtMost19KB(t *testing.T) {
	sent := newFixture(t, 1, 0).report(benchBound, randomCounts(1, benchCounts, benchBound)...)
	if size := len(sent[0].Bytes); size > 19_000 {
		t.Fatalf("a report of %d counts of 20 bits has %d bytes", benchCounts, size)
	}
}

func BenchmarkScalarMult(b *testing.B) {
	s, p := group.RandomScalar(), new(edwards25519.Point).ScalarBaseMult(group.RandomScalar())
	for b.Loop() {
		p.ScalarMult(s, p)
	}
}

func BenchmarkReportProve(b *testing.B) {
	fx, counts := newFixture(b, 9, upTo(12)...), randomCounts(1, benchCounts, benchBound)
	size := len(fx.report(benchBound, counts...)[0].Bytes)
	for b.Loop() {
		fx.report(benchBound, counts...)
	}
	b.ReportMetric(float64(size), "bytes/report")
}

// One operation checks 40 reports from their bytes.
func BenchmarkReportVerifyBatch(b *testing.B) {
	fx := newFixture(b, 9, upTo(12)...)
	sent := fx.report(benchBound, randomCounts(benchHospitals, benchCounts, benchBound)...)
	for b.Loop() {
		fx.check(sent)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(sent)), "ns/report")
}

// BenchmarkDecryption times each step after the seal, for 130 counts that add up
// to about a million each, and 9 members of 12.
func BenchmarkDecryption(b *testing.B) {
	const records = 50_000
	fx := newFixture(b, 9, upTo(12)...)
	sent := fx.report(records, randomCounts(benchHospitals, benchDecrypted, records)...)
	reports, sum := fx.check(sent), fx.sum(sent)
	published := fx.share(sum, fx.shares...)
	all := fx.checkedShares(sum, fx.shares...)
	scattered := []*tally.Share{all[0], all[2], all[3], all[5], all[6], all[7], all[9], all[10], all[11]}
	counts, err := sum.Decrypt(all)
	must(b, err)
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"Sum", func() error { _, err := fx.key.Sum(nil, reports); return err }},
		{"Share", func() error { _, err := Share(fx.shares[0], sum); return err }},
		{"CheckOneShare", func() error { _, errs := sum.CheckShares(published[:1]); return errs[0] }},
		{"CheckNineShares", func() error { _, errs := sum.CheckShares(published[:9]); return errs[0] }},
		{"OpenFirstNine", func() error { _, err := sum.Decrypt(all); return err }},
		{"OpenScatteredNine", func() error { _, err := sum.Decrypt(scattered); return err }},
		{"CheckCounts", func() error { return sum.CheckCounts(scattered, counts) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				must(b, step.run())
			}
		})
	}
}

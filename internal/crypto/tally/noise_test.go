package tally

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
)

// noisyReports are of two hospitals, with four counts and then the noise of the last three. Everything is bounded by 16.
func (fx *fixture) noisyReports() []SentReport {
	sent := fx.report(16, []uint64{9, 1, 2, 3, 16, 0, 5}, []uint64{9, 4, 5, 6, 16, 1, 7})
	for i := range sent {
		sent[i].Noised = []int{1, 2, 3}
	}
	return sent
}

// withNoise is what those add up to under a coin.
func withNoise(coin []byte) []uint64 {
	counts, noise := []uint64{5, 7, 9}, []uint64{32, 1, 12}
	for j, mirrored := range Mirrored([CoinSize]byte(coin), 3) {
		if mirrored {
			noise[j] = 32 - noise[j]
		}
		counts[j] += noise[j]
	}
	return counts
}

func TestTheCoinDecidesHowNoiseIsAdded(t *testing.T) {
	fx := newFixture(t, 2, upTo(3)...)
	reports, seen := fx.sum(fx.noisyReports()), map[[3]uint64]bool{}
	for i := range 64 {
		coin := bytes.Repeat([]byte{byte(i)}, CoinSize)
		sum, err := reports.WithNoise(coin)
		must(t, err)
		counts, err := sum.Decrypt(fx.checkedShares(sum, fx.shares...))
		if err != nil || !slices.Equal(counts, withNoise(coin)) {
			t.Fatalf("coin %d gives %v, %v, and not %v", i, counts, err, withNoise(coin))
		}
		seen[[3]uint64(counts)] = true
	}
	if len(seen) != 8 {
		t.Errorf("64 coins gave %d of the 8 ways to add the noise", len(seen))
	}
}

func TestNoSumIsSharedWithoutItsNoise(t *testing.T) {
	fx := newFixture(t, 2, upTo(3)...)
	sent, coin := fx.noisyReports(), make([]byte, CoinSize)
	reports := fx.sum(sent)
	sum, err := reports.WithNoise(coin)
	must(t, err)

	_, shareErr := fx.shares[0].Share(reports)
	_, coinErr := reports.WithNoise(nil)
	_, checkErrs := reports.CheckShares(fx.share(sum, fx.shares[0]))
	for _, err := range []error{shareErr, coinErr, checkErrs[0]} {
		if !errors.Is(err, ErrNoiseMissing) {
			t.Errorf("got %v, want %v", err, ErrNoiseMissing)
		}
	}
	_, err = sum.WithNoise(coin)
	wantRefusal(t, err, "takes no coin")
	_, err = fx.shares[0].Share(sum.Unshareable())
	wantRefusal(t, err, "only a sum of checked reports")

	sent[1].Noised, sent[1].Decrypted = nil, 6
	_, err = fx.key.Sum(nil, fx.check(sent))
	wantRefusal(t, err, "with and without noise")
	sent[0].Noised = []int{1, 2, 4}
	_, errs := fx.key.CheckReports(sent[:1])
	wantRefusal(t, errs[0], "do not hold those counts and their noise")
}

func TestVectorsWithNoise(t *testing.T) {
	const path = "testdata/noise.json"
	if *vectors.Remake {
		vectors.Write(t, path, vectorFile{
			Notes: "As in vectors.json, but each report lists the places of its noised counts and ends with their noise. " +
				"Add that to the sum as the coin says, before checking the shares.",
			Cases: makeNoiseVectors(t),
		})
	}
	var file vectorFile
	vectors.Read(t, path, &file)
	checkVectors(t, file.Cases)
}

func makeNoiseVectors(t *testing.T) []vector {
	fx := newFixture(t, 2, 0, 2, 7)
	sent := fx.noisyReports()
	coinFor := func(want ...bool) []byte {
		for coin := [CoinSize]byte{}; ; coin[0]++ {
			if slices.Equal(Mirrored(coin, 3), want) {
				return coin[:]
			}
		}
	}
	good := func(name string, coin []byte) vector {
		sum, err := fx.sum(sent).WithNoise(coin)
		must(t, err)
		v := newVector(name, fx.key, sent, fx.share(sum, fx.shares...), withNoise(coin)...)
		v.Coin = coin
		return v
	}
	base := good("the first and last noise mirrored", coinFor(true, false, true))
	return []vector{
		base,
		good("no noise mirrored", coinFor(false, false, false)),
		base.spoilt("no coin", "only with their noise", func(v *vector) { v.Coin = nil }),
		base.spoilt("shares for another coin", "the proof fails", func(v *vector) { v.Coin = coinFor(true, true, true) }),
		base.spoilt("the counts without their noise", "not what the shares decrypt to", func(v *vector) { v.Counts = []uint64{5, 7, 9} }),
		base.spoilt("the noise not mirrored", "not what the shares decrypt to", func(v *vector) { v.Counts = []uint64{37, 8, 21} }),
		base.spoilt("noise taken for a count", "do not hold those counts", func(v *vector) { v.Reports[0].Noised = []int{1, 2, 4} }),
	}
}

// BenchmarkNoise is a member's extra work for 100 counts: once for a tally as it is done, and
// once for each hospital if each had signs of its own, since its noise would have to be read again after the seal.
func BenchmarkNoise(b *testing.B) {
	fx := newFixture(b, 9, upTo(12)...)
	sent := fx.report(500, make([]uint64, 200))
	for place := range 100 {
		sent[0].Noised = append(sent[0].Noised, place)
	}
	reports, points := fx.sum(sent), make([]group.Point, 200)
	b.Run("each tally", func(b *testing.B) {
		for b.Loop() {
			reports.WithNoise(make([]byte, CoinSize))
		}
	})
	b.Run("each hospital", func(b *testing.B) {
		for b.Loop() {
			must(b, group.DecodePoints(points, sent[0].Bytes[100*group.CiphertextSize:][:100*group.CiphertextSize]))
			for j := range points {
				points[j].Add(&points[j], &reports.a[j])
			}
		}
	})
}

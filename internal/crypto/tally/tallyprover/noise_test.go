package tallyprover

import (
	"bytes"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/vectors"
)

// noisyReports are of two hospitals, with four counts and then the noise of the last three. Everything is bounded by 16.
func (fx *fixture) noisyReports() []tally.SentReport {
	sent := fx.report(16, []uint64{9, 1, 2, 3, 16, 0, 5}, []uint64{9, 4, 5, 6, 16, 1, 7})
	for i := range sent {
		sent[i].Noised, sent[i].Hospital = []int{1, 2, 3}, []byte{byte(i)}
	}
	return sent
}

// withNoise is what those add up to under a coin.
func withNoise(coin []byte) []uint64 {
	counts := []uint64{5, 7, 9}
	for hospital, noise := range [][]uint64{{16, 0, 5}, {16, 1, 7}} {
		for j, mirrored := range tally.Mirrored([tally.CoinSize]byte(coin), []byte{byte(hospital)}, 3) {
			if mirrored {
				noise[j] = 16 - noise[j]
			}
			counts[j] += noise[j]
		}
	}
	return counts
}

func TestTheCoinDecidesHowNoiseIsAdded(t *testing.T) {
	fx := newFixture(t, 2, upTo(3)...)
	reports, seen := fx.sum(fx.noisyReports()), map[[3]uint64]bool{}
	for i := range 600 {
		coin := bytes.Repeat([]byte{byte(i), byte(i >> 8)}, tally.CoinSize/2)
		sum, err := reports.WithNoise(coin)
		must(t, err)
		counts, err := sum.Decrypt(fx.checkedShares(sum, fx.shares...))
		if err != nil || !slices.Equal(counts, withNoise(coin)) {
			t.Fatalf("coin %d gives %v, %v, and not %v", i, counts, err, withNoise(coin))
		}
		seen[[3]uint64(counts)] = true
	}
	// The first count can have three values, and each of the others four.
	if len(seen) != 3*4*4 {
		t.Errorf("600 coins gave %d of the 48 ways to add the noise", len(seen))
	}
}

// Forty hospitals all put the greatest noise on every count. With one sign for them all, each count would move by
// 40 times what one can do. With a sign for each, their pushes add up as a square root.
func TestColludingHospitalsPushesMostlyCancel(t *testing.T) {
	const hospitals, n, bound = 40, 64, 16
	fx := newFixture(t, 1, 0)
	sent := fx.report(bound, slices.Repeat([][]uint64{append(make([]uint64, n), slices.Repeat([]uint64{bound}, n)...)}, hospitals)...)
	for i := range sent {
		sent[i].Hospital = []byte{byte(i)}
		for place := range n {
			sent[i].Noised = append(sent[i].Noised, place)
		}
	}
	sum, err := fx.sum(sent).WithNoise(make([]byte, tally.CoinSize))
	must(t, err)
	counts, err := sum.Decrypt(fx.checkedShares(sum, fx.shares...))
	must(t, err)
	var squares float64
	for _, count := range counts {
		squares += math.Pow(float64(count)/(bound/2)-hospitals, 2)
	}
	if spread := math.Sqrt(squares / n); spread < 4.5 || spread > 8.5 {
		t.Errorf("the counts moved by %.1f times one hospital's push, and √40 is 6.3", spread)
	}
}

func TestNoSumIsSharedWithoutItsNoise(t *testing.T) {
	fx := newFixture(t, 2, upTo(3)...)
	sent, coin := fx.noisyReports(), make([]byte, tally.CoinSize)
	reports := fx.sum(sent)
	sum, err := reports.WithNoise(coin)
	must(t, err)

	_, shareErr := Share(fx.shares[0], reports)
	_, coinErr := reports.WithNoise(nil)
	_, checkErrs := reports.CheckShares(fx.share(sum, fx.shares[0]))
	for _, err := range []error{shareErr, coinErr, checkErrs[0]} {
		if !errors.Is(err, tally.ErrNoiseMissing) {
			t.Errorf("got %v, want %v", err, tally.ErrNoiseMissing)
		}
	}
	_, err = sum.WithNoise(coin)
	wantRefusal(t, err, "takes no coin")
	_, err = Share(fx.shares[0], sum.Unshareable())
	wantRefusal(t, err, "only a sum of checked reports")

	sent[1].Noised, sent[1].Decrypted = nil, 6
	_, err = fx.key.Sum(nil, fx.check(sent))
	wantRefusal(t, err, "with and without noise")
	sent[0].Noised = []int{1, 2, 4}
	_, errs := fx.key.CheckReports(sent[:1])
	wantRefusal(t, errs[0], "do not hold those counts and their noise")
}

func TestVectorsWithNoise(t *testing.T) {
	const path = "../testdata/noise.json"
	if *vectors.Remake {
		vectors.Write(t, path, vectorFile{
			Notes: "As in vectors.json, but each report lists the places of its noised counts, ends with their noise, and names its hospital's key. " +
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
	// coinFor takes the signs of the first hospital, and then those of the second.
	coinFor := func(want ...bool) []byte {
		for coin := [tally.CoinSize]byte{}; ; rand.Read(coin[:]) {
			if slices.Equal(append(tally.Mirrored(coin, sent[0].Hospital, 3), tally.Mirrored(coin, sent[1].Hospital, 3)...), want) {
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
	base := good("some of each hospital's noise mirrored", coinFor(true, false, true, false, true, true))
	return []vector{
		base,
		good("no noise mirrored", coinFor(false, false, false, false, false, false)),
		base.spoilt("no coin", "only with their noise", func(v *vector) { v.Coin = nil }),
		base.spoilt("shares for another coin", "the proof fails", func(v *vector) { v.Coin = coinFor(true, true, true, false, true, true) }),
		base.spoilt("one hospital's signs for both", "the proof fails", func(v *vector) { v.Reports[1].Hospital = v.Reports[0].Hospital }),
		base.spoilt("the counts without their noise", "not what the shares decrypt to", func(v *vector) { v.Counts = []uint64{5, 7, 9} }),
		base.spoilt("the noise not mirrored", "not what the shares decrypt to", func(v *vector) { v.Counts = []uint64{37, 8, 21} }),
		base.spoilt("noise taken for a count", "do not hold those counts", func(v *vector) { v.Reports[0].Noised = []int{1, 2, 4} }),
	}
}

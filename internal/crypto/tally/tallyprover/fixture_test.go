package tallyprover

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

func must(t fataler, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatalf("%v", err)
	}
}

func wantRefusal(t fataler, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Fatalf("got %v, want a refusal for %q", err, reason)
	}
}

// A fixture is a shared key. Package dkg imports this one, so the tests inside
// it deal their keys; the example runs a whole ceremony.
type fixture struct {
	t      fataler
	key    *tally.Key
	shares []*tally.KeyShare
}

func newFixture(t fataler, threshold int, members ...uint32) *fixture {
	return deal(t, 1, shamir.NewPolynomial(group.RandomScalar(), threshold), members)
}

func deal(t fataler, epoch uint64, f shamir.Polynomial, members []uint32) *fixture {
	key, err := tally.NewKey(epoch, members, f.Commit())
	must(t, err)
	fx := &fixture{t: t, key: key}
	for _, member := range members {
		share, err := tally.NewKeyShare(key, member, f.Share(member))
		must(t, err)
		fx.shares = append(fx.shares, share)
	}
	return fx
}

func upTo(n int) []uint32 {
	ids := make([]uint32, n)
	for i := range ids {
		ids[i] = uint32(i)
	}
	return ids
}

func boundsOnly(hospital, counts int, bound uint64) *tally.Statement {
	return &tally.Statement{Context: fmt.Appendf(nil, "hospital %d", hospital), Bounds: slices.Repeat([]uint64{bound}, counts)}
}

// report has each hospital report its counts, all of which are to be decrypted.
func (fx *fixture) report(bound uint64, hospitals ...[]uint64) (sent []tally.SentReport) {
	for h, counts := range hospitals {
		statement := boundsOnly(h, len(counts), bound)
		report, err := Report(fx.key, statement, counts, nil)
		must(fx.t, err)
		sent = append(sent, tally.SentReport{Statement: statement, Decrypted: len(counts), Bytes: report})
	}
	return sent
}

func (fx *fixture) check(sent []tally.SentReport) []*tally.Report {
	reports, errs := fx.key.CheckReports(sent)
	must(fx.t, errs...)
	return reports
}

const testContext = "tally 1"

func (fx *fixture) sum(sent []tally.SentReport) *tally.Sum {
	sum, err := fx.key.Sum([]byte(testContext), fx.check(sent))
	must(fx.t, err)
	return sum
}

func (fx *fixture) share(sum *tally.Sum, holders ...*tally.KeyShare) (sent []tally.SentShare) {
	for _, holder := range holders {
		share, err := Share(holder, sum)
		must(fx.t, err)
		sent = append(sent, tally.SentShare{Member: holder.Member(), Bytes: share})
	}
	return sent
}

func (fx *fixture) checkedShares(sum *tally.Sum, holders ...*tally.KeyShare) []*tally.Share {
	shares, errs := sum.CheckShares(fx.share(sum, holders...))
	must(fx.t, errs...)
	return shares
}

// halvesOf returns a sum's A_j and B_j.
func halvesOf(sum *tally.Sum) (a, b []group.Point) {
	points := make([]group.Point, len(sum.Bytes())/group.PointSize)
	if err := group.DecodePoints(points, sum.Bytes()); err != nil {
		panic(err)
	}
	return points[:len(points)/2], points[len(points)/2:]
}

// contentsOf returns its ciphertexts and its bounds.
func contentsOf(sum *tally.Sum) []byte {
	_, contents := sum.Pack()
	return contents
}

package modelprover_test

import (
	"errors"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestABlocksTossServesOnlyTheCommitmentsUnderItsRoot(t *testing.T) {
	s, c := newScene(2, 4, 60, func(*challenge.File) {}), tallytest.New(7, 5)
	h, other, m := s.enrol(t, c, 0, 7), s.enrol(t, c, 1, 7), s.model(linear)
	digest, path := must(h.Commit(t.Context(), &h.form, m, 1)).Digest(), wire.Hash([]byte("a neighbour"))
	// Each report has a true proof on the sample that its hospital takes from the toss for a root.
	under := func(root []byte, sampleOf func(*wire.Coin, coin.Value, []byte) coin.Value) proving.Sent {
		value, tossed := h.toss(must(h.form.BlockToss(form.Sharing(h.form.Key), root)), 5)
		tossed.InBlock, tossed.Path = true, path
		sample := sampleOf(tossed, value, digest)
		sent := h.report(t, m, cheat{sample: &sample})
		sent.Report.Coin = tossed
		return sent
	}
	root := h.form.Root(digest, path)
	good, pathless := under(root, h.form.SampleCoin), under(root, h.form.SampleCoin)
	pathless.Report.Coin.Path = nil
	for lie, sent := range map[string]proving.Sent{
		"an earlier block's toss": under(path, h.form.SampleCoin),
		"another commitment's":    under(h.form.Root(wire.Hash(nil), path), h.form.SampleCoin),
		"another seat's":          under(other.form.Root(digest, path), h.form.SampleCoin),
		"another tally's":         under(h.formWith(func(t *wire.Tally) { t.Id = []byte{2} }).Root(digest, path), h.form.SampleCoin),
		"another seat's sample":   under(root, other.form.SampleCoin),
		"no path":                 pathless,
	} {
		if errs := check([]proving.Sent{good, sent}); errs[0] != nil || !errors.Is(errs[1], proving.ErrFalse) {
			t.Errorf("with %s, the verdicts are %q", lie, errs)
		}
	}
	for flaw, tossed := range map[string]*wire.Coin{
		"half a hash": {InBlock: true, Path: path[:16]}, "33 hashes": {InBlock: true, Path: make([]byte, 33*32)}, "no block": {Path: path},
	} {
		tossed.Sharing, good.Report.Coin = form.Sharing(h.form.Key), tossed
		if _, err := h.form.Sent(good.Report, h.form.Enrolment.Key); wire.ReasonOf(err) != wire.Reason_REASON_MALFORMED {
			t.Errorf("a path with %s: %v", flaw, err)
		}
	}
}

package blobs

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var denial = connect.NewError(connect.CodeNotFound, ErrMissing)

// withholding peers all lack every report but one, for which they have other answers.
type withholding struct {
	Peers
	report  []byte
	answers []error // of the members from 1 on
}

func (w withholding) FetchEvidence(_ context.Context, _ []byte, hashes [][]byte, _ []uint32, _ func(...[]byte) error) error {
	answers := []error{denial, denial, denial}
	if slices.ContainsFunc(hashes, func(hash []byte) bool { return bytes.Equal(hash, w.report) }) {
		answers = slices.Clone(w.answers)
	}
	for i := range answers {
		answers[i] = link.FailedAt(uint32(i+1), answers[i])
	}
	return errors.Join(answers...)
}

func TestOnlyAQuorumsWordShowsThatABlobIsLost(t *testing.T) {
	silent, busy := context.DeadlineExceeded, link.Busy("it is busy", time.Second)
	for name, test := range map[string]struct {
		answers    []error
		unanswered bool
	}{
		"all lack it":                   {[]error{denial, denial, denial}, false},
		"one is away":                   {[]error{denial, denial, silent}, false},
		"one is away, and one lies":     {[]error{denial, link.ErrOtherBytes, silent}, false},
		"the line is full":              {[]error{silent, silent, silent}, true},
		"one denies, and two are busy":  {[]error{denial, busy, busy}, true},
		"one denies, and two newcomers": {[]error{denial, silent, silent, denial, denial}, true}, // F363
	} {
		c := scored(t, 1)
		k := c.keepers[0]
		k.Peers = withholding{k.Peers, c.Tally(1).Seal.Reports[2], test.answers}
		rebuild := k.NewRebuild()
		_, missing, err := rebuild.Pass(t.Context())
		lt.Must(0, err)
		if missing != 1 || rebuild.Unanswered() != test.unanswered {
			t.Errorf("if %s: %d are missing, and unanswered is %t", name, missing, rebuild.Unanswered())
		}
	}
}

// F363. Three of seven have been removed, and may have been the only honest ones to vouch.
func TestAfterAHandoverABlobIsLostOnlyIfTheFormerMembersLackItToo(t *testing.T) {
	for denials, waits := range map[int]bool{3: true, 4: false} {
		c := scored(t, 1)
		k, report := c.keepers[0], c.Tally(1).Seal.Reports[2]
		for _, hash := range c.Tally(1).Seal.Reports {
			if !bytes.Equal(hash, report) {
				lt.Must(0, k.PutEvidence(c.Tally(1).Id, c.Blobs[string(hash)]))
			}
		}
		lt.Must(c.keepers[1].shares(t.Context(), t.Context(), c.Tally(1)))
		k.Peers = withholding{k.Peers, report, slices.Repeat([]error{denial}, denials)}
		former := &wire.Roster{Members: slices.Clone(c.Roster().Members)}
		for id := range uint32(3) {
			former.Members = append(former.Members, &wire.Member{Id: 4 + id, Card: new(wire.Card)})
		}
		ctx, lacks := context.WithCancel(t.Context())
		k.TakeOver(ctx, former, lacks)
		if waited := ctx.Err() != nil; waited != waits {
			t.Errorf("with %d denials, it waits: %t", denials, waited)
		}
	}
}

// F304
func TestALostReportThatNeverCountedLeavesAMemberWhole(t *testing.T) {
	for vouchers, answer := range map[int]error{1: denial, 2: context.DeadlineExceeded, 3: denial} {
		c := scored(t, 0)
		k, number := c.keepers[0], c.Save("ada", "sepsis", "a model")
		report := lt.MadeUp(number, 0, "")
		c.Accept(c.Vouches(c.Everyone()[:vouchers], &wire.Vouch{Reports: []*wire.ReportRef{report}})...)
		k.catchUp()
		lt.Must(0, k.PutModel([]byte("a model")))
		k.Peers = withholding{k.Peers, report.Hash, []error{answer, answer, answer}}
		_, missing, err := k.NewRebuild().Pass(t.Context())
		if err != nil || (missing == 0) != (vouchers == 1) || k.holdsTally(number) != (vouchers < 3) {
			t.Errorf("with %d vouchers, %d are missing, and a backup is whole: %t; %v", vouchers, missing, k.holdsTally(number), err)
		}
	}
}

// K18
func TestARebuildGoesOnAfterARestartAndIsTheStartOfTheFirstScrub(t *testing.T) {
	c := scored(t, 4)
	k, lost := c.keepers[0], c.Tally(2)
	var packs [][]byte
	for _, peer := range c.keepers[1:] {
		packs = append(packs, lt.Must(os.ReadFile(peer.packOf(lost))))
		lt.Must(0, os.Remove(peer.packOf(lost)))
	}
	pass := func() (tried []uint64, missing int) {
		rebuild := k.ResumeRebuild()
		settled := rebuild.settled
		rebuild.settled = func(w want, final bool, err error) bool {
			tried = append(tried, w.tally)
			return settled(w, final, err)
		}
		_, missing, err := rebuild.Pass(t.Context())
		c.awaitCalls()
		lt.Must(rebuild.wants()) // which saves the progress, as time does
		return slices.Sorted(slices.Values(lt.Must(tried, err))), missing
	}
	if tried, missing := pass(); len(tried) != 4 || missing != 1 {
		t.Fatalf("it tried %v, and lacks %d", tried, missing)
	}
	lt.Must(0, os.WriteFile(c.keepers[1].packOf(lost), packs[0], 0o600))
	k.restart(t)
	if tried, missing := pass(); !slices.Equal(tried, []uint64{1, 2}) || missing != 0 {
		t.Errorf("after a restart it tried %v, and lacks %d", tried, missing)
	}
	if r := k.newRepairer(nil); r.Unscrubbed != 1 || k.repairOnce(t) != nil {
		t.Errorf("the first scrub begins at tally %d", r.Unscrubbed)
	}

	// No progress is believed that the disk does not bear out, nor any from before the disk was found to be old.
	for _, isScrubbed := range []bool{true, false} {
		r := k.newRepairer(nil)
		r.Scrubbed, r.Unscrubbed = isScrubbed, 1
		lt.Must(0, r.save())
		if !isScrubbed {
			lt.Must(0, os.Remove(k.packOf(c.Tally(3))))
		}
		k.restart(t)
		if tried, missing := pass(); len(tried) != 4 || missing != 0 || !k.holdsTally(3) {
			t.Errorf("with isScrubbed = %t it tried %v, and lacks %d", isScrubbed, tried, missing)
		}
	}
}

package ledgertest

// These scenes need version 2 or later.

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Two comparisons: 1 is sealed, and 2 has two reports.
func TestPairs(t *testing.T) {
	c := New(4)
	c.Launch(c.Spec("sepsis"), sets(5, 20), "ada")
	for _, model := range []string{"sealed", "collecting"} {
		bins := binning.Waived()
		bins.Pair = true
		signed := c.SubmissionWith(bins, "ada", "sepsis", model, ledger.Day(c.At.TimeMs))
		c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: signed}}, ClockMs: c.At.TimeMs})...)
	}
	c.Collect(1)
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Reports: c.keepReports(2, 0, 1)})...)
	c.store("pairs")
}

// Version 2 lets four members grow to ten once their challenge has ended. That has passed, or is ready to be signed. Nine are harmless.
func TestGrowth(t *testing.T) {
	for scene, added := range map[string]int{"growth": 6, "ready-growth": 6, "harmless-growth": 5} {
		if version.Rules != 2 {
			return
		}
		c := New(4)
		spec := c.Spec("sepsis")
		spec.ClosesMs = c.At.TimeMs + 60_000
		c.Launch(spec, sets(5, 20), "ada")
		c.Pretend("ada", "sepsis", "model")
		c.BlockAt(spec.ClosesMs, 0)
		change := c.Addition(added)
		c.Accept(Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, ChangeMotion(change)) })...)
		if scene == "ready-growth" {
			c.Reshare()
		}
		c.store(scene)
	}
}

// The last of ten hospitals is gone, the board has moved on to the first five, and the challenge has closed.
func TestMovedOn(t *testing.T) {
	c := New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs = c.At.TimeMs + 600_000
	c.Launch(spec, sets(10, 20), "ada", "bob")
	c.Pretend("ada", "sepsis", "with everyone")
	c.Pretend("bob", "sepsis", "with everyone")
	c.withoutTheLast("ada", "in the outage")
	for c.At.TimeMs < spec.ClosesMs {
		c.BlockAt(c.At.TimeMs+10_000, c.NextProposer())
		for _, number := range Must(c.View().Agenda()).Collecting {
			c.madeUp(number, 9)
			c.PretendToPublish(number)
		}
	}
	c.store("moved-on")
}

// Two challenges share their records. Only the one without subgroups has a score, over everyone.
func TestUnscoredSubgroups(t *testing.T) {
	for scene, s := range map[string]struct {
		records, children []uint64
		inFirst           int
		byAge, scored     string
	}{
		"weak-subgroup": {sets(10, 500), slices.Concat(sets(2, 400), sets(8, 10)), 10, "stroke", "sepsis"},
		"unjoined-cell": {slices.Concat(sets(12, 1000), []uint64{400}, sets(3, 20)), slices.Concat([]uint64{900}, sets(15, 15)), 12, "sepsis", "stroke"},
	} {
		if version.Rules < 3 {
			return
		}
		c := New(4)
		for seat := range s.records {
			c.Pass(c.HospitalMotion(HospitalName(uint32(seat))))
		}
		for _, name := range []string{"sepsis", "stroke"} {
			spec, hospitals := c.Spec(name), s.inFirst
			if name == "stroke" {
				spec.SameRecordsAs, hospitals = "sepsis", len(s.records)
			}
			if name == s.byAge {
				spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: "age", Values: []string{"child", "adult"}}}, 5
			}
			c.Pass(ChallengeMotion(spec))
			for seat, records := range s.records[:hospitals] {
				c.SubgroupKinds = func(string) []int {
					return append(make([]int, s.children[seat]), slices.Repeat([]int{2}, int(records-s.children[seat]))...)
				}
				c.Accept(c.Enrol(HospitalName(uint32(seat)), name, records, 0))
			}
			c.Accept(c.Invite(name, "ada"), c.Open(name))
		}
		c.Pretend("ada", s.scored, "first")
		c.store(scene)
	}
}

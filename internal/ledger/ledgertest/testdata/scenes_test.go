package ledgertest

// make.sh compiles this file with the code of each released version, so it uses only what they all have.

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func keyOf(name string) *identity.Key { return identity.KeyFromSeed(sha256.Sum256([]byte(name))) }

func (c *Consortium) store(scene string) {
	path := fmt.Sprintf("%s/v%d-%s.json.gz", os.Getenv("OUT"), version.Rules, scene)
	if _, err := os.Stat(path); err == nil {
		return
	}
	pairs := func(m map[string][]byte) (all [][2][]byte) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			all = append(all, [2][]byte{[]byte(key), m[key]})
		}
		return all
	}
	file := Must(os.Create(path))
	packer := gzip.NewWriter(file)
	Must(0, json.NewEncoder(packer).Encode(map[string]any{
		"Genesis": wire.Encode(c.Trust.Genesis), "At": wire.Encode(c.At), "Parties": slices.Sorted(maps.Keys(c.keys)),
		"Store": pairs(c.Store.All()), "Blobs": pairs(c.Blobs),
	}))
	Must(0, packer.Close())
	Must(0, file.Close())
}

func sets(hospitals int, records uint64) []uint64 { return slices.Repeat([]uint64{records}, hospitals) }

// One submission is saved.
func TestSaved(t *testing.T) {
	c := New(4)
	c.Launch(c.Spec("sepsis"), sets(5, 20), "ada")
	c.Save("ada", "sepsis", "first")
	c.store("saved")
}

func (c *Consortium) keepReports(number uint64, seats ...uint32) (refs []*wire.ReportRef) {
	for _, seat := range seats {
		refs = append(refs, c.Keep(number, seat, c.Report(number, seat)))
	}
	return refs
}

// madeUp has the reports of the first seats counted.
func (c *Consortium) madeUp(number uint64, seats uint32) {
	vouch := new(wire.Vouch)
	for seat := range seats {
		vouch.Reports = append(vouch.Reports, MadeUp(number, seat, ""))
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
}

// wait runs a block every half second, until done or for so long. Some hospitals give signs of life.
func (c *Consortium) wait(ms int, done func() bool, working ...string) {
	for waited := 0; waited < ms && (done == nil || !done()); waited += 500 {
		var entries [][]byte
		for _, name := range working {
			entries = append(entries, c.Working(name))
		}
		c.BlockAt(c.At.TimeMs+500, c.NextProposer(), entries...)
	}
}

// withoutTheLast publishes a made-up score that the last of ten hospitals misses.
func (c *Consortium) withoutTheLast(team, model string) {
	number := c.Save(team, "sepsis", model)
	c.madeUp(number, 9)
	c.wait(60_000, func() bool { return c.Tally(number).Seal != nil })
	c.PretendToPublish(number)
}

// With noise, 1 is published, 2 is sealed and has two words on its plaintext, and 3 has three reports that count and one that does not yet.
// A fourth submission, and a motion, have one member's word each.
func TestScores(t *testing.T) {
	c := New(4)
	c.Launch(c.NoisySpec("sepsis", 2, 20), sets(5, 20), "ada", "bob")
	c.Score("ada", "sepsis", "published")
	c.Collect(c.Save("bob", "sepsis", "sealed"))
	c.Accept(c.Vouches([]uint32{0, 1}, &wire.Vouch{Shared: []uint64{2}, Decryptions: []*wire.Decryption{c.Decryption(2)}})...)
	c.Save("ada", "sepsis", "collecting")
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Reports: c.keepReports(3, 0, 1, 2)})...)
	c.Accept(c.Vouch(0, &wire.Vouch{Reports: c.keepReports(3, 3)}))
	offered := c.Submission("bob", "sepsis", "offered", ledger.Day(c.At.TimeMs))
	c.Accept(c.Vouch(0, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: offered}}, ClockMs: c.At.TimeMs}), c.Approve(0, c.HospitalMotion("newcomer")))
	c.store("scores")
}

// Ada's score has ten hospitals, and bob's lacks the last, which is silent. In the second scene that is back, and bob's second score collects.
func TestSecondScores(t *testing.T) {
	c := New(4)
	c.Launch(c.NoisySpec("sepsis", 2, 200), sets(10, 20), "ada", "bob")
	c.Pretend("ada", "sepsis", "with everyone")
	c.withoutTheLast("bob", "in the outage")
	c.store("split")
	c.Accept(c.Working("h9"))
	c.madeUp(3, 4)
	c.store("second")
}

// Ada has tallies 1 and 3, and bob 2, all over ten hospitals. In the second scene the challenge has closed.
func TestClosed(t *testing.T) {
	c := New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs = c.At.TimeMs + 60_000
	c.Launch(spec, sets(10, 20), "ada", "bob", "eve")
	c.Pretend("ada", "sepsis", "strong")
	c.Pretend("bob", "sepsis", "fair")
	c.Pretend("ada", "sepsis", "weak")
	c.store("open")
	c.BlockAt(spec.ClosesMs, 0)
	c.store("closed")
}

// The final has begun, and one of two finalists has all its reports.
func TestFinal(t *testing.T) {
	c := New(4)
	spec := c.NoisySpec("sepsis", 2, 20)
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+60_000, spec.StallMs
	c.Launch(spec, sets(5, 20), "ada", "bob")
	c.Pretend("ada", "sepsis", "a")
	c.Pretend("bob", "sepsis", "b")
	c.store("before-final")
	c.BlockAt(spec.ClosesMs, 0)
	c.madeUp(3, 5)
	c.madeUp(4, 2)
	c.store("final")
}

// A model is proved on a sample, and the first hospital has asked for its coin.
func TestProved(t *testing.T) {
	c := New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_REQUIRED, []*wire.Scale{{High: 100}}, 2_000_000, 300
	c.Launch(spec, sets(5, 400), "ada")
	due := &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: 5000, MostRecords: 400, Version: min(version.Rules, 2)}
	signed := c.Submission("ada", "sepsis", "proved", ledger.Day(c.At.TimeMs))
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: signed, Proof: due}}, ClockMs: c.At.TimeMs})...)
	_, form := c.form(1, 0)
	c.Accept(c.Vouch(0, &wire.Vouch{Commitments: []*wire.Signed{form.Commit(c.Key("h0"), wire.Hash([]byte("old")))}}))
	c.store("proved")
}

// Of two jobs with noise, ada's has its second round half collected, and bob's has its first sealed. Eve's has one member's word.
func TestTraining(t *testing.T) {
	c := New(4)
	c.LaunchTraining(c.Spec("sepsis"), 5, &wire.Policy{AnyTeam: true, Budget: 10e9}, "ada", "bob", "eve")
	adas := c.Start("ada", JobSpec("sepsis", 2, 1e8))
	c.PlayRounds(adas, 1)
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Reports: c.keepReports(c.LatestRound(adas), 0, 1)})...)
	c.Collect(c.LatestRound(c.Start("bob", JobSpec("sepsis", 2, 1e8))))
	eves := JobSpec("sepsis", 1, 1e8)
	c.Accept(c.Train("eve", eves), c.Vouch(0, &wire.Vouch{Jobs: [][]byte{ledger.JobID(c.Trust.ID, c.Key("eve").Public(), eves)}}))
	c.store("training")
}

// The founders' key has one deal.
func TestFounding(t *testing.T) {
	c := Found(4, 3)
	c.Accept(c.Dealing(0))
	c.store("founding")
}

// A member is being replaced while a tally is sealed: in the resharing, and then with two signatures on the handover.
func TestReplacement(t *testing.T) {
	c := New(4)
	c.Launch(c.Spec("sepsis"), sets(5, 20), "ada")
	c.Collect(c.Save("ada", "sepsis", "sealed"))
	change := c.Replacement(3, 4)
	c.Accept(Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, ChangeMotion(change)) })...)
	c.Accept(c.Dealing(0))
	c.store("resharing")
	c.Accept(c.Dealing(1), c.Dealing(2))
	c.Reshare()
	c.Accept(c.HandOver(0, change), c.HandOver(1, change))
	c.store("handover")
}

// A tally has waited for the last hospital for half of 4 s, or, since that claims an overrun, for half of 40 s.
func TestLeases(t *testing.T) {
	for scene, wholeMs := range map[string]int{"lease": 4000, "claim": 40_000} {
		c := New(4)
		spec := c.Spec("sepsis")
		spec.SilenceMs, spec.StallMs = 4000, 4000
		c.Launch(spec, sets(10, 20), "ada")
		c.madeUp(c.Save("ada", "sepsis", "slow"), 9)
		if scene == "claim" {
			c.Accept(c.Entry("h9", &wire.Entry{Step: &wire.Entry_Working{Working: &wire.Working{SeenHeight: c.At.Height, Overruns: []uint64{1}}}}))
		}
		c.wait(wholeMs/2, nil, "h9")
		if version.Rules == 1 {
			c.store(scene)
		}
	}
}

// A model is saved twice with the same bins on the leaderboard, in a challenge whose final has more. Version 1 had no such thing.
func TestFinalBins(t *testing.T) {
	if version.Rules == 1 {
		return
	}
	c := New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+3_600_000, spec.StallMs
	spec.Targets[0].Bins = 0
	Must(0, prototext.Unmarshal([]byte(prototext.Format(spec.Targets[0])+" bins: 2 final_bins: 4"), spec.Targets[0]))
	c.Launch(spec, sets(5, 20), "ada")
	for _, edge := range []string{"0.11", "0.13"} {
		submission := Must(wire.Decode[wire.Submission](c.Submission("ada", "sepsis", "model", ledger.Day(c.At.TimeMs)).Payload))
		Must(0, prototext.Unmarshal([]byte("edges: 0.5 risks: [0.2, 0.8] final {edges: ["+edge+", 0.5, 0.7] risks: [0.1, 0.3, 0.6, 0.8]}"), submission.Bins))
		signed := c.Key("ada").Sign(c.Trust.ID, submission)
		c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: signed}}, ClockMs: c.At.TimeMs})...)
	}
	c.store("final-bins")
}

// The limit of 75% counted h1's records as cover for h0's, even against h1.
func TestTwoLarge(t *testing.T) {
	c := New(4)
	c.Launch(c.Spec("sepsis"), []uint64{500, 500, 3, 3, 3}, "ada")
	c.Save("ada", "sepsis", "first")
	c.store("two-large-unscored")
	c.Collect(1)
	c.Publish(1)
	c.Save("ada", "sepsis", "second")
	c.store("two-large")
}

// The two largest were once left out together, with three tiny ones. A later challenge has the same records.
func TestWeakCell(t *testing.T) {
	c := New(4)
	records := slices.Concat([]uint64{300, 300}, sets(3, 3), sets(10, 100), sets(5, 150))
	c.Launch(c.Spec("sepsis"), records, "ada")
	c.Score("ada", "sepsis", "first")
	number := c.Save("ada", "sepsis", "second")
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Reports: c.keepReports(number, c.Tally(1).Seal.Cohort[2:]...)})...)
	c.wait(60_000, func() bool { return c.Tally(number).Seal != nil })
	c.Publish(number)
	later := c.Spec("stroke")
	later.SameRecordsAs = "sepsis"
	c.Pass(ChallengeMotion(later))
	for seat, n := range records {
		c.Accept(c.Enrol(HospitalName(uint32(seat)), "stroke", n, 0))
	}
	c.Accept(c.Invite("stroke", "ada"), c.Open("stroke"))
	c.store("weak-cell")
}

// Two large hospitals have had a round of a job summed. In the second scene their final is sealed, and has postponed tally 4.
func TestTwoLargeInAJobAndAFinal(t *testing.T) {
	c, records := New(4), []uint64{500, 500, 12, 12, 12}
	c.Pass(ChallengeMotion(c.Spec("sepsis")))
	var names []string
	for seat, n := range records {
		names = append(names, HospitalName(uint32(seat)))
		c.Pass(c.HospitalMotion(names[seat]))
		c.Accept(c.EnrolTraining(names[seat], "sepsis", n), c.Consent(names[seat], "sepsis", &wire.Policy{AnyTeam: true, Budget: 10e9}))
	}
	c.Accept(c.Invite("sepsis", "ada"), c.Open("sepsis"))
	c.PlayRounds(c.Start("ada", JobSpec("sepsis", 3, 1e8)), 2)
	c.store("two-large-job")

	c = New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs, spec.FinalPatienceMs = c.At.TimeMs+60_000, spec.StallMs
	c.Launch(spec, records, "ada", "bob")
	c.Pretend("ada", "sepsis", "a")
	c.Pretend("bob", "sepsis", "b")
	c.BlockAt(spec.ClosesMs, 0)
	c.madeUp(3, 5)
	c.wait(600_000, func() bool { return c.Tally(3).Seal != nil }, names...)
	c.PretendToPublish(3)
	c.store("two-large-final")
}

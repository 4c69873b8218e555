package ledgertest

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// HospitalName returns "h0", "h1" and so on.
func HospitalName(seat uint32) string { return fmt.Sprint("h", seat) }

// Launch admits a challenge, enrols a hospital for each number of records, invites teams,
// and opens it unless it has an opening time.
func (c *Consortium) Launch(spec *wire.ChallengeSpec, records []uint64, teams ...string) {
	motions := []*wire.Motion{ChallengeMotion(spec)}
	for seat := range uint32(len(records)) {
		if _, err := c.View().Hospital(HospitalName(seat)); err != nil {
			motions = append(motions, c.HospitalMotion(HospitalName(seat)))
		}
	}
	c.Pass(motions...)
	var entries [][]byte
	for seat, n := range records {
		entries = append(entries, c.Enrol(HospitalName(uint32(seat)), spec.Name, n, 0))
		if form.HasFinal(spec) && !spec.NoBoard {
			entries = append(entries, c.EnrolFinal(HospitalName(uint32(seat)), spec.Name, n))
		}
	}
	for _, team := range teams {
		entries = append(entries, c.Invite(spec.Name, team))
	}
	if spec.OpensMs == 0 {
		entries = append(entries, c.Open(spec.Name))
	}
	c.Accept(entries...)
}

// Save has a quorum vouch for a new submission, and returns its tally's number.
func (c *Consortium) Save(team, challenge, model string) uint64 {
	signed := c.Submission(team, challenge, model, ledger.Day(c.At.TimeMs+StepMs))
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: signed}}, ClockMs: c.At.TimeMs})...)
	id := state.SubmissionID(c.Trust.ID, signed.Author, Must(wire.Decode[wire.Submission](signed.Payload)))
	return Must(c.View().Submission(id)).Number
}

// Collect has a quorum vouch for a real report from every hospital on a tally's panel.
func (c *Consortium) Collect(number uint64) {
	c.collect(number, func(seat uint32) *wire.ReportRef { return c.Keep(number, seat, c.Report(number, seat)) })
}

func (c *Consortium) collect(number uint64, report func(seat uint32) *wire.ReportRef) {
	vouch := new(wire.Vouch)
	for seat := range Must(c.View().Panel(c.Tally(number).Panel)).Seats {
		vouch.Reports = append(vouch.Reports, report(uint32(seat)))
	}
	c.Accept(c.Vouches(c.Quorum(), vouch)...)
}

// Publish decrypts a sealed tally whose reports are real, and has a quorum vouch for the counts.
func (c *Consortium) Publish(number uint64) {
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Decryptions: []*wire.Decryption{c.Decryption(number)}})...)
}

// Score takes a submission all the way, with real reports and shares, and returns its tally's number.
func (c *Consortium) Score(team, challenge, model string) uint64 {
	number := c.Save(team, challenge, model)
	c.Collect(number)
	c.Publish(number)
	return number
}

// Pretend is Score with made-up hashes and counts. It is fast, and leaves no receipt.
func (c *Consortium) Pretend(team, challenge, model string) uint64 {
	number := c.Save(team, challenge, model)
	c.collect(number, func(seat uint32) *wire.ReportRef { return MadeUp(number, seat, "") })
	c.PretendToPublish(number)
	return number
}

// PretendToPublish is Publish with made-up counts.
func (c *Consortium) PretendToPublish(number uint64) {
	terms := Must(c.View().Terms(c.Tally(number)))
	decryption := &wire.Decryption{Tally: number, Counts: make([]uint64, terms.Decrypted), ShareSet: wire.Hash(nil), Sharing: form.Sharing(terms.Key)}
	decryption.Counts[0] = number
	if c.Tally(number).NoiseWidth != 0 {
		decryption.Coin = make([]byte, tally.CoinSize)
	}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Decryptions: []*wire.Decryption{decryption}})...)
}

// MadeUp refers to a report that does not exist. Each variant has its own hash.
func MadeUp(number uint64, seat uint32, variant string) *wire.ReportRef {
	return &wire.ReportRef{Tally: number, Seat: seat, Hash: wire.Hash(fmt.Append(nil, number, seat, " ", variant))}
}

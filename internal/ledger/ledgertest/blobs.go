package ledgertest

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/coin/coinprover"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// kinds returns the kinds of a hospital's records: each in turn. With subgroups, that suits only one table.
func kinds(records uint64, layout counts.Layout) []int {
	tables := len(layout.Tables)
	kinds := make([]int, int(records)*tables)
	for i := range kinds {
		kinds[i] = i / tables % layout.Kinds(i%tables)
	}
	return kinds
}

func (c *Consortium) kindsAt(hospital string, records uint64, layout counts.Layout) []int {
	if c.SubgroupKinds != nil && layout.Subgroups() > 0 {
		return c.SubgroupKinds(hospital)
	}
	return kinds(records, layout)
}

// enrolled returns the arguments of tally.Key.Enrol.
func (c *Consortium) enrolled(hospital, panel string, spec *wire.ChallengeSpec, e *wire.Enrolment) (*tally.Statement, []uint64, [32]byte) {
	layout := form.EnrolmentLayout(panel, spec)
	layout.Stated = e.Subgroups
	return Must(form.EnrolmentStatement(c.Trust.ID, panel, spec, e)),
		Must(layout.EnrolmentCounts(c.kindsAt(hospital, e.Records, layout))),
		c.Key(hospital).Derive("test enrolment")
}

// Enrolment returns what [Consortium.Enrol] signs.
func (c *Consortium) Enrolment(hospital, challenge string, records uint64, revision uint32) *wire.Enrol {
	return c.enrolment(hospital, challenge, form.TestPanel(challenge), records, revision)
}

// EnrolFinal returns a hospital's enrolment of this many records for a challenge's final.
func (c *Consortium) EnrolFinal(hospital, challenge string, records uint64) []byte {
	return c.Entry(hospital, &wire.Entry{Step: &wire.Entry_Enrol{Enrol: c.enrolment(hospital, challenge, form.FinalPanel(challenge), records, 0)}})
}

func (c *Consortium) enrolment(hospital, challenge, panel string, records uint64, revision uint32) *wire.Enrol {
	v := c.View()
	admitted := Must(v.Challenge(challenge))
	e := &wire.Enrolment{Key: c.Key(hospital).Public(), Commitment: wire.Hash(fmt.Append(nil, hospital, records)), Records: records}
	if layout := form.EnrolmentLayout(panel, admitted.Spec); layout.Subgroups() > 0 {
		e.Subgroups = Must(layout.RoundSubgroups(c.kindsAt(hospital, records, layout), func(int) uint64 { return records }))
	}
	statement, counts, seed := c.enrolled(hospital, panel, admitted.Spec, e)
	proved := Must(tallyprover.Enrol(Must(v.Key(admitted.KeyEpoch)), statement, counts, seed))
	enrol := &wire.Enrol{Panel: panel, Revision: revision, Commitment: e.Commitment, Records: records, ClassCounts: proved, Subgroups: e.Subgroups}
	if ledger.HasFeatureCommitments(panel, admitted.Spec) {
		// Any points will do, since the rules check no proof of inference.
		size := Must(form.Schema(admitted.Spec).EnrolmentSize(int(records)))
		enrol.FeatureCommitments = bytes.Repeat(group.HashToPoint("ledgertest", e.Commitment).Bytes(), size/group.PointSize)
	}
	return enrol
}

func (c *Consortium) form(number uint64, seat uint32) (hospital string, _ *form.Form) {
	v, t := c.View(), c.Tally(number)
	hospital = Must(v.Panel(t.Panel)).Seats[seat].Hospital
	return hospital, Must(v.Form(t, hospital))
}

// Counts returns the plaintext of a seat's report on a tally.
func (c *Consortium) Counts(number uint64, seat uint32) []uint64 {
	hospital, form := c.form(number, seat)
	if form.Job != nil {
		return c.roundCounts(hospital, form)
	}
	layout := Must(form.Layout())
	tables := layout.Predicted()
	truths := func(int) []float32 { return make([]float32, form.Enrolment.Records) }
	var models []counts.Answers
	for m, own := range layout.Each() {
		answers := counts.Answers{Predict: func(i int) (int, float32) {
			class := (i + int(number) + int(seat)) / (3 + m) % tables[i%len(tables)].Rows
			return class, 0.1 + 0.8*float32(min(class, 1))
		}}
		for i := range int(form.Enrolment.Records) * own.TotalsInPart() {
			answers.Integers = append(answers.Integers, uint32(i*(37+m)+int(number))%(loss.MinSteps+1))
		}
		models = append(models, answers)
	}
	return Must(layout.CountAnswers(kinds(form.Enrolment.Records, layout), truths, models...))
}

// Report returns the blob of a good report. Each call gives a different one.
func (c *Consortium) Report(number uint64, seat uint32) []byte {
	hospital, form := c.form(number, seat)
	counts := c.Counts(number, seat)
	counts = form.Plaintext(counts, form.Noise(c.Key(hospital), counts))
	return form.Blob(c.Key(hospital), Must(tallyprover.Report(form.Key, Must(form.Statement()), counts, c.Anchors(number, seat))), nil, nil, nil)
}

// Anchors returns the openings of the class counts that a seat's report is tied to. A round of training has none.
func (c *Consortium) Anchors(number uint64, seat uint32) []tally.Opening {
	hospital, form := c.form(number, seat)
	if form.Job != nil {
		return nil
	}
	statement, counts, seed := c.enrolled(hospital, form.Tally.Panel, form.Spec, form.Enrolment)
	return tallyprover.Openings(form.Key, statement, counts, seed)
}

// FalseReport returns a blob that the hospital has signed, and whose proof is false.
func (c *Consortium) FalseReport(number uint64, seat uint32) []byte {
	hospital, form := c.form(number, seat)
	report, _, _ := identity.Parse[wire.Report](c.Trust.ID, c.Report(number, seat))
	report.Proved[len(report.Proved)-32] ^= 1
	return form.Blob(c.Key(hospital), report.Proved, nil, nil, nil)
}

// Keep stores a report, and returns what members vouch for.
func (c *Consortium) Keep(number uint64, seat uint32, blob []byte) *wire.ReportRef {
	return &wire.ReportRef{Tally: number, Seat: seat, Hash: c.KeepBlob(blob)}
}

// KeepBlob stores a blob, and returns its hash.
func (c *Consortium) KeepBlob(blob []byte) []byte {
	hash := wire.Hash(blob)
	c.Blobs[string(hash)] = blob
	return hash
}

// Sum returns the sum of a sealed tally, whose reports must have been kept and be good.
func (c *Consortium) Sum(number uint64) *tally.Sum {
	value, _ := c.NoiseCoin(number)
	return Must(c.SumOfReports(number).WithNoise(value))
}

// SumOfReports is Sum before any noise has been added.
func (c *Consortium) SumOfReports(number uint64) *tally.Sum {
	t := c.Tally(number)
	if form.IsSpare(t) {
		return Must(c.View().SpareSum(Must(c.View().Terms(t)).Key, t))
	}
	return Must(Must(c.View().Terms(t)).Key.Sum(form.SumContext(c.Trust.ID, t), c.CheckedReports(number)))
}

// CheckedReports returns the reports of a sealed tally, which must have been kept and be good.
func (c *Consortium) CheckedReports(number uint64) []*tally.Report {
	t := c.Tally(number)
	var sent []tally.SentReport
	for i, seat := range t.Seal.Cohort {
		_, f := c.form(number, seat)
		report, author, err := form.ParseReport(c.Trust.ID, c.Blobs[string(t.Seal.Reports[i])])
		sent = append(sent, Must(f.Sent(Must(report, err), author)))
	}
	key := Must(c.View().Terms(t)).Key
	reports, errs := key.CheckReports(sent)
	return Must(reports, errors.Join(errs...))
}

// NoiseCoin has the first t members toss a sealed tally's coin. It returns nils if the tally has no noise.
func (c *Consortium) NoiseCoin(number uint64) (value, proof []byte) {
	t := c.Tally(number)
	if t.NoiseWidth == 0 {
		return nil, nil
	}
	key := Must(c.View().Terms(t)).Key
	toss := form.NoiseToss(c.Trust.ID, key, t)
	var sent []tally.SentShare
	for _, member := range c.Everyone()[:key.Threshold()] {
		sent = append(sent, tally.SentShare{Member: member, Bytes: Must(coinprover.Share(toss, c.KeyShare(t, member)))})
	}
	shares, _ := toss.CheckShares(sent)
	tossed, proof, err := toss.Combine(shares)
	return tossed[:], Must(proof, err)
}

// NoiseCoinShare returns a member's share of that coin.
func (c *Consortium) NoiseCoinShare(number uint64, member uint32) []byte {
	t := c.Tally(number)
	return Must(coinprover.Share(form.NoiseToss(c.Trust.ID, Must(c.View().Terms(t)).Key, t), c.KeyShare(t, member)))
}

// KeyShare returns a member's share of a tally's key.
func (c *Consortium) KeyShare(t *wire.Tally, member uint32) *tally.KeyShare {
	v := c.View()
	return Must(c.openShare(Must(v.Key(Must(v.Terms(t)).Epoch)), member))
}

// Share returns a member's signed share of a tally's sum.
func (c *Consortium) Share(number uint64, member uint32, sum *tally.Sum) *wire.Signed {
	t := c.Tally(number)
	return form.SignShare(c.Trust.ID, c.Member(member), t, sum, Must(tallyprover.Share(c.KeyShare(t, member), sum)))
}

// CoinAnswer returns a member's answer to a seat's request for its coin, before it is signed.
func (c *Consortium) CoinAnswer(number uint64, seat, member uint32, digest []byte) *wire.CoinAnswer {
	_, form := c.form(number, seat)
	keyShare := Must(c.openShare(Must(c.View().Key(form.Enrolment.KeyEpoch)), member))
	return Must(ledger.AnswerCoin(form, keyShare, digest))
}

// Commit puts a seat's commitment on the ledger, in a block of its own.
func (c *Consortium) Commit(number uint64, seat uint32, digest []byte) {
	hospital, form := c.form(number, seat)
	c.Accept(c.Vouch(c.Everyone()[0], &wire.Vouch{Commitments: []*wire.Signed{form.Commit(c.Key(hospital), digest)}}))
}

// BlockAnswer returns a member's answer to a seat whose commitment is on the ledger.
func (c *Consortium) BlockAnswer(number uint64, seat, member uint32) *wire.Answer {
	_, form := c.form(number, seat)
	block := Must(c.View().BlockOf(form))
	answer := Must(ledger.AnswerBlock(form, Must(c.openShare(form.Key, member)), block.Root))
	return &wire.Answer{CoinAnswer: c.Member(member).Sign(c.Trust.ID, answer), CoinPath: Must(c.View().Paths(form.Tally, block))[seat]}
}

// Coin returns the coin that picks the sample of a commitment on the ledger, with a proof from these members' shares.
func (c *Consortium) Coin(number uint64, seat uint32, digest []byte, members []uint32) (coin.Value, *wire.Coin) {
	_, f := c.form(number, seat)
	tossed := &wire.Coin{Sharing: form.Sharing(f.Key), InBlock: true}
	var sent []tally.SentShare
	for _, member := range members {
		answer := c.BlockAnswer(number, seat, member)
		tossed.Path = answer.CoinPath
		sent = append(sent, tally.SentShare{Member: member, Bytes: Must(wire.Decode[wire.CoinAnswer](answer.CoinAnswer.Payload)).Share})
	}
	toss := Must(f.BlockToss(tossed.Sharing, f.Root(digest, tossed.Path)))
	shares, _ := toss.CheckShares(sent)
	value, proof, err := toss.Combine(shares)
	tossed.Proof = Must(proof, err)
	return f.SampleCoin(tossed, value, digest), tossed
}

// FalseShare returns a share that the member has signed, and whose proof is false.
func (c *Consortium) FalseShare(number uint64, member uint32, sum *tally.Sum) *wire.Signed {
	share := Must(wire.Decode[wire.Share](c.Share(number, member, sum).Payload))
	share.Proved[len(share.Proved)-32] ^= 1
	return c.Member(member).Sign(c.Trust.ID, share)
}

// Decryption decrypts a sealed tally with the first t members' shares, and keeps those.
func (c *Consortium) Decryption(number uint64) *wire.Decryption {
	sum := c.Sum(number)
	set := &wire.ShareSet{Sum: sum.Bytes()}
	_, set.CoinProof = c.NoiseCoin(number)
	var sent []tally.SentShare
	for _, member := range c.Everyone()[:sum.Threshold()] {
		signed := c.Share(number, member, sum)
		set.Shares = append(set.Shares, signed)
		sent = append(sent, Must(form.VerifyShare(c.Trust.ID, c.Roster(), c.Tally(number), sum, signed)))
	}
	shares, _ := sum.CheckShares(sent)
	return &wire.Decryption{Tally: number, Counts: Must(sum.Decrypt(shares)), ShareSet: c.KeepBlob(wire.Encode(set)), Sharing: uint32(sum.Epoch()), Coin: sum.Coin()}
}

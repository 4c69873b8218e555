package form

import (
	"bytes"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Form is what one hospital must prove for one tally. Every part of it comes from the ledger and
// none from the hospital, which is what keeps a report from being moved, copied or bent.
type Form struct {
	Consortium []byte
	Tally      *wire.Tally
	Job        *wire.Job // if the tally is a round of one
	Spec       *wire.ChallengeSpec
	Enrolment  *wire.Enrolment
	Key        *tally.Key
	// Generation is the id of the ledger's in which the tally was read. A report names it, and no rule or proof depends on it.
	Generation []byte

	// Finalists has those of a step of a centred round, in its order.
	Finalists []*wire.Tally

	// Sharings is every way in which Key has been shared.
	Sharings *wire.CollectiveKey
}

// SetTally puts a form, which has its terms and its enrolment, on a tally. The form's copy has the strides of its own seat.
func (f *Form) SetTally(t *wire.Tally) {
	f.Tally = t
	if own := SamplingOfSeat(f.Spec, t, f.Enrolment.GetRecords()); own != t.Sampling {
		f.Tally = proto.CloneOf(t)
		f.Tally.Sampling = own
	}
}

// DigestOfForms covers all that one tally's forms hold reports to. It leaves out the seal and the result, which no form reads.
func DigestOfForms(t *wire.Tally, forms []*Form) []byte {
	t = proto.CloneOf(t)
	t.Seal, t.Result = nil, nil
	parts := [][]byte{wire.Encode(t)}
	for i, f := range forms {
		if i == 0 {
			spec := proto.CloneOf(f.Spec) // encoding caches sizes in a message, and equal scores, which share its targets, must stay deeply equal
			parts = append(parts, f.Consortium, wire.Encode(f.Job), wire.Encode(spec), wire.Encode(f.Sharings))
		}
		parts = append(parts, wire.Encode(f.Enrolment))
	}
	return wire.Digest("forms", parts...)
}

// AsBeforeWidening returns the form to which a report was held when it was made, if that was in an earlier [Attempt].
// It is for judging a lie that went on record then. No such report may be summed.
func (f *Form) AsBeforeWidening(report *wire.Report) *Form {
	if AttemptOf(report) >= AttemptOf(f.Tally) {
		return f
	}
	earlier := *f
	earlier.Tally = proto.CloneOf(f.Tally)
	earlier.Tally.NoiseWidth, earlier.Tally.AskedAgain = report.NoiseWidth, report.AskedAgain
	return &earlier
}

// Terms is what it takes to sum and decrypt a tally.
type Terms struct {
	Epoch     uint32 // of the key
	Key       *tally.Key
	Decrypted int // how many counts are decrypted
	// Centred means that the counts are likely to be near half their bounds, not near 0.
	Centred bool
}

// Layout returns the layout of the report, if the form's tally is a submission's.
func (f *Form) Layout() (counts.Layout, error) { return LayoutOf(f.Spec, f.Tally) }

// Plan returns the plan of the form's job.
func (f *Form) Plan() (*training.Plan, error) { return training.NewPlan(f.Job.Spec, f.Spec) }

// Context ties a report's proofs to one hospital's records and one tally. The tally's id covers
// the team, the challenge, and the model with its bins, or the round's weights.
func (f *Form) Context() []byte {
	return wire.Digest("report", f.Consortium, f.Tally.Id, []byte(f.Tally.Panel), f.Enrolment.Key, f.Enrolment.Commitment)
}

// Statement returns what the report must prove.
func (f *Form) Statement() (*tally.Statement, error) {
	expected, err := f.expected()
	return expected.Statement, err
}

// expected returns a report with all that the ledger says of it, and without its bytes.
func (f *Form) expected() (none tally.SentReport, _ error) {
	e := f.Enrolment
	context := f.Context()
	if f.Tally.Step != nil {
		return f.expectedOfStep()
	}
	if f.Job == nil {
		if err := CheckWidth(TermsOf(f.Spec, f.Tally), f.Tally.NoiseWidth); err != nil {
			return none, err
		}
		layout, err := f.Layout()
		if err != nil {
			return none, err
		}
		statement, err := layout.Statement(context, e.Records, anchorsOf(e))
		if err != nil {
			return none, err
		}
		statement.Format = FormatOf(f.Tally).Rows
		if f.Tally.Proof != nil {
			statement.Apart = layout.Decrypted()
		}
		if FormatOf(f.Tally).Slack {
			layout.AddSlack(statement, e.Records)
		}
		if f.Tally.Carries {
			statement.Bounds = append(statement.Bounds, SpareWidth(f.Spec, f.Tally).Bound())
		}
		layout.AddNoise(statement, WidthOf(f.Spec, f.Tally))
		return tally.SentReport{Statement: statement, Decrypted: layout.Decrypted(), Noised: layout.NoisedPlaces(), Adjustments: layout.FirstAdjustment(e.Records), Units: layout.Units(WidthOf(f.Spec, f.Tally)), Hospital: e.Key}, nil
	}
	plan, err := f.Plan()
	if err != nil {
		return none, err
	}
	round := f.Tally.Round
	if f.Tally.NoiseWidth != plan.Sigma(round) {
		return none, wire.Refuse(wire.Reason_REASON_MALFORMED, "this round has noise of width %d, and its job calls for %d", f.Tally.NoiseWidth, plan.Sigma(round))
	}
	statement := plan.Statement(context, round, e.Records)
	statement.Format = FormatOf(f.Tally).Rows
	return tally.SentReport{Statement: statement, Decrypted: plan.Decrypted(round), Noised: plan.NoisedPlaces(round), Hospital: e.Key}, nil
}

// Plaintext returns all that a report encrypts, given its counts and their [Form.Noise].
func (f *Form) Plaintext(counts, noise []uint64) []uint64 {
	if f.Job != nil || f.Tally.Step != nil || !FormatOf(f.Tally).Slack {
		return slices.Concat(counts, noise)
	}
	return slices.Concat(counts, ShapeOf(f.Spec, f.Tally).Slack(counts), noise)
}

// MaxNoteBytes bounds what a hospital may keep for itself in a report. That is room for a seed and the places of the most withdrawn records, sealed.
const MaxNoteBytes = 60 + 4*MaxWithdrawals

// Blob signs a proved report, with its proof of inference if one is due, the coin if that is on a sample, any note, and a step's commitments.
func (f *Form) Blob(hospital *identity.Key, proved, inference []byte, coin *wire.Coin, note []byte, outcomes ...[]byte) []byte {
	return SignReport(f.Consortium, hospital, &wire.Report{
		Tally: f.Tally.Number, TallyId: f.Tally.Id, NoiseWidth: f.Tally.NoiseWidth, AskedAgain: f.Tally.AskedAgain, Generation: f.Generation,
		Proved: proved, Inference: inference, Coin: coin, Note: note, Outcomes: outcomes,
	})
}

// SignReport returns a report's blob.
func SignReport(consortium []byte, hospital *identity.Key, report *wire.Report) []byte {
	signed := proto.CloneOf(report)
	signed.Attachment = nil
	if len(report.Inference) == 0 {
		return wire.Encode(hospital.Sign(consortium, signed))
	}
	attachment := wire.Encode(&wire.Attachment{CoinProof: report.Coin.GetProof(), Inference: report.Inference})
	signed.Inference, signed.Attachment = nil, wire.Hash(attachment)
	if signed.Coin != nil {
		signed.Coin.Proof = nil
	}
	return wire.JoinReport(attachment, hospital.Sign(consortium, signed))
}

// ParseReport is [wire.OpenReport] with the check of the signature.
func ParseReport(consortium, blob []byte) (_ *wire.Report, author []byte, _ error) {
	signed, report, err := wire.OpenReport(blob)
	if err != nil {
		return nil, nil, err
	}
	return report, signed.Author, identity.CheckSignature(consortium, signed, report)
}

// Sent readies a report for Key.CheckReports, once its signature has been checked.
func (f *Form) Sent(report *wire.Report, author []byte) (tally.SentReport, error) {
	if report.Tally != f.Tally.Number || !bytes.Equal(report.TallyId, f.Tally.Id) || !bytes.Equal(author, f.Enrolment.Key) {
		return tally.SentReport{}, wire.Refuse(wire.Reason_REASON_MALFORMED, "this report is for another tally, or from another hospital")
	}
	if report.AskedAgain != f.Tally.AskedAgain {
		return tally.SentReport{}, wire.Refuse(wire.Reason_REASON_CONFLICT, "this report was not made since the ledger's last recovery")
	}
	// An honest report from before a widening must not pass for a false proof.
	if report.NoiseWidth != f.Tally.NoiseWidth {
		return tally.SentReport{}, wire.Refuse(wire.Reason_REASON_CONFLICT, "this report has noise of width %d, and its tally asks for %d", report.NoiseWidth, f.Tally.NoiseWidth)
	}
	isDue, byHash := f.Tally.Proof != nil, len(report.Attachment) > 0
	if isDue != (byHash || len(report.Inference) > 0) || byHash != (isDue && FormatOf(f.Tally).ByHash) || IsSampled(f.For(report).Tally.Sampling) != (report.Coin != nil) {
		return tally.SentReport{}, wire.Refuse(wire.Reason_REASON_MALFORMED, "a report carries a proof of inference exactly if one is due, in its tally's format, and a coin exactly if that is on a sample")
	}
	if len(report.Outcomes) != len(f.Tally.Step.GetFinalists()) {
		return tally.SentReport{}, wire.Refuse(wire.Reason_REASON_MALFORMED, "a report carries a commitment for each finalist exactly if it is on a step of a centred round")
	}
	if len(report.Note) > MaxNoteBytes {
		return tally.SentReport{}, wire.Refuse(wire.Reason_REASON_MALFORMED, "a report's note has at most %d bytes", MaxNoteBytes)
	}
	if path := report.Coin.GetPath(); !merkle.IsPath(path) || (len(path) > 0 && !report.Coin.InBlock) {
		return tally.SentReport{}, wire.Refuse(wire.Reason_REASON_MALFORMED, "this report's coin has no well-formed path")
	}
	// This ledger may be a block behind the members who tossed the coin. That must not pass for a false proof.
	if report.Coin != nil {
		if _, err := f.keyAsShared(report.Coin.Sharing); err != nil {
			return tally.SentReport{}, err
		}
	}
	sent, err := f.expected()
	sent.Bytes = report.Proved
	return sent, err
}

// SumContext returns the context of a sealed tally's sum. A share made in it holds for no other cohort.
func SumContext(consortium []byte, t *wire.Tally) []byte {
	return wire.Digest("sum", append([][]byte{consortium, t.Id}, t.GetSeal().GetReports()...)...)
}

// SignShare returns a member's share of a tally's sum, given what its key share proved.
func SignShare(consortium []byte, member *identity.Key, t *wire.Tally, sum *tally.Sum, proved []byte) *wire.Signed {
	return member.Sign(consortium, &wire.Share{Tally: t.Number, TallyId: t.Id, Proved: proved, Sharing: uint32(sum.Epoch()), Sum: wire.Hash(sum.Bytes()), Coin: sum.Coin()})
}

// VerifyShare checks that a member signed a share for this tally, and readies it for sum.CheckShares.
// A share from another sharing is no false one, so it is refused here. Its author may have retired since.
func VerifyShare(consortium []byte, roster *wire.Roster, t *wire.Tally, sum *tally.Sum, signed *wire.Signed) (tally.SentShare, error) {
	share, err := identity.Verify[wire.Share](consortium, signed)
	if err != nil {
		return tally.SentShare{}, err
	}
	member := identity.ByKey(identity.PastAndPresent(roster), signed.Author)
	if member == nil || share.Tally != t.Number || !bytes.Equal(share.TallyId, t.Id) || uint64(share.Sharing) != sum.Epoch() {
		return tally.SentShare{}, wire.Refuse(wire.Reason_REASON_MALFORMED, "this share is for another tally or sharing, or not from a member")
	}
	// The proof does not cover the sum's second halves, which a short receipt takes from its signers.
	if !bytes.Equal(share.Sum, wire.Hash(sum.Bytes())) || !bytes.Equal(share.Coin, sum.Coin()) {
		return tally.SentShare{}, wire.Refuse(wire.Reason_REASON_MALFORMED, "this share names another sum")
	}
	return tally.SentShare{Member: member.Id, Bytes: share.Proved}, nil
}

// An Attempt tells apart the times that a tally has asked for reports. It rises with each widening, each narrowing and each recovery.
type Attempt uint64

// AttemptOf returns the attempt that a tally is at, or that a report, a reference to one, or a duty names.
func AttemptOf(of interface {
	GetNoiseWidth() uint32
	GetAskedAgain() uint32
}) Attempt {
	return Attempt(of.GetAskedAgain())<<32 | Attempt(of.GetNoiseWidth())
}

// AnchorBytes returns what the enrolled counts of so many hospitals on a panel add to each receipt.
func AnchorBytes(panel string, spec *wire.ChallengeSpec, hospitals int) int {
	return hospitals * EnrolmentLayout(panel, spec).Anchors() * len(tally.Anchor{}.Ciphertext)
}

func anchorsOf(e *wire.Enrolment) []tally.Anchor {
	const size = len(tally.Anchor{}.Ciphertext)
	anchors := make([]tally.Anchor, len(e.Anchors)/size)
	for i := range anchors {
		anchors[i] = tally.Anchor{Ciphertext: [size]byte(e.Anchors[i*size:]), Bound: e.Records}
	}
	return anchors
}

// EnrolmentStatement returns what the class counts of an enrolment must prove.
func EnrolmentStatement(consortium []byte, panel string, spec *wire.ChallengeSpec, e *wire.Enrolment) (*tally.Statement, error) {
	context := wire.Digest("enrolment", consortium, []byte(panel), e.Key, e.Commitment, binary.BigEndian.AppendUint64(nil, e.Records))
	layout := EnrolmentLayout(panel, spec)
	layout.Stated = e.Subgroups
	return layout.EnrolmentStatement(context, e.Records)
}

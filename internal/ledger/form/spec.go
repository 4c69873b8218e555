package form

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Bounds on a challenge.
const (
	// MinHospitals is the least K that an organiser can choose.
	MinHospitals = 5
	// MaxModelBytes is the most that an organiser can allow a model.
	MaxModelBytes = 1 << 30
	// UsualModelBytes is the most for which a hospital need give no consent, and so the most that an amendment can allow.
	UsualModelBytes = 128 << 20

	// MaxFeatures bounds the columns of a table. An image or a signal with more values than that has no names for them.
	MaxFeatures = 8192
	maxValues   = 1 << 22
	minTimerMs  = 2_000
	MaxTimerMs  = 3_600_000
)

// Layout returns the shape of every report on this challenge. It takes [LayoutOf] to count or prove one.
func Layout(spec *wire.ChallengeSpec) counts.Layout {
	l := counts.Layout{Tables: target.Counted(spec.Targets), Lanes: int(spec.Lanes), PerRecord: spec.PerRecord, LeastInSubgroup: uint64(spec.MinSubgroupRecords)}
	l.Noisy, l.Study, l.Withdrawals = spec.Noise != nil, spec.Noise.GetStudy(), uint64(spec.Noise.GetWithdrawals())
	for _, grouping := range spec.Groupings {
		l.Groupings = append(l.Groupings, len(grouping.Values))
	}
	return l
}

// LayoutWith returns the layout of the reports on a submission that brings these bins.
func LayoutWith(spec *wire.ChallengeSpec, bins *wire.Bins) (l counts.Layout, err error) {
	if bins.GetPair() {
		return layoutOfPair(spec, bins)
	}
	l = Layout(spec)
	l.Binning, err = binning.All(l.Tables, bins)
	return l, err
}

// EnrolmentLayout is Layout for what is enrolled on a panel. A training set has no subgroups.
func EnrolmentLayout(panel string, spec *wire.ChallengeSpec) counts.Layout {
	if panel == TrainingPanel(spec.Name) {
		return counts.Layout{Tables: target.Counted(spec.Targets)}
	}
	return Layout(spec)
}

// CheckSpec refuses a challenge that could not be run, or not safely. It also judges the terms in every stored receipt,
// so it must never refuse what a release has admitted. A stricter rule for new challenges belongs in package ledger.
func CheckSpec(spec *wire.ChallengeSpec) error {
	if err := identity.CheckName(spec.GetName()); err != nil {
		return err
	}
	for _, check := range []func(*wire.ChallengeSpec) error{checkTexts, checkTargets, checkColumns, CheckBundles, checkGroupings, checkSettings, checkTimes, checkSample, checkCentred, CheckNoise, checkSums, checkInference, checkEncoder, checkExternalModel, checkDictionary, checkFinalBins} {
		if err := check(spec); err != nil {
			return wire.Refuse(wire.Reason_REASON_MALFORMED, "challenge %s: %v", spec.Name, err)
		}
	}
	return nil
}

func checkTexts(spec *wire.ChallengeSpec) error {
	if err := CheckText("the title", spec.Title, 120); err != nil {
		return err
	}
	if spec.SameRecordsAs != "" && identity.CheckName(spec.SameRecordsAs) != nil {
		return fmt.Errorf("same_records_as must be the name of a challenge")
	}
	if err := CheckText("the contact", spec.Contact, 200); err != nil {
		return err
	}
	return CheckText("the description", strings.ReplaceAll(spec.Description, "\n", " "), 4000)
}

func checkTargets(spec *wire.ChallengeSpec) error {
	if err := target.Check(spec.Targets); err != nil {
		return err
	}
	for _, t := range spec.Targets {
		if err := cmp.Or(checkDistinct("class", t.Classes), CheckText("a unit", t.Unit, 64)); err != nil {
			return err
		}
	}
	if err := loss.Check(spec.Targets); err != nil {
		return err
	}
	if _, err := LayoutWith(spec, binning.Waived()); err != nil {
		return fmt.Errorf("a grid is too fine for its bins: %w", err)
	}
	return nil
}

func checkColumns(spec *wire.ChallengeSpec) error {
	if HasBundles(spec) {
		return Layout(spec).Validate()
	}
	switch values := Pixels(spec.Shape); {
	case values > maxValues:
		return fmt.Errorf("an image or a signal may have %d values in all; scale the images down, or give it as one of several inputs", maxValues)
	case values > MaxFeatures && len(spec.Features) > 0:
		return fmt.Errorf("a record of over %d values has only a shape; leave features out", MaxFeatures)
	case values <= MaxFeatures && (len(spec.Features) < 1 || len(spec.Features) > MaxFeatures):
		return fmt.Errorf("give 1 to %d features, not %d", MaxFeatures, len(spec.Features))
	}
	if err := checkDistinct("column", slices.Concat(spec.Features, target.Columns(spec.Targets))); err != nil {
		return err
	}
	if len(spec.Shape) > 3 || (len(spec.Shape) > 0 && Pixels(spec.Shape) != RecordWidth(spec)) {
		return fmt.Errorf("the shape must have at most 3 sides, whose product is the number of features, %d", RecordWidth(spec))
	}
	return Layout(spec).Validate()
}

// HasLargeRecords reports whether a challenge's records are images or signals with more values than a table can have
// columns, or are bundles. Hospitals keep those on disk, and cannot train on them.
func HasLargeRecords(spec *wire.ChallengeSpec) bool {
	return Pixels(spec.Shape) > MaxFeatures || HasBundles(spec)
}

// LargeRunBytes is the size above which a model's file makes its run large.
const LargeRunBytes = 32 << 20

// IsLargeRun reports whether a tally is on large records or has a very large model. Hospitals do those apart from
// all other work, and can take many minutes over each.
func IsLargeRun(spec *wire.ChallengeSpec, t *wire.Tally) bool {
	if spec.MaxModelBytes <= LargeRunBytes {
		return HasLargeRecords(spec)
	}
	submission, _ := SubmissionOf(t) // one that does not parse was never saved
	return HasLargeRecords(spec) || submission.GetModelBytes() > LargeRunBytes
}

// RecordWidth returns how many values a model gets for each record, at most.
func RecordWidth(spec *wire.ChallengeSpec) int {
	if HasBundles(spec) {
		return bundleWidth(spec)
	}
	if HasLargeRecords(spec) {
		return Pixels(spec.Shape)
	}
	return len(spec.Features)
}

// Pixels returns how many values a record of this shape has, or just too many for a challenge.
func Pixels(shape []uint32) int { return min(valuesIn(shape), maxValues+1) }

func checkGroupings(spec *wire.ChallengeSpec) error {
	columns := target.Columns(spec.Targets)
	for _, g := range spec.Groupings {
		columns = append(columns, g.Column)
		if err := checkDistinct("subgroup", g.Values); err != nil {
			return err
		}
		rising, last := len(g.Cuts) == 0 || len(g.Cuts) == len(g.Values)-1, float32(-math.MaxFloat32)
		for _, cut := range g.Cuts {
			rising, last = rising && last < cut && cut <= math.MaxFloat32, cut
		}
		if !rising {
			return fmt.Errorf("the cuts of %.64q must be rising numbers, one fewer than its values", g.Column)
		}
	}
	return checkDistinct("column", columns)
}

func checkDistinct(what string, names []string) error {
	seen := map[string]bool{}
	for _, name := range names {
		if name == "" || seen[name] {
			return fmt.Errorf("each %s needs a name of its own, and %.60q is not one", what, name)
		}
		if err := CheckText("the name of a "+what, name, 64); err != nil {
			return err
		}
		seen[name] = true
	}
	return nil
}

func checkSettings(spec *wire.ChallengeSpec) error {
	switch {
	case len(spec.Organiser) != ed25519.PublicKeySize:
		return fmt.Errorf("give the organiser's card")
	case spec.MinHospitals < MinHospitals || spec.MinHospitals > MaxSeats:
		return fmt.Errorf("min_hospitals must be from %d to %d, not %d", MinHospitals, MaxSeats, spec.MinHospitals)
	case AnchorBytes(TestPanel(spec.Name), spec, int(spec.MinHospitals)) > MaxPanelBytes:
		return fmt.Errorf("with %d hospitals, its receipts would be too large; lower min_hospitals, or use fewer subgroups", spec.MinHospitals)
	case spec.SilenceMs < minTimerMs || spec.StallMs < spec.SilenceMs || spec.StallMs > MaxTimerMs:
		return fmt.Errorf("silence must be at least %d s, and stall from that to %d s", minTimerMs/1000, MaxTimerMs/1000)
	case PatienceMs(spec) < minTimerMs || PatienceMs(spec) > maxPatienceMs:
		return errors.New("patience must be from 2 s to 720 hours")
	case spec.MinCoveragePercent > 100:
		return errors.New("min_coverage must be from 0 to 1")
	case spec.MaxModelBytes < 1 || spec.MaxModelBytes > MaxModelBytes:
		return fmt.Errorf("max_model_bytes must be from 1 to %d", MaxModelBytes)
	case spec.MaxModelCost < 1:
		return fmt.Errorf("give max_model_cost")
	}
	return target.CheckRanking(spec.RankBy, target.Tables(spec.Targets))
}

// CheckText refuses text that is too long, or that could take over a terminal.
// It goes by code point, not by Unicode's tables, which differ between versions of Go.
func CheckText(what, text string, maxBytes int) error {
	unsafe := func(r rune) bool {
		return unicode.IsControl(r) || 0x2028 <= r && r <= 0x202e || 0x2066 <= r && r <= 0x2069
	}
	if len(text) > maxBytes || !utf8.ValidString(text) || strings.ContainsFunc(text, unsafe) {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "%s must be plain text of at most %d bytes", what, maxBytes)
	}
	return nil
}

// NeedsEveryHospital reports whether a panel is too small for any cohort to leave a hospital out.
// The rule against subtraction lets it be divided only into parts of at least K. With no leaderboard there is one sum, and nothing to subtract.
func NeedsEveryHospital(spec *wire.ChallengeSpec, seats int) bool {
	return !spec.NoBoard && seats > 0 && seats < 2*int(spec.MinHospitals)
}

// CheckSpecSize refuses terms that no approval has room for. The rules refuse such an entry unread.
func CheckSpecSize(spec *wire.ChallengeSpec) error {
	const mostBytes = MaxEntryBytes - 256 // for the signature and the rest of the entry
	if size := len(wire.Encode(spec)); size > mostBytes {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "challenge %s: its terms take %d bytes, and the ledger has room for %d; shorten the features' names, categories or descriptions", spec.Name, size, mostBytes)
	}
	return nil
}

// MaxSeats bounds the hospitals on one panel.
const MaxSeats = 4096

// MaxTeams bounds those in one challenge.
const MaxTeams = 10_000

// MaxShortlist keeps a shortlist within one entry, however long its names.
const MaxShortlist = 2000

// MaxEntryBytes bounds one signed entry, unless it is a deal: see ledger.MaxDealBytes.
const MaxEntryBytes = 256 << 10

const lastMs = 253402300799_000 // the end of the year 9999

// IsDate reports whether a time lies in the years from 1970 to 9999, and so can be written in any format.
func IsDate(timeMs int64) bool { return 0 <= timeMs && timeMs <= lastMs }

func checkTimes(spec *wire.ChallengeSpec) error {
	switch {
	case !IsDate(spec.OpensMs) || !IsDate(spec.ClosesMs):
		return errors.New("opens and closes must lie between the years 1970 and 9999")
	case spec.ClosesMs != 0 && spec.ClosesMs <= spec.OpensMs:
		return errors.New("it must close after it opens")
	case spec.FinalShortlist > MaxShortlist || (spec.FinalShortlist > 0 && !HasFinal(spec)):
		return fmt.Errorf("final_shortlist is for a challenge with a final, and is at most %d", MaxShortlist)
	case (spec.SealedFinal && !HasFinal(spec)) || (spec.NoBoard && !spec.SealedFinal):
		return errors.New("a challenge with no leaderboard needs a sealed final, and that needs a close")
	case !HasFinal(spec):
	case spec.ClosesMs == 0:
		return errors.New("a final starts at the close, so set closes")
	case spec.FinalPatienceMs < spec.StallMs || spec.FinalPatienceMs > MaxTimerMs:
		return errors.New("final_patience must be from the stall time to an hour")
	}
	return nil
}

const (
	// MaxSampleBytes bounds a challenge's sample data.
	MaxSampleBytes  = 4 << 20
	SamplePartBytes = 128 << 10
)

// sampleNames are fixed, so that no organiser chooses where a download is written.
var sampleNames = []string{"sample.csv", "sample.parquet", "sample.npz", "sample.zip"}

func checkSample(spec *wire.ChallengeSpec) error {
	sample, isNoHash := spec.Sample, func(hash []byte) bool { return len(hash) != wire.HashSize }
	switch {
	case sample == nil:
	case !slices.Contains(sampleNames, sample.Name):
		return fmt.Errorf("the sample's name must be one of %q", sampleNames)
	case sample.Bytes < 1 || sample.Bytes > MaxSampleBytes:
		return fmt.Errorf("a sample has at most %d MiB; use fewer records", MaxSampleBytes>>20)
	case len(sample.Parts) != int(sample.Bytes-1)/SamplePartBytes+1 || isNoHash(sample.Hash) || slices.ContainsFunc(sample.Parts, isNoHash):
		return errors.New("the sample's hashes are incomplete; give the file itself")
	}
	return nil
}

// SameButForAmendments reports whether two specs agree in all that no amendment can change.
func SameButForAmendments(a, b *wire.ChallengeSpec) bool {
	b = proto.CloneOf(b)
	b.Title, b.Description, b.Contact = a.Title, a.Description, a.Contact
	b.ClosesMs, b.EarlierClosesMs, b.MaxModelBytes, b.MaxModelCost = a.ClosesMs, a.EarlierClosesMs, a.MaxModelBytes, a.MaxModelCost
	return proto.Equal(a, b)
}

// The patience of a challenge whose terms state none, and the most that they can.
const defaultPatienceMs, maxPatienceMs = 6 * 3_600_000, 30 * 24 * 3_600_000

// PatienceMs returns how long a hospital can be absent before it is gone, and a board moves on without it.
func PatienceMs(spec *wire.ChallengeSpec) int64 {
	return int64(cmp.Or(spec.PatienceMs, defaultPatienceMs))
}

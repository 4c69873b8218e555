package score

import (
	"cmp"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// A sample is too small if it lets through more than this share of all records, or of one class's.
	tolerableOfAll, tolerableOfClass = 0.01, 0.05
	// manyRecords stands for a test set whose size is not known yet. The share that could be
	// misreported rises towards a limit as the records grow, and this is at that limit.
	manyRecords = 1 << 30
)

// Outlook is what a challenge's proofs of inference will show, as far as its terms say.
type Outlook struct {
	// Misreported is the share of a score's records that could be misreported, with every hospital present.
	Misreported float64  `json:"misreported_share"`
	Words       string   `json:"words"`
	Warnings    []string `json:"warnings,omitempty"`
}

// OutlookOf returns the outlook on so many records, or with 0 on any number. shares gives each
// class's expected share of the records, and is nil if nothing is known of that.
func OutlookOf(spec *wire.ChallengeSpec, records uint64, shares []float64) Outlook {
	sample := uint64(spec.ProofSample)
	records = cmp.Or(records, manyRecords)
	switch {
	case spec.Inference == wire.Inference_INFERENCE_OFF:
		return Outlook{Misreported: 1, Words: "Inference is not proved, so a hospital could report any counts that are possible."}
	case spec.ExternalModel != nil:
		return Outlook{Misreported: 1, Words: externalWords(spec.ExternalModel)}
	case sample == 0 || sample >= records || spec.NoBoard:
		return Outlook{Words: "Inference is proved exactly, on every record, wherever such a proof fits in a report." + EncoderWords(spec)}
	}
	sampling, tries := form.SamplingFor(spec, records, sample), triesIn(spec, 1)
	shareAt := func(stride uint32) float64 {
		return float64(inference.Bound(int(stride), 1, 0, uint64(tries))) / float64(records)
	}
	o := Outlook{Misreported: min(shareAt(sampling.Stride), 1)}
	tables, effect := target.Tables(spec.Targets), ", and each score says how far that could move its figures"
	hasClasses := metrics.Find("accuracy").Applies(tables...)
	if hasClasses {
		effect = ", and accuracy could move as far"
	}
	// A stride is a whole number, so a set that is little larger than the sample has far fewer of its records drawn.
	if records != manyRecords && len(spec.RareClasses) == 0 {
		sample = records / uint64(sampling.Stride)
	}
	o.Words = fmt.Sprintf("Inference is proved on a sample of about %s records of each score. Up to %s of its records could be misreported%s. "+
		"More would pass with a chance below one in a million, in the best of %s tries by all teams; absent hospitals raise the bound.",
		Grouped(sample), percent(o.Misreported), effect, Grouped(uint64(tries)))
	if hasClasses && shares == nil && len(spec.RareClasses) == 0 {
		o.Words += fmt.Sprintf(" For a class that is a tenth of the records, sensitivity and AUROC could move by %.3f, and for a hundredth by %.2f.", min(10*o.Misreported, 1), min(100*o.Misreported, 1))
	}
	o.Words += EncoderWords(spec)
	if form.HasFinal(spec) {
		o.Words += " The final is exact wherever its proofs fit."
	}
	if o.Misreported > tolerableOfAll {
		o.Warnings = append(o.Warnings, fmt.Sprintf("a proof_sample of %d is too small to mean much: %s of the records could be misreported; raise it", spec.ProofSample, percent(o.Misreported)))
	}
	strides := make([]uint32, len(spec.Targets[0].Classes))
	for _, class := range spec.RareClasses {
		strides[class] = sampling.RareStride
		o.Words += fmt.Sprintf(" Records of %q are sampled more densely: misreported ones could make up %s of all records.", spec.Targets[0].Classes[class], percent(shareAt(sampling.RareStride)))
	}
	for class, share := range shares {
		advice := "raise proof_sample, or lower rare_share"
		if strides[class] == 0 {
			strides[class], advice = sampling.Stride, "name it in rare_classes, or raise proof_sample"
		}
		if ofClass := shareAt(strides[class]) / share; share > 0 && ofClass > tolerableOfClass {
			o.Warnings = append(o.Warnings, fmt.Sprintf("the sample is too small for %q, which is %s of the sample data: misreported records could move its sensitivity and AUROC by %.2f; %s",
				spec.Targets[0].Classes[class], percent(share), min(ofClass, 1), advice))
		}
	}
	return o
}

package challenge

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/host/config"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	defaultSilence = 10 * time.Second
	defaultStall   = time.Minute
	// Lanes fill a report up to defaultCiphertexts, and there are never fewer than fewestLanes.
	defaultCiphertexts = 200
	fewestLanes        = 16

	// Large images and signals have defaults of their own, under which ViT-Base is cheap enough on 3×224×224.
	largeCostPerValue = 8000
	// provedCostPerValue is for a smaller image on which inference is proved.
	provedCostPerValue = 2000
	// A bundle can have few values and still call for a large network, as a note's tokens do.
	leastLargeCost = largeCostPerValue * form.MaxFeatures
	largeStall     = 30 * time.Minute
)

// File is a challenge as its organiser writes it. [Template] explains each setting.
// One that is left at zero gets its default.
type File struct {
	Name        string `toml:"name" json:"name"`
	Title       string `toml:"title,omitempty" json:"title"`
	Description string `toml:"description,omitempty" json:"description"`
	Contact     string `toml:"contact,omitempty" json:"contact"`
	// Organiser is the path of a card. OrganiserKey, in hex, can stand in its place.
	Organiser    string `toml:"organiser,omitempty" json:"-"`
	OrganiserKey string `toml:"organiser_key,omitempty" json:"organiser_key"`

	Features []string `toml:"features" json:"features"`
	Shape    []uint32 `toml:"shape,omitempty" json:"shape,omitempty"`
	RankBy   string   `toml:"rank_by,omitempty" json:"rank_by"`
	// Inputs make each patient a bundle of named arrays, beside any features.
	Inputs []Input `toml:"inputs,omitempty" json:"inputs,omitempty"`
	// Encoder adds its embedding's columns to the features.
	Encoder *Encoder `toml:"encoder" json:"encoder,omitempty"`
	// ExternalModel is set if the only feature is the risk from a model that the hospitals run themselves.
	ExternalModel *ExternalModel `toml:"external_model" json:"external_model,omitempty"`

	// These describe one [Target] that is a class, or with Labels, several that are alike. Targets can stand in their place.
	Label         string   `toml:"label,omitempty" json:"label,omitempty"`
	Labels        []string `toml:"labels,omitempty" json:"-"`
	Classes       []string `toml:"classes,omitempty" json:"classes,omitempty"`
	DefaultClass  string   `toml:"default_class,omitempty" json:"default_class,omitempty"`
	Threshold     float32  `toml:"threshold,omitzero" json:"threshold,omitempty"`
	Bins          *uint32  `toml:"bins" json:"bins,omitempty"`
	FinalBins     uint32   `toml:"final_bins,omitzero" json:"final_bins,omitempty"`
	Loss          *Loss    `toml:"loss" json:"loss,omitempty"`
	AtSpecificity float64  `toml:"at_specificity,omitzero" json:"at_specificity,omitempty"`
	Ordered       bool     `toml:"ordered,omitempty" json:"ordered,omitempty"`
	Targets       []Target `toml:"targets,omitempty" json:"targets,omitempty"`

	// Columns are the data dictionary, by feature. Missing is the default for each feature that gives no subgroups.
	Columns map[string]*Column `toml:"columns,omitempty" json:"columns,omitempty"`
	// With Missing, hospitals need not fill gaps in: 37% of SUPPORT's patients have no albumin. The gain in accuracy was not measured. It is off because
	// models must then take a NaN, which only listed operators can with a proof, and joint training is refused. Set it if the records have gaps. See
	// journal/2027-01-04-tables.md.
	Missing bool `toml:"missing,omitempty" json:"-"`

	// Noise has no default.
	Noise *Noise `toml:"noise" json:"noise"`
	// ExpectedRecords, over all hospitals, decides how many bins suit the noise, and the steps and parts of a loss. By default it is [UsualRecords].
	ExpectedRecords uint64 `toml:"expected_records,omitzero" json:"-"`
	// ExpectedPrevalence stands in for the sample's, in the choice of bins and in forecasts. ExpectedHospitals is only for forecasts.
	ExpectedPrevalence float64 `toml:"expected_prevalence,omitzero" json:"-"`
	ExpectedHospitals  uint32  `toml:"expected_hospitals,omitzero" json:"-"`
	// SameRecordsAs names the first challenge on these records, if this is a later one. Without it, hospitals refuse to enrol the same patients again.
	// The gain was not measured. It is off because both must share one budget and one history of cohorts. Set it to study them for another target, if
	// the first has exact counts or left a share of its budget. See journal/2027-01-04-same-records.md.
	SameRecordsAs string `toml:"same_records_as,omitempty" json:"same_records_as,omitempty"`

	Opens         *Time  `toml:"opens" json:"opens"`
	Closes        *Time  `toml:"closes" json:"closes"`
	Final         *bool  `toml:"final" json:"final"` // by default, whether there is a close
	FinalPatience string `toml:"final_patience,omitempty" json:"final_patience,omitempty"`
	// SealedFinal is by default whether there is no Leaderboard, so that an earlier file gives the same terms. The template sets them to suit the
	// records: on 7,105 patients they raise Kendall's tau from 0.37 to about 0.8. See journal/2027-01-10-terms-that-rank.md.
	SealedFinal *bool `toml:"sealed_final" json:"sealed_final,omitempty"`
	Leaderboard *bool `toml:"leaderboard" json:"leaderboard,omitempty"`
	// CentredRound is off by default for the same reason. It leaves the order of a final on a small set well under half of the noise, and the finalists'
	// other figures twice as much. The template sets it where noise limits the order. See journal/2027-01-10-the-centred-round.md.
	CentredRound bool `toml:"centred_round,omitempty" json:"centred_round,omitempty"`
	// FinalShortlist is the most teams that the organiser may name for the final. With 0, every team that has submitted is in it.
	FinalShortlist uint32 `toml:"final_shortlist,omitzero" json:"final_shortlist,omitempty"`

	// Sample is the path of a file. SampleHashes can stand in its place, once that is on the ledger.
	Sample       string        `toml:"sample,omitempty" json:"-"`
	SampleHashes *SampleHashes `toml:"sample_hashes" json:"sample"`

	// Subgroups get every metric too, which shows a model that is poor for some patients. The gain was not measured. They are off because each adds to
	// every report, 132 ciphertexts with 64 bins, and a hospital that lacks one cannot enrol. Set them if results must be known by sex, age or the like.
	// See journal/2027-01-04-subgroups.md.
	Subgroups          []Grouping `toml:"subgroups,omitempty" json:"subgroups,omitempty"`
	MinSubgroupRecords uint32     `toml:"min_subgroup_records,omitzero" json:"min_subgroup_records,omitempty"`

	MinHospitals uint32 `toml:"min_hospitals,omitzero" json:"min_hospitals"`
	// MinCoverage is the least share of the records that a score covers. By default there is no floor, since a score waits while too many hospitals
	// are away for it. Set it where a score must stand for most of them, in place of a greater MinHospitals.
	MinCoverage float64 `toml:"min_coverage,omitzero" json:"min_coverage,omitempty"`
	// Lanes can be set to zero.
	Lanes *uint32 `toml:"lanes" json:"lanes"`
	// PerRecord gives each record a lane, which binds a hospital to each result for an audit. It is off because a report then grows with the test set,
	// and t members together could decrypt each record's result. Set it only for small test sets. The gain was not measured, and no journal entry covers
	// it.
	PerRecord bool `toml:"per_record,omitempty" json:"per_record"`

	Silence       string `toml:"silence,omitempty" json:"silence"`
	Stall         string `toml:"stall,omitempty" json:"stall"`
	Patience      string `toml:"patience,omitempty" json:"patience,omitempty"`
	MaxModelBytes uint32 `toml:"max_model_bytes,omitzero" json:"max_model_bytes"`
	MaxModelCost  uint64 `toml:"max_model_cost,omitzero" json:"max_model_cost"`

	// Inference is by default required for tables. "provable" and "off" also admit models that cannot be proved. The gain was not measured. They are not
	// the default because a hospital can misreport such a model: one with 23% of the records turned 80% into 84.6%. Choose them if such models must
	// compete, and hospitals will allow that. See journal/bugs/W6-unproved-scores-win.md.
	Inference    string `toml:"inference,omitempty" json:"inference"`
	MaxProofCost uint32 `toml:"max_proof_cost,omitzero" json:"max_proof_cost,omitempty"`
	// A ProofSample of "all" leaves no record unproved, where a stride of 256 lets 3,720 of 2 million be misreported. It is not the default because it
	// is slow: for 50 trees on 50,000 records, one busy core took 5.8 to 9.2 s, against 0.11 to 0.15 s at a stride of 250. Choose it for small test
	// sets, or where scores are few. See journal/2027-01-04-spot-check.md.
	ProofSample *ProofSample `toml:"proof_sample" json:"proof_sample,omitempty"`
	// RareClasses get half of the spot check, since a few false results move their figures far. The gain was not measured. There are none by default,
	// because a hospital with more than RareShare of them cannot enrol. Name one when "tallyboard challenge check" warns of it. No journal entry covers
	// the choice; journal/2027-01-04-spot-check-review.md has attacks on it.
	RareClasses  []string          `toml:"rare_classes,omitempty" json:"rare_classes,omitempty"`
	RareShare    float64           `toml:"rare_share,omitzero" json:"rare_share,omitempty"`
	DefaultScale *Scale            `toml:"default_scale" json:"-"`
	Scales       map[string]*Scale `toml:"scales,omitempty" json:"scales,omitempty"`
}

// Read returns the checked spec of the challenge file at path.
func Read(path string) (*wire.ChallengeSpec, error) {
	f, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	spec, err := f.Spec()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return spec, nil
}

// ReadFile parses a challenge file, and does not yet check its settings.
func ReadFile(path string) (*File, error) {
	f := new(File)
	if err := config.Read(path, f); err != nil {
		return nil, fmt.Errorf(`%w ("tallyboard challenge template" shows every setting)`, err)
	}
	config.Resolve(path, &f.Organiser, &f.Sample)
	return f, nil
}

// Spec fills in the defaults, and checks the result as the ledger will.
func (f *File) Spec() (_ *wire.ChallengeSpec, err error) {
	spec := &wire.ChallengeSpec{
		Name:          f.Name,
		Title:         f.Title,
		Description:   f.Description,
		Contact:       f.Contact,
		SameRecordsAs: f.SameRecordsAs,
		Features:      f.Features,
		Shape:         f.Shape,
		Inputs:        f.inputs(),
		MinHospitals:  cmp.Or(f.MinHospitals, form.MinHospitals),
		PerRecord:     f.PerRecord,
		MaxModelBytes: cmp.Or(f.MaxModelBytes, model.DefaultMaxBytes),
		MaxModelCost:  cmp.Or(f.MaxModelCost, model.DefaultMaxCost),
	}
	spec.SilenceMs, err = milliseconds("silence", f.Silence, defaultSilence)
	if err != nil {
		return nil, err
	}
	stall := defaultStall
	if form.HasLargeRecords(spec) {
		spec.MaxModelBytes = cmp.Or(f.MaxModelBytes, form.UsualModelBytes)
		spec.MaxModelCost = cmp.Or(f.MaxModelCost, max(largeCostPerValue*uint64(form.RecordWidth(spec)), leastLargeCost))
		stall = largeStall
	}
	spec.StallMs, err = milliseconds("stall", f.Stall, stall)
	if err != nil {
		return nil, err
	}
	patienceMs, err := milliseconds("patience", f.Patience, time.Duration(form.PatienceMs(spec))*time.Millisecond)
	if err != nil {
		return nil, err
	}
	if int64(patienceMs) != form.PatienceMs(spec) { // the terms leave the default out, so that an earlier file gives the same ones
		spec.PatienceMs = max(patienceMs, 1) // too short, where 0 would mean the default
	}
	if !(f.ExpectedPrevalence >= 0 && f.ExpectedPrevalence < 1) {
		return nil, errors.New("expected_prevalence is a share between 0 and 1, such as 0.05")
	}
	percent := math.Round(100 * f.MinCoverage)
	if percent < 0 || percent > 100 || percent/100 != f.MinCoverage {
		return nil, errors.New("min_coverage is a share of the records from 0 to 1, with at most two decimals, such as 0.8")
	}
	spec.MinCoveragePercent = uint32(percent)
	if err := f.setTimes(spec); err != nil {
		return nil, err
	}
	if err := f.setNoise(spec); err != nil {
		return nil, err
	}
	if err := f.setEncoder(spec); err != nil {
		return nil, err
	}
	nameThePixels(spec)
	f.setGroupings(spec)
	if err := f.setColumns(spec); err != nil {
		return nil, err
	}
	if err := f.setTargets(spec); err != nil {
		return nil, err
	}
	if err := f.setExternalModel(spec); err != nil {
		return nil, err
	}
	f.setLanes(spec)
	spec.RankBy = ranking(spec.Targets, f.rankBy(spec))
	if err := f.setInference(spec); err != nil {
		return nil, err
	}
	spec.Organiser, err = f.organiserKey()
	if err != nil {
		return nil, err
	}
	spec.Sample, err = f.sample(spec)
	if err != nil {
		return nil, fmt.Errorf("the sample: %w", err)
	}
	if err := cmp.Or(form.CheckSpec(spec), form.CheckSpecSize(spec)); err != nil {
		return nil, err
	}
	return spec, nil
}

// nameThePixels gives a small image with no features the columns p0, p1 and so on, with its last side varying fastest.
func nameThePixels(spec *wire.ChallengeSpec) {
	if len(spec.Features) > 0 || len(spec.Shape) == 0 || form.HasLargeRecords(spec) {
		return
	}
	for i := range form.Pixels(spec.Shape) {
		spec.Features = append(spec.Features, fmt.Sprint("p", i))
	}
}

func (f *File) setLanes(spec *wire.ChallengeSpec) {
	if f.Lanes != nil {
		spec.Lanes = *f.Lanes
	} else if layout := form.Layout(spec); !f.PerRecord && layout.Tables[0].HasClasses() {
		spec.Lanes = uint32(max(defaultCiphertexts-layout.BeforeLanes()-layout.AfterLanes(), fewestLanes))
	}
}

func (f *File) organiserKey() ([]byte, error) {
	if (f.Organiser == "") == (f.OrganiserKey == "") {
		return nil, errors.New(`set organiser to the path of the card from "tallyboard keygen organiser", or else organiser_key, but not both`)
	}
	if f.OrganiserKey != "" {
		key, err := hex.DecodeString(f.OrganiserKey)
		if err != nil {
			return nil, errors.New("organiser_key must be in hex")
		}
		return key, nil
	}
	card, err := identity.ReadCard(f.Organiser)
	if err != nil {
		return nil, fmt.Errorf("organiser: %w", err)
	}
	return card.Key, identity.CheckCard(card)
}

func milliseconds(setting, text string, fallback time.Duration) (uint32, error) {
	d, err := time.ParseDuration(cmp.Or(text, fallback.String()))
	if err != nil || d < 0 || d.Milliseconds() > math.MaxUint32 {
		return 0, fmt.Errorf("%s must be a time such as %q, not %q", setting, fallback, text)
	}
	return uint32(d.Milliseconds()), nil
}

// FileOf returns the file that gives exactly this checked spec, and needs no card beside it.
func FileOf(spec *wire.ChallengeSpec) *File {
	f := &File{
		Name:               spec.Name,
		Title:              spec.Title,
		Description:        spec.Description,
		Contact:            spec.Contact,
		OrganiserKey:       hex.EncodeToString(spec.Organiser),
		Features:           append([]string{}, spec.Features...),
		Shape:              spec.Shape,
		Inputs:             inputsOf(spec),
		Encoder:            encoderOf(spec.Encoder),
		ExternalModel:      externalModelOf(spec.ExternalModel),
		Columns:            columnsOf(spec),
		RankBy:             spec.RankBy,
		Opens:              timeOf(spec.OpensMs),
		Closes:             timeOf(spec.ClosesMs),
		Noise:              noiseOf(spec),
		SameRecordsAs:      spec.SameRecordsAs,
		Final:              new(form.HasFinal(spec)),
		FinalPatience:      patienceOf(spec),
		FinalShortlist:     spec.FinalShortlist,
		SampleHashes:       hashesOf(spec.Sample),
		Subgroups:          groupingsOf(spec),
		MinSubgroupRecords: spec.MinSubgroupRecords,
		MinHospitals:       spec.MinHospitals,
		MinCoverage:        float64(spec.MinCoveragePercent) / 100,
		Lanes:              new(spec.Lanes),
		PerRecord:          spec.PerRecord,
		Silence:            (time.Duration(spec.SilenceMs) * time.Millisecond).String(),
		Stall:              (time.Duration(spec.StallMs) * time.Millisecond).String(),
		MaxModelBytes:      spec.MaxModelBytes,
		MaxModelCost:       spec.MaxModelCost,
		Inference:          InferenceOf(spec),
		MaxProofCost:       spec.MaxProofCost,
		ProofSample:        proofSampleOf(spec),
		RareClasses:        rareClassesOf(spec),
		RareShare:          float64(spec.RarePerMille) / 1000,
		Scales:             scalesOf(spec),
		DefaultScale:       defaultScaleOf(spec),
	}
	if spec.PatienceMs != 0 {
		f.Patience = (time.Duration(spec.PatienceMs) * time.Millisecond).String()
	}
	if spec.SealedFinal {
		f.SealedFinal, f.Leaderboard, f.CentredRound = new(true), new(!spec.NoBoard), spec.CentredRound
	}
	f.putTargets(spec.Targets)
	return f
}

// Encode returns the file as TOML.
func (f *File) Encode() []byte {
	data, err := toml.Marshal(f)
	if err != nil {
		panic(err) // every field has a type that TOML can hold
	}
	return data
}

package local

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/enrolment"
	"github.com/tallyboard/tallyboard/internal/host/progress"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Rehearsal is one challenge file, with a hospital for each .csv, .parquet or .npz file in a folder. The hospitals read the files where they are.
// One that has a file of the same name in the subfolder "training" joins any training job with it, and the subfolder "final" likewise holds the test sets of a final.
type Rehearsal struct {
	file             *challenge.File
	spec             *wire.ChallengeSpec
	folder           string
	hospitals, names []string // and those of their files
}

// ReadRehearsal reads the challenge's file, and no records yet.
func ReadRehearsal(challengeFile, recordsFolder string) (*Rehearsal, error) {
	file, err := challenge.ReadFile(challengeFile)
	if err != nil {
		return nil, err
	}
	recordsFolder, err = filepath.Abs(recordsFolder)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(recordsFolder)
	if err != nil {
		return nil, err
	}
	r := &Rehearsal{file: file, folder: recordsFolder}
	for _, entry := range entries {
		extension := filepath.Ext(entry.Name())
		isImages := entry.IsDir() && len(file.Shape)+len(file.Inputs) > 0 && entry.Name() != "final" && entry.Name() != "training"
		isArchive := len(file.Inputs) > 0 && strings.EqualFold(extension, ".zip")
		if isImages || isArchive || records.IsTable(entry.Name()) {
			r.hospitals = append(r.hospitals, strings.TrimSuffix(entry.Name(), extension))
			r.names = append(r.names, entry.Name())
		}
	}
	if least := max(int(file.MinHospitals), form.MinHospitals); len(r.names) < least {
		return nil, fmt.Errorf("a score takes %d hospitals, so %s needs that many .csv, .parquet or .npz files, or folders of images, or .zip files of patients, not %d", least, recordsFolder, len(r.names))
	}
	// The consortium's own organiser takes the place of the file's.
	file.Organiser, file.OrganiserKey = "", hex.EncodeToString(identity.NewKey().Public())
	// A later challenge is rehearsed alone, with the same part of the budget.
	if file.SameRecordsAs != "" && file.Noise != nil && file.Noise.Takes != 0 {
		file.Noise.Leaves, file.Noise.Takes = math.Round(1000-1000*file.Noise.Takes)/1000, 0
	}
	file.SameRecordsAs = ""
	r.spec, err = file.Spec()
	if err == nil {
		err = file.CheckNew()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", challengeFile, err)
	}
	return r, nil
}

// path returns where a hospital has a set, or "" if it has none.
func (r *Rehearsal) path(hospital int, subfolder string) string {
	path := filepath.Join(r.folder, subfolder, r.names[hospital])
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || (subfolder == "final" && (!r.file.HasFinal() || r.spec.NoBoard)) {
		return ""
	}
	return path
}

// LayOut lays out a consortium for the rehearsal, whose hospitals overrule every refusal that they can.
func (r *Rehearsal) LayOut(dir, binary string, sizes Sizes) (*Consortium, error) {
	if sizes.Teams < 1 {
		return nil, errors.New("there must be at least one team")
	}
	// A bad row is better named before anything is laid out.
	checked := func(hospital int, subfolder, panel string) (string, error) {
		path := r.path(hospital, subfolder)
		if path == "" {
			return "", nil
		}
		schema := challenge.SchemaOn(panel, r.spec)
		schema.Scratch = os.TempDir()
		set, err := records.Load(path, schema)
		if err != nil {
			return "", err
		}
		if err := set.CheckIDs(); err != nil {
			return "", fmt.Errorf("%s: %w", path, err)
		}
		return path, nil
	}
	own := Challenge{
		File:    r.file,
		Records: func(index int, _ string) (string, error) { return checked(index, "", form.TestPanel(r.spec.Name)) },
		Training: func(index int, _ string) (hospital.Training, error) {
			path, err := checked(index, "training", form.TrainingPanel(r.spec.Name))
			return generous(path), err
		},
	}
	if r.file.HasFinal() && !r.spec.NoBoard {
		own.FinalRecords = func(index int, _ string) (string, error) {
			return checked(index, "final", form.FinalPanel(r.spec.Name))
		}
	}
	return LayOut(dir, binary, Plan{
		Members: sizes.Members, Threshold: sizes.Threshold, Teams: Names("team", sizes.Teams),
		Hospitals: r.hospitals, Challenges: []Challenge{own}, ConfigureHospital: enrolAnyRecords,
	})
}

// Refusals says which of a rehearsal's hospitals would not enrol on their default settings, and which stand out from the sample.
type Refusals struct {
	Hospitals int                 `json:"hospitals"`
	Reasons   map[string][]string `json:"reasons"` // by each that would refuse
	Advice    map[string][]string `json:"advice"`
	// TooLarge says, by panel, which hospitals its sums would leave out if all enrolled, or that it could have none.
	TooLarge map[string]string `json:"too_large"`
}

// Refusals starts no node.
func (r *Rehearsal) Refusals(ctx context.Context) (_ *Refusals, err error) {
	var sample *records.Set
	if r.file.Sample != "" {
		sample, err = challenge.LoadSample(r.file.Sample, r.spec)
		if err != nil {
			return nil, err
		}
	}
	found := &Refusals{Hospitals: len(r.hospitals), Reasons: map[string][]string{}, Advice: map[string][]string{}, TooLarge: map[string]string{}}
	checking := progress.Begin(ctx, "checking hospitals' records", len(r.hospitals))
	defer checking.End()
	seats := map[string][]*wire.Seat{}
	for i, name := range r.hospitals {
		f, err := enrolment.Foresee(ctx, r.spec, sample, hospital.Challenge{
			Name: r.spec.Name, Records: r.path(i, ""), FinalRecords: r.path(i, "final"), Training: hospital.Training{Records: r.path(i, "training")},
		})
		if err != nil {
			return nil, err
		}
		if f.Refusals != nil {
			found.Reasons[name] = f.Refusals
		}
		if f.Advice != nil {
			found.Advice[name] = f.Advice
		}
		for panel, seat := range f.Seats {
			seat.Hospital, seats[panel] = name, append(seats[panel], seat)
		}
		checking.Add(1)
	}
	for panel, all := range seats {
		if why := ledger.DescribeTooLarge(r.spec, &wire.Panel{Seats: all}); why != "" {
			found.TooLarge[panel] = why
		}
	}
	return found, nil
}

package challenge

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/BurntSushi/toml"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func specWith(settings string) (*wire.ChallengeSpec, error) {
	f := &File{Name: "sepsis", Noise: NoNoise(), OrganiserKey: strings.Repeat("00", 32), Features: []string{"age", "platelets"}, Label: "y", Classes: []string{"no", "yes"}}
	if _, err := toml.Decode(settings, f); err != nil {
		return nil, err
	}
	return f.Spec()
}

func TestWhichChallengesProveInference(t *testing.T) {
	var wide []string
	for i := range 4097 {
		wide = append(wide, fmt.Sprintf(`"f%d"`, i))
	}
	for settings, want := range map[string]string{
		``:                       InferenceRequired,
		`inference = "provable"`: InferenceProvable,
		`inference = "required"`: InferenceRequired,
		`inference = "off"`:      InferenceOff,
		`shape = [1, 1, 2]`:      InferenceRequired,
		"features = [" + strings.Join(wide, ",") + "]": InferenceOff,

		`inference = "yes"`:                                  "inference must be",
		"shape = [1, 1, 2]\ninference = 'required'":          InferenceRequired,
		"inference = 'off'\nscales.age = {min = 0, max = 1}": "leave out scales",
		`scales.weight = {min = 0, max = 1}`:                 "not one of the features",
		`scales.age = {min = 0, max = 120, decimals = 6}`:    "fewer decimals",
		`scales.age = {min = 0}`:                             "min must be below max",
	} {
		spec, err := specWith(settings)
		if err != nil && !strings.Contains(err.Error(), want) || err == nil && InferenceOf(spec) != want {
			t.Errorf("%.60q: want %s, got %v, %v", settings, want, spec.GetInference(), err)
		}
	}
}

func TestRecordsAreRoundedToTheirScalesOrRefused(t *testing.T) {
	spec, err := specWith("scales.age = {min = 0, max = 120, decimals = 0}\ndefault_scale = {min = 0, max = 2e7}")
	if err != nil {
		t.Fatal(err)
	}
	if again, err := FileOf(spec).Spec(); err != nil || !proto.Equal(again, spec) {
		t.Errorf("the spec came back as %v, %v", again, err)
	}
	set := &records.Set{Features: []float32{64.5, 250_004, 120, 0}}
	if integers, err := Integers(spec, set); err != nil || !slices.Equal(Values(spec, integers), []float32{64, 250_000, 120, 0}) {
		t.Errorf("got %v, %v", integers, err)
	}
	set.Features[2] = 777
	if _, err := Integers(spec, set); err == nil || !strings.Contains(err.Error(), `row 2, column "age"`) || strings.Contains(err.Error(), "777") {
		t.Errorf("a value off its scale: %v", err)
	}
}

func TestImagesAreProvedIfAHospitalCanEnrolEnough(t *testing.T) {
	const bytes = "\ndefault_scale = {min = 0, max = 255, decimals = 0}"
	for settings, want := range map[string]string{
		"shape = [1, 28, 28]":           InferenceRequired,
		"shape = [2, 1220]":             InferenceRequired,
		"shape = [1, 2441]":             InferenceRequired,
		"shape = [1, 64, 64]":           InferenceRequired,
		"shape = [1, 64, 64]" + bytes:   InferenceRequired,
		"shape = [3, 64, 64]":           InferenceRequired,
		"shape = [12, 1000]":            InferenceRequired,
		"shape = [1, 15350]":            InferenceRequired,
		"shape = [1, 15351]":            InferenceOff,
		"shape = [1, 128, 128]":         InferenceOff,
		"shape = [1, 128, 128]" + bytes: InferenceRequired,
		"shape = [1, 128, 129]":         InferenceOff,
	} {
		if spec, err := specWith("features = []\n" + settings); err != nil || InferenceOf(spec) != want {
			t.Errorf("%q: want %s, got %v, %v", settings, want, spec.GetInference(), err)
		} else if again, err := FileOf(spec).Spec(); err != nil || !proto.Equal(again, spec) {
			t.Errorf("%q did not come back from its file: %v", settings, err)
		}
	}
}

func TestPixelsAreBytesOnlyIfAllOfTheSamplesAre(t *testing.T) {
	for last, isByte := range map[float32]bool{16: true, 255: true, 256: false, -1: false, 0.5: false} {
		s, err := pixelScale([]float32{0, 0, last}).spec()
		if err != nil || (s.Low == 0 && s.High == 255) != isByte || dropsDigits(s, []float32{last}) {
			t.Errorf("with %v, the scale is %v: %v", last, s, err)
		}
	}
}

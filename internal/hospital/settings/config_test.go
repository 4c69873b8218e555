package settings

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestConfigPathsStartFromItsFolder(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "hospital.toml")
	cfg := Config{
		Name: "north", Key: "north.key", Trust: "/etc/trust.json", Data: "data", Cores: 2,
		Routes:     link.Routes{API: map[string]string{"first": "10.0.0.1:7000"}},
		Challenges: []Challenge{{Name: "sepsis", Records: "sets/sepsis.csv"}},
	}
	if err := cfg.Write(path); err != nil {
		t.Fatal(err)
	}
	cfg.Key, cfg.Data, cfg.Challenges[0].Records, cfg.Path = dir+"/north.key", dir+"/data", dir+"/sets/sepsis.csv", path
	if got := lt.Must(ReadConfig(path)); !reflect.DeepEqual(*got, cfg) {
		t.Errorf("read %+v, want %+v", *got, cfg)
	}
}

func TestConfigRefusals(t *testing.T) {
	const base = "name = 'north'\nkey = 'k'\ntrust = 't'\ndata = 'd'\n"
	const sepsis = "[[challenge]]\nname = 'sepsis'\nrecords = 'r.csv'\n"
	for text, want := range map[string]string{
		base + sepsis:                                "",
		base + "sandbox = false":                     `no setting "sandbox"`,
		base + sepsis + "labels = 'l.csv'":           `no setting "challenge.labels"`,
		base + "run_models_without_a_sandbox = 'no'": "incompatible types",
		base + "cores = -1":                          "cores must be",
		base + sepsis + sepsis:                       "list the challenge sepsis once",
		base + "[[challenge]]\nname = 'sepsis'":      "with its records file",
		"name = 'north'":                             "give key, trust and data",
		"":                                           "the name on the hospital's card",
	} {
		_, err := ReadConfig(ht.WriteFile(t, "hospital.toml", text))
		ht.WantError(t, err, want)
	}
}

func TestAChallengesOwnFalseOverrulesTheTop(t *testing.T) {
	var top string
	var allowances []reflect.StructField
	for field := range reflect.TypeFor[Limits]().Fields() {
		if field.Type.Kind() == reflect.Bool {
			allowances, top = append(allowances, field), top+settingOf(field)+" = true\n"
		}
	}
	for _, denied := range allowances {
		text := "name = 'north'\nkey = 'k'\ntrust = 't'\ndata = 'd'\n" + top +
			"[[challenge]]\nname = 'silent'\nrecords = 'a'\n[[challenge]]\nname = 'strict'\nrecords = 'b'\n" + settingOf(denied) + " = false"
		for _, c := range lt.Must(ReadConfig(ht.WriteFile(t, "hospital.toml", text))).Joined() {
			for _, field := range allowances {
				if got := reflect.ValueOf(c.Limits).FieldByName(field.Name).Bool(); got == (c.Name == "strict" && field.Name == denied.Name) {
					t.Errorf("with %s = false in strict, %s has %s = %v", settingOf(denied), c.Name, settingOf(field), got)
				}
			}
		}
	}
}

func settingOf(field reflect.StructField) string {
	return strings.TrimSuffix(field.Tag.Get("toml"), ",omitempty")
}

func TestBadPoliciesAreRefused(t *testing.T) {
	for _, settings := range []Training{
		{Teams: []string{AnyTeam}},
		{Teams: []string{AnyTeam}, Epsilon: 1},
		{Teams: []string{"Not a name"}, AllowExactSums: true},
		{Jobs: []string{"abcd"}, AllowExactSums: true},
	} {
		if _, err := settings.Policy(); err == nil {
			t.Errorf("%+v was accepted", settings)
		}
	}
}

func TestUnprovedModelsNeedTheOperatorsConsent(t *testing.T) {
	for number := range wire.Inference_name {
		spec := &wire.ChallengeSpec{Name: "sepsis", Inference: wire.Inference(number)}
		cfg := &Config{Limits: Limits{AllowExactCounts: true}, Challenges: []Challenge{{}, {Limits: Limits{AllowUnprovedModels: true}}}}
		err := cfg.Joined()[0].Allow(spec)
		if spec.Inference == wire.Inference_INFERENCE_REQUIRED {
			if err != nil {
				t.Errorf("a challenge that requires proofs is refused: %v", err)
			}
		} else if err == nil || !strings.Contains(err.Error(), "allow_unproved_models") || !strings.Contains(err.Error(), "signal") {
			t.Errorf("%v, with no consent: %v", spec.Inference, err)
		}
		if err := cfg.Joined()[1].Allow(spec); err != nil {
			t.Errorf("%v, with consent in its table: %v", spec.Inference, err)
		}
		cfg.AllowUnprovedModels = true
		if err := cfg.Joined()[0].Allow(spec); err != nil {
			t.Errorf("%v, with consent at the top: %v", spec.Inference, err)
		}
	}
}

func TestLargeModelsNeedTheOperatorsConsent(t *testing.T) {
	for name, c := range map[string]struct {
		spec    *wire.ChallengeSpec
		refused bool
	}{
		"usual images":   {&wire.ChallengeSpec{Shape: []uint32{3, 512, 512}, MaxModelBytes: 128 << 20}, false},
		"a byte more":    {&wire.ChallengeSpec{Shape: []uint32{3, 224, 224}, MaxModelBytes: 128<<20 + 1}, true},
		"scans":          {&wire.ChallengeSpec{Inputs: []*wire.Input{{Name: "mri", Shape: []uint32{4, 240, 240, 155}}}, MaxModelBytes: 1 << 20}, true},
		"only if proved": {&wire.ChallengeSpec{Features: []string{"age"}, MaxModelBytes: 1 << 30, Inference: wire.Inference_INFERENCE_REQUIRED}, false},
	} {
		cfg := &Config{Limits: Limits{AllowExactCounts: true, AllowUnprovedModels: true}, Challenges: []Challenge{{}, {Limits: Limits{AllowLargeModels: true}}}}
		if err := cfg.Joined()[0].Allow(c.spec); (err != nil) != c.refused || (c.refused && !strings.Contains(err.Error(), "allow_large_models")) {
			t.Errorf("%s, with no consent: %v", name, err)
		}
		if err := cfg.Joined()[1].Allow(c.spec); err != nil {
			t.Errorf("%s, with consent: %v", name, err)
		}
	}
}

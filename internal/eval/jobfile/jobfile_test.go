package jobfile_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/jobfile"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// read takes the template with one change.
func read(t *testing.T, old, changed string) (*training.Plan, error) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"job.toml":   strings.Replace(jobfile.Template, old, changed, 1),
		"public.csv": "age,length_of_stay,prior\n50,1,2\n70,9,6\n",
		"narrow.csv": "age\n50\n",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	f, err := jobfile.Read(filepath.Join(dir, "job.toml"))
	if err != nil {
		return nil, err
	}
	return f.Plan(&wire.ChallengeSpec{Name: "readmission", Features: []string{"age", "length_of_stay", "prior"}, Targets: []*wire.Target{{Classes: []string{"no", "yes"}}}, MinHospitals: 5})
}

func TestTheTemplateCostsNoMoreThanItSays(t *testing.T) {
	plan, err := read(t, "# scale_like", "scale_like")
	if err != nil {
		t.Fatal(err)
	}
	if epsilon := privacy.Epsilon(plan.Cost(), plan.Spec.Delta); epsilon > 2 || epsilon < 1.999 {
		t.Errorf("epsilon is %v", epsilon)
	}
	if s := plan.Spec; !slices.Equal(s.Centres, []float32{60, 5, 4}) || !slices.Equal(s.Scales, []float32{20, 5, 2}) {
		t.Errorf("the scaling is %v and %v", s.Centres, s.Scales)
	}
}

func TestBadFilesAreRefused(t *testing.T) {
	for _, c := range [][3]string{
		{"# rounds", "runds", `no setting "runds"`},
		{`"logistic"`, `"forest"`, "logistic, softmax or network"},
		{"epsilon = 2.0\ndelta = 1e-6", "", "or else exact_sums"},
		{"delta = 1e-6", "exact_sums = true", "or else exact_sums"},
		{"delta = 1e-6", "", "delta must be"},
		{"epsilon = 2.0", "epsilon = 1e-9", "epsilon"},
		{"# momentum = 0.8", "momentum = -0.5", "momentum must be"},
		{"# clip = 2.0", "clip = nan", "clip must be"},
		{"# clip = 2.0", "clip = 0", "cannot be 0"},
		{"# rounds = 40", "rounds = 0", "cannot be 0"},
		{"# learning_rate = 1.0", "learning_rate = 0.0", "cannot be 0"},
		{"# learning_rate = 1.0", "learning_rate = 0.0025", "thousandths"},
		{"# learning_rate = 1.0", "learning_rate = 0.0005", "thousandths"},
		{"# clip = 2.0", "clip = 0.0125", "thousandths"},
		{"# ridge = 0.5", "ridge = -1", "ridge must be"},
		{"# ridge = 0.5", "ridge = 1\nmethod = 'plain'", "has no ridge"},
		{"# ridge = 0.5", "method = 'adam'", "method must be"},
		{"age =", "height =", `no feature "height"`},
		{`"*" = [0, 1]`, "", `give the feature "prior"`},
		{"[60, 20]", "[60, 0]", "scale above 0"},
		{"[60, 20]", "[60]", "job.toml"},
		{`# scale_like = "public`, `scale_like = "narrow`, "length_of_stay"},
	} {
		if _, err := read(t, c[0], c[1]); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %q for %q: got %v, want %q", c[1], c[0], err, c[2])
		}
	}
}

func TestSettingsThatRoundingHardlyMovesAreTaken(t *testing.T) {
	plan, err := read(t, "# rounds = 40", "learning_rate = 0.33333\nmomentum = 0\nclip = 0.013")
	if err != nil {
		t.Fatal(err)
	}
	if s := plan.Spec; s.Rounds != 40 || s.LearningRateMilli != 333 || s.MomentumMilli != 0 || s.ClipMilli != 13 {
		t.Errorf("the job is %v", s)
	}
}

// A hospital may have allowed such a job by its id, which is a hash of these settings.
func TestThePlainMethodGivesVersion1sJob(t *testing.T) {
	plan, err := read(t, `# method = "calibrated"`, `method = "plain"`)
	if err != nil {
		t.Fatal(err)
	}
	if s := plan.Spec; s.Calibrated || s.RidgeMilli != 0 || s.LearningRateMilli != 2000 || s.MomentumMilli != 800 || s.ClipMilli != 2000 {
		t.Errorf("the job is %v", s)
	}
}

package enrolment

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func pageAfter(trust *identity.Trust, edit func(*agreement)) *Page {
	cfg := &settings.Config{Name: "north", Challenges: []settings.Challenge{{Name: "sepsis", Records: "test.csv"}}}
	a := agreement{hospital: cfg, terms: ht.Spec("sepsis"), trust: trust, threshold: 3}
	a.terms.Noise, a.terms.Inference = &wire.Noise{Budget: lt.Must(privacy.Budget(8, 1e-6)), Delta: 1e-6}, wire.Inference_INFERENCE_REQUIRED
	edit(&a)
	a.sets = lt.Must(settings.Listings(cfg.Joined()))
	return a.page()
}

func TestAPageSaysWhatIsAgreedAndItsFingerprintCoversThat(t *testing.T) {
	trust := lt.Must(identity.ReadTrust(offline(t, "").Trust))
	usual := pageAfter(trust, func(*agreement) {})
	for _, want := range []string{`given: "x"`, `compared with: "y"`, "epsilon = 8,", "77% of the time", "recognises your records", "for good", "no closing date", "also for what you sent before", "None."} {
		if !strings.Contains(fmt.Sprint(usual.Sections), want) {
			t.Errorf("no %q is in %v", want, usual.Sections)
		}
	}
	training := settings.Training{Records: "training.csv", Teams: []string{"owls"}, Epsilon: 2, Delta: 1e-6}
	for want, edit := range map[string]func(*agreement){
		"":                    func(a *agreement) { a.terms.MaxModelCost++ }, // which the page does not state
		"south":               func(a *agreement) { a.hospital.Name = "south" },
		"Any 2 who":           func(a *agreement) { a.threshold = 2 },
		"1 January 2100":      func(a *agreement) { a.terms.ClosesMs = 4102444800000 },
		"NO NOISE":            func(a *agreement) { a.terms.Noise = nil },
		"ONNX Runtime":        func(a *agreement) { a.terms.Inference = wire.Inference_INFERENCE_OFF },
		`"a \"b\" - None."`:   func(a *agreement) { a.terms.Title = "a \"b\"\n  - None." },
		`subgroups, by: "sex`: func(a *agreement) { a.terms.Groupings = []*wire.Grouping{{Column: "sex"}} },
		"the final":           func(a *agreement) { a.hospital.AddFinal("sepsis", "final.csv") },
		"epsilon = 2,":        func(a *agreement) { a.hospital.AddTraining("sepsis", training) },
		"allow_exact_sums": func(a *agreement) {
			a.hospital.AddTraining("sepsis", settings.Training{Records: "t.csv", AllowExactSums: true})
		},
		"None can withdraw from the training set": func(a *agreement) {
			a.terms.Noise.Withdrawals = 10
			a.hospital.AddTraining("sepsis", settings.Training{Records: "t.csv", AllowExactSums: true})
		},
		"your staff approve": func(a *agreement) { a.hospital.Challenges[0].RequireApproval = true },
		"without_a_sandbox":  func(a *agreement) { a.hospital.RunModelsWithoutASandbox = true },
		"withdrawn_replaces": func(a *agreement) { a.hospital.WithdrawnReplaces = "a list" },
	} {
		if page := pageAfter(trust, edit); page.Fingerprint == usual.Fingerprint || !strings.Contains(fmt.Sprint(page.Sections), want) {
			t.Errorf("for %q, the page is %v", want, page)
		}
	}
	if page := pageAfter(trust, func(a *agreement) { a.hospital.Cores, a.hospital.Challenges[0].Records = 7, "corrected.csv" }); page.Fingerprint != usual.Fingerprint {
		t.Error("the fingerprint depends on the machine, or on the file")
	}
}

// So a limit that is added later cannot be left off the page.
func TestEveryLimitThatIsLoosenedIsOnThePage(t *testing.T) {
	trust := lt.Must(identity.ReadTrust(offline(t, "").Trust))
	looser := map[reflect.Kind]any{reflect.Bool: true, reflect.Float64: 9.0, reflect.String: "id_column", reflect.Slice: []string{"x"}}
	for field := range reflect.TypeFor[settings.Limits]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if name == "-" || name == "allow_recognisable_records" {
			continue
		}
		page := pageAfter(trust, func(a *agreement) {
			reflect.ValueOf(&a.hospital.Limits).Elem().FieldByIndex(field.Index).Set(reflect.ValueOf(looser[field.Type.Kind()]))
		})
		if !strings.Contains(fmt.Sprint(page.Sections), name) {
			t.Errorf("%s is not on the page", name)
		}
	}
}

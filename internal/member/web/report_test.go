package web

import (
	"html"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

func TestAReportIsWhatTheLibraryMakesOfItsTemplate(t *testing.T) {
	const markup = `"><script>alert('&')</script>`
	for _, isNoisy := range []bool{false, true} {
		m := newMember(t, lt.New(1))
		spec := m.Spec("flu")
		if isNoisy {
			spec = m.NoisySpec("flu", 1, 2)
		}
		spec.Targets[0].Bins, spec.Title, spec.Description = 8, markup, "Who:\n- "+markup+"\n\n2. "+markup
		m.Launch(spec, slices.Repeat([]uint64{2000}, 5), "ada")
		number := m.saveAs(markup, binning.Between(0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8))
		m.Collect(number)
		m.Publish(number)
		proved := lt.Must(receipt.NewVerifier(m.Trust).Verify(wire.Encode(m.Consortium.Receipt(number))))
		report := lt.Must(NewReport(m.Trust, proved, nil))
		report.Without = []string{"away"}

		var got, want strings.Builder
		if err := report.WriteHTML(&got); err != nil {
			t.Fatal(err)
		}
		if err := templates()["report"].ExecuteTemplate(&want, "report", report.page()); err != nil {
			t.Fatal(err)
		}
		// The library also escapes a plus sign.
		if html.UnescapeString(got.String()) != html.UnescapeString(want.String()) || strings.Contains(got.String(), "<script") || strings.Count(got.String(), html.EscapeString(markup)) != 4 {
			t.Errorf("the page is\n%s\nand the library's is\n%s", &got, &want)
		}
	}
}

func TestAScoreWithoutBinsHasNoReport(t *testing.T) {
	m := newMember(t, lt.New(1))
	m.Launch(m.Spec("flu"), slices.Repeat([]uint64{72}, 5), "ada")
	proved := lt.Must(receipt.NewVerifier(m.Trust).Verify(wire.Encode(m.Consortium.Receipt(m.Score("ada", "flu", "regression")))))
	if _, err := NewReport(m.Trust, proved, nil); err == nil {
		t.Error("it has one")
	}
}

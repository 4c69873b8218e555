package v1

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
)

// pinned has, for each family, how many of its models version 1's own converter accepted, and a digest of all that it gave. Never remake them.
var pinned = map[string]string{
	"chains":    "167 f6c779a75077d7bcedb3c8ed",
	"convolved": "364 aa182b1c89de17240e8a192c",
	"deep":      "293 c4020cf62bd1caf071c5f892",
	"forests":   "226 964b093f2590ebd1e66eac14",
	"later":     "0 b74c09223ee73c35e660585c",
	"plain":     "460 4bb905d3ea82175ac11bb346",
	"shallow":   "361 66f2b46909266ef51bc12006",
}

var figures = regexp.MustCompile(`\d[\d.e+-]*|Inf|NaN`)

// record writes what becomes of a drawn model, and reports whether it is accepted. Of a refusal for drift it keeps the figures.
func record(w io.Writer, maxWork int, seed uint64, body func(draw, row) row) bool {
	spec, file, bins := drawModel(seed, body)
	if _, err := model.Admit(file, model.TaskOfVersion1(spec)); err != nil {
		panic(fmt.Sprint("model ", seed, " is not admitted: ", err))
	}
	m, err := OfSubmission(maxWork, spec, file, bins)
	switch {
	case err == nil:
		fmt.Fprintf(w, "%x %x\n", sha256.Sum256(m.Integer.Encode()), m.Links)
	case strings.HasPrefix(err.Error(), "rounding could"):
		fmt.Fprintln(w, "drifts", figures.FindAllString(err.Error(), -1))
	default:
		fmt.Fprintln(w, "refused", errors.Is(err, intmodel.ErrTooLarge))
	}
	return err == nil
}

// recordEdges searches for the largest term that a model may add and take away again, which shows its drift to about six digits.
// It then searches for the least work that converts it.
func recordEdges(w io.Writer, seed uint64, body func(draw, row) row) {
	bits := uint32(0)
	for bit := uint32(1 << 27); bit >= 1<<3; bit /= 2 {
		large := math.Float32frombits(math.Float32bits(1.0/16) + (bits | bit))
		if record(w, MaxWork, seed, func(d draw, x row) row {
			x = body(d, x)
			return row{d.op("Sub", d.op("Add", x.name, d.scalar(large)), d.scalar(large)), x.width}
		}) {
			bits |= bit
		}
	}
	for bit, work := MaxWork/2, MaxWork; bit > 0; bit /= 2 {
		if record(w, work-bit, seed, body) {
			work -= bit
		}
	}
}

func TestDrawnModelsGiveWhatVersion1Did(t *testing.T) {
	if testing.Short() {
		t.Skip("converts thousands of models")
	}
	const models, searched = 500, 12
	for name, body := range families {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			digest, accepted := sha256.New(), 0
			for seed := range uint64(models) {
				if !record(digest, MaxWork, seed, body) {
					continue
				}
				accepted++
				if accepted <= searched {
					recordEdges(digest, seed, body)
				}
			}
			if got := fmt.Sprintf("%d %x", accepted, digest.Sum(nil)[:12]); got != pinned[name] {
				t.Errorf("got %q, want %q", got, pinned[name])
			}
		})
	}
}

package challenge

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

var pinned = "encoder.name = 'tiny'\nencoder.sha256 = '" + strings.Repeat("ab", 32) + "'\nencoder.width = 3\n"

func TestAnEncodersColumnsFollowTheFeaturesAndNameItsTerms(t *testing.T) {
	spec, err := specWith(pinned + "encoder.shape = [3, 224, 224]\nmissing = true")
	if err != nil {
		t.Fatal(err)
	}
	if len(spec.Features) != 5 || spec.Features[1] != "platelets" || InferenceOf(spec) != InferenceRequired || !proto.Equal(spec.Scales[4], form.EmbeddingScale()) {
		t.Errorf("got %v", spec)
	}
	if again, err := FileOf(spec).Spec(); err != nil || !proto.Equal(again, spec) {
		t.Errorf("its file gives %v, %v", again, err)
	}
	pooled, err := specWith(pinned + "encoder.shape = [3, 224, 224]\nencoder.pooling = 'first'")
	if err != nil || slices.Contains(pooled.Features, spec.Features[2]) {
		t.Errorf("with other pooling the features are %v, %v", pooled.GetFeatures(), err)
	}
	spec.Encoder.Sha256[0]++
	if form.CheckSpec(spec) == nil {
		t.Error("the columns of another encoder pass")
	}
}

func TestAnEncodersTermsAreChecked(t *testing.T) {
	for settings, want := range map[string]string{
		"":                        "either the shape",
		"encoder.max_tokens = 64": "tokenizer_sha256",
		"encoder.shape = [0]":     "shape must",
		"encoder.shape = [9]\nencoder.pooling = 'max'":           "pooling must",
		"encoder.shape = [9]\ninference = 'off'":                 "proves inference",
		"encoder.max_tokens = 9\nencoder.tokenizer_sha256 = 'z'": "in hex",
	} {
		if _, err := specWith(pinned + settings); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", settings, err, want)
		}
	}
}

package form

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A challenge with a frozen encoder is one on a table, whose last features are the embedding. So a hospital commits
// to those when it enrols, and a head is proved as any other model is. The rules only check the terms.

// maxTokens bounds a note.
const maxTokens = 8192

// EmbeddingColumns names the features that hold an embedding. Each name has a digest of all that decides
// the values, so a table that was made with another encoder, or in another way, lacks those columns.
func EmbeddingColumns(e *wire.Encoder) (names []string) {
	nameless := proto.CloneOf(e)
	nameless.Name = ""
	digest := wire.Digest("encoder", wire.Encode(nameless))
	for i := range min(e.Width, MaxFeatures) {
		names = append(names, fmt.Sprintf("e%x_%d", digest[:4], i))
	}
	return names
}

// EmbeddingScale is that of each of those.
func EmbeddingScale() *wire.Scale { return &wire.Scale{Low: -10_000, High: 10_000, Decimals: 4} }

// CheckEncoder checks an encoder's own terms.
func CheckEncoder(e *wire.Encoder) error {
	readsNotes := len(e.TokenizerSha256) > 0 || e.MaxTokens > 0
	switch {
	case e.Name == "" || len(e.Sha256) != sha256.Size:
		return errors.New("give the encoder's name, and the sha256 of its ONNX file")
	case e.Width < 2 || e.Width > MaxFeatures:
		return fmt.Errorf("the encoder's width must be from 2 to %d", MaxFeatures)
	case e.Pooling < wire.Encoder_POOLING_NONE || e.Pooling > wire.Encoder_POOLING_FIRST:
		return errors.New("this version does not know the encoder's pooling")
	case readsNotes == (len(e.Shape) > 0):
		return errors.New("give the encoder either the shape of an image, or tokenizer_sha256 and max_tokens for notes")
	case readsNotes && (len(e.TokenizerSha256) != sha256.Size || e.MaxTokens < 4 || e.MaxTokens > maxTokens):
		return fmt.Errorf("an encoder of notes needs a tokenizer_sha256, and max_tokens from 4 to %d", maxTokens)
	case !readsNotes && (len(e.Shape) > 4 || slices.Min(e.Shape) < 1 || Pixels(e.Shape) > maxValues):
		return fmt.Errorf("the encoder's shape must have at most 4 sides and %d values", maxValues)
	}
	return CheckText("the encoder's name", e.Name, 200)
}

func checkEncoder(spec *wire.ChallengeSpec) error {
	if spec.Encoder == nil {
		return nil
	}
	err, own := CheckEncoder(spec.Encoder), len(spec.Features)-int(spec.Encoder.Width)
	switch {
	case len(spec.Shape) > 0 || HasBundles(spec) || spec.Inference == wire.Inference_INFERENCE_OFF:
		return cmp.Or(err, errors.New("a challenge with an encoder proves inference on a table; leave out shape, inputs and inference"))
	case own < 0 || !slices.Equal(spec.Features[own:], EmbeddingColumns(spec.Encoder)):
		return cmp.Or(err, errors.New("its last features must be the encoder's embedding"))
	}
	return err
}

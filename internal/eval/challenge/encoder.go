package challenge

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Encoder pins a frozen encoder, as [wire.Encoder] does.
type Encoder struct {
	Name            string   `toml:"name" json:"name"`
	SHA256          string   `toml:"sha256" json:"sha256"`
	Width           uint32   `toml:"width" json:"width"`
	Pooling         string   `toml:"pooling,omitempty" json:"pooling,omitempty"`
	Shape           []uint32 `toml:"shape,omitempty" json:"shape,omitempty"`
	TokenizerSHA256 string   `toml:"tokenizer_sha256,omitempty" json:"tokenizer_sha256,omitempty"`
	MaxTokens       uint32   `toml:"max_tokens,omitzero" json:"max_tokens,omitempty"`
}

// Spec returns the encoder's checked terms. An organiser needs those before the rest, to embed the sample.
func (e *Encoder) Spec() (*wire.Encoder, error) {
	pooling, known := wire.Encoder_Pooling_value["POOLING_"+strings.ToUpper(cmp.Or(e.Pooling, "none"))]
	if !known {
		return nil, fmt.Errorf(`the encoder's pooling must be "mean" or "first", or be left out, not %q`, e.Pooling)
	}
	file, errFile := hex.DecodeString(e.SHA256)
	tokenizer, errTokenizer := hex.DecodeString(e.TokenizerSHA256)
	if errFile != nil || errTokenizer != nil {
		return nil, errors.New("the encoder's sha256 and tokenizer_sha256 must be in hex, as sha256sum prints them")
	}
	spec := &wire.Encoder{Name: e.Name, Sha256: file, Width: e.Width, Pooling: wire.Encoder_Pooling(pooling), Shape: e.Shape, TokenizerSha256: tokenizer, MaxTokens: e.MaxTokens}
	return spec, form.CheckEncoder(spec)
}

// setEncoder adds the embedding's columns to the features, unless the file lists them.
func (f *File) setEncoder(spec *wire.ChallengeSpec) (err error) {
	if f.Encoder == nil {
		return nil
	}
	spec.Encoder, err = f.Encoder.Spec()
	if err != nil {
		return err
	}
	if columns := form.EmbeddingColumns(spec.Encoder); !slices.Contains(spec.Features, columns[0]) {
		spec.Features = slices.Concat(spec.Features, columns)
	}
	return nil
}

func encoderOf(e *wire.Encoder) *Encoder {
	if e == nil {
		return nil
	}
	f := &Encoder{Name: e.Name, SHA256: hex.EncodeToString(e.Sha256), Width: e.Width, Shape: e.Shape, TokenizerSHA256: hex.EncodeToString(e.TokenizerSha256), MaxTokens: e.MaxTokens}
	if e.Pooling != wire.Encoder_POOLING_NONE {
		f.Pooling = strings.ToLower(strings.TrimPrefix(e.Pooling.String(), "POOLING_"))
	}
	return f
}

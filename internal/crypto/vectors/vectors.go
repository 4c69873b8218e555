// Package vectors helps tests to keep their vectors as JSON, and to spoil good
// bytes in one place.
package vectors

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"
)

// Remake asks a test to make its vectors anew. They are frozen so that stored
// proofs keep verifying: remake them only to add cases, or with a new version
// of the protocol.
// The gain was not measured, and no journal entry covers it.
var Remake = flag.Bool("remake", false, "make the test vectors anew")

// Hex is bytes that JSON holds in hexadecimal.
type Hex []byte

// MarshalText implements encoding.TextMarshaler.
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// Read fills v from a file of vectors, which is compressed if its name ends in .gz.
func Read(tb testing.TB, path string, v any) {
	tb.Helper()
	b, err := os.ReadFile(path)
	if err == nil && strings.HasSuffix(path, ".gz") {
		b, err = decompress(b)
	}
	if err == nil {
		err = json.Unmarshal(b, v)
	}
	if err != nil {
		tb.Fatal(err)
	}
}

// Write stores v as a file of vectors.
func Write(tb testing.TB, path string, v any) {
	tb.Helper()
	b, err := json.MarshalIndent(v, "", " ")
	b = append(b, '\n')
	if err == nil && strings.HasSuffix(path, ".gz") {
		b, err = compress(b)
	}
	if err == nil {
		err = os.WriteFile(path, b, 0o644)
	}
	if err != nil {
		tb.Fatal(err)
	}
}

func compress(b []byte) ([]byte, error) {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, err := w.Write(b)
	err = errors.Join(err, w.Close())
	return packed.Bytes(), err
}

func decompress(b []byte) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(b))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

// Replace returns a copy of b with other bytes at an offset.
func Replace(b []byte, offset int, with ...byte) []byte {
	b = slices.Clone(b)
	copy(b[offset:offset+len(with)], with)
	return b
}

// NoPoint is 32 bytes that encode no element of ristretto255.
var NoPoint = []byte{1, 31: 0}

// PlusOrder returns a second encoding of the scalar that b starts with, which a
// strict decoder refuses.
func PlusOrder(b []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	sum := slices.Clone(b[:32])
	slices.Reverse(sum)
	order.Add(order, new(big.Int).SetBytes(sum)).FillBytes(sum)
	slices.Reverse(sum)
	return sum
}

// Package textfile reads text as editors and spreadsheets save it.
//
// A byte order mark, which Windows puts first, is dropped, and says whether the rest is UTF-8 or UTF-16.
// Text that has none passes unchanged: no encoding is guessed.
package textfile

import (
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader returns a reader of r's text.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// Decode returns the text of a file's content.
func Decode(content []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content) // what cannot be decoded becomes U+FFFD
	return text
}

// Read returns a file's text.
func Read(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return Decode(content), err
}

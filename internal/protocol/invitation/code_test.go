package invitation

import (
	"bytes"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

func example() *Code {
	return &Code{secret: [secretBytes]byte{1, 2, 3}, Pin: bytes.Repeat([]byte{7}, 32), Addresses: []string{"north.example:7000", "[::1]:7001"}}
}

func TestACodeSurvivesEmail(t *testing.T) {
	text := example().Text()
	wrapped := func(with string) string { return regexp.MustCompile(".{30}").ReplaceAllString(text, "${0}"+with) }
	for _, arrived := range []string{
		text, strings.ToUpper(text), "\ufeff  “" + text + "”.\u00a0\r\n", "<" + text + ">==",
		wrapped("\r\n"), wrapped("\n> > "), wrapped("=\r\n"), wrapped("=20\r\n"), wrapped("\u200b"), wrapped("\u00ad"), wrapped("-\n"),
	} {
		if code, err := Parse(arrived); err != nil || !reflect.DeepEqual(code, example()) {
			t.Errorf("%q: %v", arrived, err)
		}
	}
}

func TestADamagedCodeSaysSo(t *testing.T) {
	text := example().Text()
	for i := len(prefix); i < len(text); i++ {
		damaged := []string{text[:i], text[:i] + text[i+1:], text[:i+1] + text[i:]}
		for _, other := range "abcdefghijklmnopqrstuvwxyz0123456789" {
			damaged = append(damaged, text[:i]+string(other)+text[i+1:])
		}
		for _, arrived := range damaged {
			if _, err := Parse(arrived); err != errDamaged && arrived != text {
				t.Fatalf("%q: %v", arrived, err)
			}
		}
	}
	for _, arrived := range []string{"", "owls.card", text[1:], text + strings.Repeat(" ", MaxTextBytes)} {
		if _, err := Parse(arrived); err != errNoCode {
			t.Errorf("%.40q: %v", arrived, err)
		}
	}
}

// FuzzParse also gives each input a right check, which no fuzzer would find.
func FuzzParse(f *testing.F) {
	f.Add([]byte(example().Text()))
	f.Add(append(make([]byte, 52), "\x03a:1\x03b:2"...))
	f.Add(append(make([]byte, 52), strings.Repeat("\x03a:1", maxAddresses+1)...))
	f.Add(append(make([]byte, 52+grantBytes), "\x03a:1"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, text := range []string{string(data), textOf(prefix, data), textOf(askPrefix, data)} {
			code, err := Parse(text)
			if err != nil {
				code, err = ParseToAsk(text)
			}
			if err == nil && (code.Text() != unwrap(text) || len(code.Addresses) == 0 || len(code.Addresses) > maxAddresses) {
				t.Fatalf("%q was read as %q", text, code.Text())
			}
		}
	})
}

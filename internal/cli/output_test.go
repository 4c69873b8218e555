package cli

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestHostileTextCannotDriveATerminal(t *testing.T) {
	const hostile = "é\x1b[2J\r\u009b\u202e\x7f"
	var out strings.Builder
	a := &App{Stdout: &plainText{Writer: &out}, Stderr: &plainText{Writer: &out}, JSON: true}
	a.Note("%s", hostile+"\x9b")
	if want := `é\u001b[2J\u000d\u009b\u202e\u007f` + "\ufffd\n"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}

	out.Reset()
	var decoded string
	a.Print(hostile, nil)
	if err := json.Unmarshal([]byte(out.String()), &decoded); err != nil || decoded != hostile || strings.ContainsAny(out.String(), "\u009b\u202e") {
		t.Errorf("the JSON %q gave %q, %v", out.String(), decoded, err)
	}
}

// W510: a buffer, such as that of a CSV writer, ends its writes anywhere.
func TestALetterMaySpanTwoWrites(t *testing.T) {
	const text, want = "é敗血症🩺\u202e", `é敗血症🩺\u202e`
	for cut := range len(text) {
		var out strings.Builder
		w := &plainText{Writer: &out}
		w.Write([]byte(text[:cut]))
		w.Write([]byte(text[cut:]))
		if out.String() != want {
			t.Errorf("cut after %d bytes: got %q, want %q", cut, out.String(), want)
		}
	}
}

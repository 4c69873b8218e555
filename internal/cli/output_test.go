package cli

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestHostileTextCannotDriveATerminal(t *testing.T) {
	const hostile = "é\x1b[2J\r\u009b\u202e\x7f"
	var out strings.Builder
	a := &App{Stdout: plainText{&out}, Stderr: plainText{&out}, JSON: true}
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

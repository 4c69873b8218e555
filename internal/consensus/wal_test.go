package consensus

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"
)

func TestAMendedLogHasItsMarkAndEveryLaterMessage(t *testing.T) {
	mark := func(height int64) any { return cmtconsensus.EndHeightMessage{Height: height} }
	step := func(round int32) any { return types.EventDataRoundState{Height: 8, Round: round} }
	path := filepath.Join(t.TempDir(), "wal")
	for suffix, messages := range map[string][]any{".998": {mark(4), step(0)}, ".999": {mark(5), step(1)}, ".1000": {step(2)}, "": {step(3)}} {
		var file bytes.Buffer
		for _, m := range messages {
			_ = cmtconsensus.NewWALEncoder(&file).Encode(&cmtconsensus.TimedWALMessage{Time: time.Now(), Msg: m})
		}
		if err := os.WriteFile(path+suffix, append(file.Bytes(), "torn"...), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := mendWAL(path, 7); err != nil {
		t.Fatal(err)
	}

	data, _ := os.ReadFile(path)
	var got []any
	for rest := bytes.NewReader(data); rest.Len() > 0; {
		m, err := cmtconsensus.NewWALDecoder(rest).Decode()
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, m.Msg)
	}
	if want := []any{mark(7), step(1), step(2), step(3)}; !reflect.DeepEqual(got, want) {
		t.Errorf("the log holds %v, not %v", got, want)
	}
}

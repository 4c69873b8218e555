package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
)

// These write the folders of [Options.Out] and [Options.Profile], and do nothing if there is none.

const receiptsFolder = "receipts"

func prepareOut(out string) error {
	if out == "" {
		return nil
	}
	receipts := filepath.Join(out, receiptsFolder)
	if earlier, _ := os.ReadDir(receipts); len(earlier) > 0 {
		return fmt.Errorf("%s holds an earlier run's receipts, which a new trust file would not fit; remove it or name another folder", out)
	}
	return os.MkdirAll(receipts, 0o755)
}

func keepTrust(out string, trust *identity.Trust) error {
	if out == "" {
		return nil
	}
	return identityfile.WriteTrust(trust, filepath.Join(out, "trust.json"))
}

func keepReceipt(out, submission string, data []byte) error {
	if out == "" {
		return nil
	}
	return os.WriteFile(filepath.Join(out, receiptsFolder, submission+".receipt"), data, 0o644)
}

func keepScores(out string, start time.Time, h *history) error {
	if out == "" {
		return nil
	}
	type line struct {
		Submission string   `json:"submission"`
		Challenge  string   `json:"challenge"`
		Team       string   `json:"team"`
		Hospitals  []string `json:"hospitals"`
		Due        Figure   `json:"due_s"`
		Wait       Figure   `json:"wait_s"`
		// These say where a long wait went.
		Kind  workload.Kind     `json:"kind"`
		Until map[string]Figure `json:"until_s"`
		DueAt time.Time         `json:"due_at"`
	}
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, a := range h.attempts {
		if a.score == nil {
			continue
		}
		since := func(at time.Duration) Figure { return Figure((at - a.Due).Seconds()) }
		until := map[string]Figure{"saved": since(a.saved), "sealed": since(a.sealed), "published": since(a.published), "fetched": since(a.fetched)}
		if err := encoder.Encode(line{a.submission, a.challenge, a.team, a.score.Hospitals, Figure(a.Due.Seconds()), since(a.checked), a.Model.Kind, until, start.Add(a.Due)}); err != nil {
			return err
		}
	}
	return os.WriteFile(filepath.Join(out, "scores.jsonl"), lines.Bytes(), 0o644)
}

// profileClients profiles this process, which plays the teams and readers, until end is called.
func profileClients(folder string) (end func() error, _ error) {
	if folder == "" {
		return func() error { return nil }, nil
	}
	var profile bytes.Buffer
	return func() error {
		pprof.StopCPUProfile()
		var allocs bytes.Buffer
		return errors.Join(pprof.Lookup("allocs").WriteTo(&allocs, 0),
			os.WriteFile(filepath.Join(folder, "clients.allocs"), allocs.Bytes(), 0o644), os.WriteFile(filepath.Join(folder, "clients.pprof"), profile.Bytes(), 0o644))
	}, pprof.StartCPUProfile(&profile)
}

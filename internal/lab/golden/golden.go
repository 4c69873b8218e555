// Package golden keeps evidence that earlier code made, and that all later code must still accept.
//
// There is one folder under testdata for each version of the rules. It holds a small ledger that real nodes
// made, the root after each of its blocks, and a receipt of each kind. Only that version's programs can run those blocks,
// so the folder "states" holds each ledger's last state. If this package's tests fail, a change would stop an upgrade, or
// void receipts that are in print. Never make a folder again: "make golden" only adds the one for a new version.
package golden

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// A folder holds these files, and for each receipt NAME.receipt, NAME.json, and NAME.onnx if the model is needed to check it.
const (
	trustFile  = "trust.json"
	blocksFile = "ledger.blocks"
	rootsFile  = "roots.txt"
)

// A Folder is the path of one version's evidence.
type Folder string

func (f Folder) path(name string) string { return filepath.Join(string(f), name) }

func (f Folder) write(name string, data []byte) error { return os.WriteFile(f.path(name), data, 0o644) }

// WriteLedger saves a consortium's blocks, and the roots to which they lead.
func (f Folder) WriteLedger(trust *identity.Trust, blocks []*wire.Block) error {
	var encoded bytes.Buffer
	for _, block := range blocks {
		if _, err := protodelim.MarshalTo(&encoded, block); err != nil {
			return err
		}
	}
	roots, last, err := replay(trust, blocks)
	if err != nil {
		return err
	}
	if err := writeState(f.statePath(), last); err != nil {
		return err
	}
	if err := identityfile.WriteTrust(trust, f.path(trustFile)); err != nil {
		return err
	}
	if err := f.write(blocksFile, encoded.Bytes()); err != nil {
		return err
	}
	return f.write(rootsFile, roots)
}

// replay returns a line for each block: its height, the state's root, and the hash of the whole checkpoint. It also returns the last state.
func replay(trust *identity.Trust, blocks []*wire.Block) (roots []byte, last *wire.SnapshotPart, _ error) {
	store := new(merkletree.Memory)
	outcome, err := ledger.Genesis(trust)
	for i := 0; err == nil; i++ {
		store.Apply(outcome.Writes)
		roots = append(roots, lineOf(outcome.Checkpoint)...)
		if i == len(blocks) {
			return roots, stateOf(outcome.Checkpoint, store), nil
		}
		outcome, err = ledger.Apply(store, outcome.Checkpoint, blocks[i])
	}
	return roots, nil, err
}

func lineOf(at *wire.Checkpoint) []byte {
	return fmt.Appendf(nil, "%d %x %x\n", at.Height, at.Root, wire.Hash(wire.Encode(at)))
}

func stateOf(at *wire.Checkpoint, store *merkletree.Memory) *wire.SnapshotPart {
	state, records := &wire.SnapshotPart{Checkpoint: at}, store.Values()
	slices.SortFunc(records, func(a, b merkle.Write) int { return bytes.Compare(a.Key, b.Key) })
	for _, record := range records {
		state.Keys, state.Values = append(state.Keys, record.Key), append(state.Values, record.Value)
	}
	return state
}

func (f Folder) statePath() string {
	return filepath.Join(filepath.Dir(string(f)), "states", filepath.Base(string(f))+".gz")
}

func writeState(path string, state *wire.SnapshotPart) error {
	var packed bytes.Buffer
	zipped := gzip.NewWriter(&packed)
	_, err := zipped.Write(wire.Encode(state))
	return errors.Join(err, zipped.Close(), os.WriteFile(path, packed.Bytes(), 0o644))
}

// WriteReceipt saves a receipt, the model's file unless that is nil, and what the two prove.
func (f Folder) WriteReceipt(trust *identity.Trust, name string, data, model []byte) error {
	proved, err := verify(trust, data, model)
	if err != nil {
		return err
	}
	if model != nil {
		if err := f.write(name+".onnx", model); err != nil {
			return err
		}
	}
	if err := f.write(name+".receipt", data); err != nil {
		return err
	}
	return f.write(name+".json", proved)
}

// facts is what a receipt proves. It leaves out wording and intervals, which a later program may improve.
type facts struct {
	Team             string   `json:"team,omitempty"`
	Challenge        string   `json:"challenge,omitempty"`
	Model            string   `json:"model"`
	Hospitals        []string `json:"hospitals,omitempty"`
	Records          uint64   `json:"records,omitempty"`
	Counts           string   `json:"counts,omitempty"`
	InferenceChecked bool     `json:"inference_checked,omitempty"`
	// Ranking has the teams of a centred round's last step, best first, each with its figure.
	Ranking []string `json:"ranking,omitempty"`
}

// verify checks a receipt of any kind, and returns its facts in JSON.
func verify(trust *identity.Trust, data, model []byte) ([]byte, error) {
	var found facts
	if jobreceipt.Detect(reader(data)) {
		trained, err := jobreceipt.Verify(trust, reader(data))
		if err != nil {
			return nil, err
		}
		found.Model = fmt.Sprintf("%x", wire.Hash(trained.Model))
	} else {
		proved, err := receipt.NewVerifier(trust).VerifyStream(reader(data), receipt.Options{FindModel: quantize.Finder(model), AllowShort: true})
		if err != nil {
			return nil, err
		}
		found = factsOf(proved)
	}
	text, err := json.MarshalIndent(found, "", "  ")
	return append(text, '\n'), err
}

func factsOf(proved *receipt.Proved) facts {
	if s := proved.Score; s != nil {
		return facts{s.Team, s.Challenge, s.Model, s.Hospitals, s.Records, countsOf(s.Result), proved.InferenceChecked, nil}
	}
	step := facts{Challenge: proved.Challenge, Counts: fmt.Sprint(proved.Counts)}
	for _, finalist := range proved.Ranking {
		step.Ranking = append(step.Ranking, fmt.Sprintf("%s %.9f", finalist.Team, finalist.Brier))
	}
	return step
}

func countsOf(r score.Result) string {
	text := fmt.Sprint(r.Matrix, r.Histogram)
	for _, table := range r.Tables {
		text += fmt.Sprint(table.Matrix, table.Histogram)
	}
	return text
}

func reader(data []byte) *bufio.Reader { return bufio.NewReader(bytes.NewReader(data)) }

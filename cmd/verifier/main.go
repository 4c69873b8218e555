//go:build js && wasm

// Command verifier is the receipt verifier for a browser. "make verifier" compiles it to WebAssembly.
//
// It defines one function, check(trustFile, receipt, model), which takes Uint8Arrays and returns a verdict
// as JSON. The model may be null.
package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"syscall/js"

	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/verify/jobreceipt"
	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

type verdict struct {
	Consortium  string `json:"consortium,omitempty"`
	Fingerprint string `json:"fingerprint,omitempty"`
	// Proved is a *receipt.Proved or a *jobreceipt.Trained, and is there only if every step passed.
	Proved any `json:"proved,omitempty"`

	Error  string         `json:"error,omitempty"`
	Passed []receipt.Step `json:"passed,omitempty"`
	Failed string         `json:"failed,omitempty"`
	Advice string         `json:"advice,omitempty"`
	// OtherModel means that the failure is of the model's file.
	OtherModel bool `json:"other_model,omitempty"`
}

func main() {
	js.Global().Set("check", js.FuncOf(func(_ js.Value, args []js.Value) any {
		encoded, err := json.Marshal(check(bytesOf(args[0]), bytesOf(args[1]), bytesOf(args[2])))
		if err != nil {
			panic(err)
		}
		return string(encoded)
	}))
	select {}
}

func bytesOf(array js.Value) []byte {
	if array.IsNull() {
		return nil
	}
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}

func check(trustFile, data, model []byte) verdict {
	trust, err := identity.ParseTrust(trustFile)
	if err != nil {
		return verdict{Error: "That is not a trust file. Choose the trust.json that the consortium gave you."}
	}
	v := verdict{Consortium: trust.Genesis.Name, Fingerprint: identity.Fingerprint(trust.ID)}
	proved, err := verify(trust, data, model)
	// A receipt from a newer version has failed no step, so the page passes no verdict on it.
	if tooOld, ok := errors.AsType[*version.TooOld](err); ok {
		v.Error = tooOld.Error()
	} else if failure, ok := errors.AsType[*receipt.Failure](err); ok {
		v.Error, v.Passed, v.Failed, v.Advice = failure.Err.Error(), failure.Passed, failure.Step, failure.Advice()
		v.OtherModel = failure.IsOtherModel()
	} else if err != nil {
		v.Error = err.Error()
	} else {
		v.Proved = proved
	}
	return v
}

func verify(trust *identity.Trust, data, model []byte) (any, error) {
	file := bufio.NewReader(bytes.NewReader(data))
	if !jobreceipt.Detect(file) {
		return receipt.NewVerifier(trust).VerifyStream(bytes.NewReader(data), receipt.Options{FindModel: quantize.Finder(model), AllowShort: true})
	}
	trained, err := jobreceipt.Verify(trust, file)
	if err == nil && model != nil {
		err = trained.CheckFile("the file that you chose", model)
	}
	return trained, err
}

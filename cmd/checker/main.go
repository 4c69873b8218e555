//go:build js && wasm

// Command checker is the receipt verifier for a browser. "make checker" compiles it to WebAssembly.
//
// It defines one function, check(trustFile, receipt), which takes two Uint8Arrays and returns a verdict as JSON.
package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"syscall/js"

	"github.com/tallyboard/tallyboard/internal/identity"
	"github.com/tallyboard/tallyboard/internal/jobreceipt"
	"github.com/tallyboard/tallyboard/internal/receipt"
)

type verdict struct {
	Consortium  string `json:"consortium,omitempty"`
	Fingerprint string `json:"fingerprint,omitempty"`
	// Proved is a *receipt.Proved or a *jobreceipt.Trained, and is there only if every step passed.
	Proved any `json:"proved,omitempty"`

	Error  string         `json:"error,omitempty"`
	Passed []receipt.Step `json:"passed,omitempty"`
	Failed string         `json:"failed,omitempty"`
}

func main() {
	js.Global().Set("check", js.FuncOf(func(_ js.Value, args []js.Value) any {
		encoded, err := json.Marshal(check(bytesOf(args[0]), bytesOf(args[1])))
		if err != nil {
			panic(err)
		}
		return string(encoded)
	}))
	select {}
}

func bytesOf(array js.Value) []byte {
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}

func check(trustFile, data []byte) verdict {
	trust, err := identity.ParseTrust(trustFile)
	if err != nil {
		// The parser's message is left out: it would quote a key file that was given by mistake.
		return verdict{Error: "That is not a trust file. Choose the trust.json that the consortium gave you."}
	}
	v := verdict{Consortium: trust.Genesis.Name, Fingerprint: identity.Fingerprint(trust.ID)}
	proved, err := verify(trust, data)
	if failure, ok := errors.AsType[*receipt.Failure](err); ok {
		v.Error, v.Passed, v.Failed = failure.Err.Error(), failure.Passed, failure.Step
	} else if err != nil {
		v.Error = err.Error()
	} else {
		v.Proved = proved
	}
	return v
}

func verify(trust *identity.Trust, data []byte) (any, error) {
	if file := bufio.NewReader(bytes.NewReader(data)); jobreceipt.Detect(file) {
		return jobreceipt.Verify(trust, file)
	}
	return receipt.NewVerifier(trust).Verify(data)
}

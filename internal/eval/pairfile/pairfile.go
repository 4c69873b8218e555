// Package pairfile holds two models' files in the one that is submitted to compare them.
package pairfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// magic begins each file. No ONNX file begins so, since a zero byte is no tag of a field.
const magic = "\x00tallyboard pair 2\n"

// Join returns the file of a pair.
func Join(first, second []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint64([]byte(magic), uint64(len(first))), first, second)
}

// Split returns the files of the models in a submitted one, which share its memory. Any that is not a pair's is returned alone.
func Split(file []byte) [][]byte {
	rest, found := bytes.CutPrefix(file, []byte(magic))
	if !found || len(rest) < 8 || binary.BigEndian.Uint64(rest) > uint64(len(rest)-8) {
		return [][]byte{file}
	}
	end := 8 + binary.BigEndian.Uint64(rest)
	return [][]byte{rest[8:end:end], rest[end:]}
}

// Blame says which of so many models an error is about, unless there is only one.
func Blame(place, models int, err error) error {
	if err == nil || models == 1 {
		return err
	}
	return fmt.Errorf("the %s model: %w", [...]string{"first", "second"}[place], err)
}

package receipt

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
)

// ErrShort is the cause of a [Failure] for a short receipt that was not asked for.
var ErrShort = errors.New("this is a short receipt, without the hospitals' proofs")

// ErrWithoutInference is the cause of one for a receipt that was fetched without those proofs, and is checked with its model.
var ErrWithoutInference = errors.New("this receipt leaves out the proofs of inference, so they cannot be checked with the model")

var errExternalModel = errors.New("its hospitals ran the model themselves, so the receipt proves nothing about any model's file")

// IsOtherModel reports whether the model's file that was given is not the one that the receipt is about.
func (f *Failure) IsOtherModel() bool { return errors.Is(f, proving.ErrOtherModel) || f.Step == "file" }

// Advice says what to do next. Most failures are a wrong file, but a forger can choose
// which failure to cause, so no advice says that the receipt is good.
func (f *Failure) Advice() string {
	switch {
	case errors.Is(f, checkpoint.ErrOtherConsortium):
		return "Use the trust file of the consortium that gave this receipt. If this is that file, do not rely on the receipt."
	case errors.Is(f, ErrShort):
		return `Fetch the full one with "tallyboard receipt", or to take the members' word for those proofs, give --allow-short.`
	case errors.Is(f, ErrWithoutInference):
		return `Fetch the whole one with "tallyboard receipt", or to take the members' word for those proofs, leave the model out.`
	case errors.Is(f, errExternalModel):
		return "Check the receipt again without a model. Do not rely on the receipt for this file."
	case f.Step == "file":
		return `Give the ONNX file that "tallyboard train" saved with this receipt, or leave the model out. Do not rely on the receipt for this file.`
	case errors.Is(f, proving.ErrOtherPair):
		return "Give the .model file that was saved with the receipt, which holds both models, or leave the model out. Do not rely on the receipt for this file."
	case errors.Is(f, proving.ErrOtherUnprovedPair):
		return "Check the receipt again without a model. It names both models by one hash, and has no proof of inference to hold either to. Do not rely on the receipt for this file."
	case errors.Is(f, proving.ErrOtherModel):
		return "Give the very file that was submitted, or the integer model that was saved with the receipt, or leave the model out. " +
			`If this file came from "tallyboard model export", check the receipt with the .model file, export that again with --submission, and compare the two exports. ` +
			"Do not rely on the receipt for this file otherwise."
	case f.Step == "ledger":
		return "See that this is the file that was saved as the receipt, and that it is complete. If it is, do not rely on it."
	}
	return "Fetch the receipt again, and tell the members if that copy fails too. Do not rely on this one."
}

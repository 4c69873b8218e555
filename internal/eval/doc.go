// Package eval is the area of models and records: what a team submits, what a hospital holds, and how the one
// is run on the other. It may import areas host, crypto, protocol and ledger, and it never uses the network.
//
// What people write:
//
//	challenge  an organiser's file, which becomes a challenge's terms
//	jobfile    a team's file for a training job
//	records    a hospital's test set, from CSV, Parquet, npz or a folder of images
//	bundle     a patient as named inputs with masks to draw, and the file that a sandbox reads
//
// The way of a model:
//
//	onnx       the file format
//	ensemble   reads the trees in a file, for all who need them
//	forest     walks them in a sandbox, several times faster than the runtime
//	model      admission, which bounds a model from its graph so that all members agree
//	quantize   turns an admitted model into an integer model, on its team's machine
//	prepare    makes a submission of that, with its bins
//	stepmodel  the integer model's file, which is what is submitted, proved and exported
//	pairfile   the file of two models that are compared
//	v1         the integer models of version 1's submissions
//	proving    ties the proof of inference to a tally; its admission says which models are proved, and its modelprover proves them
//	sandbox    runs a model that has no proof, with ort in a confined child process
//	trial      runs a model on a team's own machine, as the hospitals will, before it is submitted
//	segment    holds the masks that a model draws against the true ones
//	metrics    turns decrypted counts into figures and curves
//	export     writes a jointly trained model as ONNX
//
// Only sandbox and ort need Linux and cgo.
package eval

package inferenceprover

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// writeOut adds the whole vector to phi. It fails only if the workers' context ends.
func writeOut(f *inference.Function, workers parallel.Pool, phi []group.Scalar) error {
	w := f.Weights
	functions := []func(linear) linear{
		func(l linear) linear { return addLefts(w, l, f.ByTerm) }, func(l linear) linear { return addRights(w, l, f.ByTerm) },
		func(l linear) linear { return addLink(w, l) },
	}
	gamma := f.Gamma.Expand(f.Run)
	byRecord := [][]group.Scalar{f.LeftByRecord.Expand(f.Run), f.RightByRecord.Expand(f.Run), scalars.Scaled(&f.Theta[inference.LinkClaim], gamma)}
	if f.Run == 1 { // a circuit may then have millions of bits, and one vector of them serves for all three
		functions = []func(linear) linear{func(l linear) linear {
			l = addRights(w, addLefts(w, l, scalars.Scaled(&byRecord[0][0], f.ByTerm)), scalars.Scaled(&byRecord[1][0], f.ByTerm))
			return addLinkTimes(w, l, &byRecord[2][0])
		}}
	}
	byBit := make([][]group.Scalar, len(functions))
	if err := workers.Each(len(functions)+1, func(n int) {
		if n < len(functions) {
			byBit[n] = onBits(w.Model, functions[n](newLinear(f.Model)))
			return
		}
		for _, piece := range f.Pieces {
			piece.AddWithin(phi)
		}
	}); err != nil {
		return err
	}
	scalars.AddScaled(phi[f.FirstCountStrip()*f.Width:], &f.Theta[inference.CountsClaim], f.Psi)
	copy(phi[f.PadStrip()*f.Width:], f.OnPads)
	spread(phi, f.Theta[inference.OneClaim:inference.OneClaim+1], gamma)
	if f.Run == 1 {
		byRecord[0][0] = *scalars.One()
	}
	defer func() {
		for _, used := range byBit {
			inference.Spare.Give(used)
		}
	}()
	return workers.Split(f.Model.Words, inference.Ceil(entriesTogether, 64*f.Run), func(from, to int) {
		for word := from; word < to; word++ {
			for n := range byBit {
				spread(phi[64*word*f.Run:], byBit[n][64*word:][:64], byRecord[n])
			}
		}
	})
}

// spread adds byRecord[i] times the weights of a word's bits, which are public, to word i of a vector.
func spread(words, byBit, byRecord []group.Scalar) {
	if scalars.VarTimeAreZero(byBit) {
		return
	}
	for i := range byRecord {
		scalars.AddScaled(words[64*i:], &byRecord[i], byBit)
	}
}

// weighChunk returns the dot product of a chunk with the vector that has byBit[b]·byRecord[i] for bit b of record i.
func weighChunk(l *inference.Layout, chunk, byBit []group.Scalar, byRecord scalars.Factored) *group.Scalar {
	sums := make([]group.Scalar, l.Run)
	for word := range slices.Chunk(byBit, 64) {
		if !scalars.VarTimeAreZero(word) {
			for i := range sums {
				sums[i].Add(&sums[i], scalars.Dot(chunk[64*i:], word))
			}
		}
		chunk = chunk[64*l.Run:]
	}
	return scalars.Dot(sums, byRecord.Expand(l.Run))
}

package inferenceprover

import (
	"math/big"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/opening"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen/pedersenprover"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/sumcheck"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// open sends the truth about f from here on, unless a cheat spoils it. It returns ⟨f, φ⟩.
func (f *forger) open(chunks, pages sides) (value *group.Scalar) {
	n := f.Length()
	bits, gates := sides{chunks.left[:n], chunks.right[:n]}, sides{chunks.left[n:], chunks.right[n:]}
	f.before("bits")
	// short is by how much the claim is short of the truth.
	chi, all := f.out.Challenge("chi"), []sides{bits, gates, pages}
	short := new(group.Scalar).MultiplyAdd(chi, &f.unfolded, &f.ofChunks)
	left := f.sumcheck(all, []group.Scalar{*scalar(1), *scalar(1), *chi}, short)
	theta := scalars.Powers(f.out.Challenge("theta"), 4)
	if f.does("late left") {
		onLeft := scalars.Product(&theta[1], scalars.Product(&left.Weights[2], &all[2].right[0]))
		add(&left.Lefts[2], over(scalars.Product(&theta[1], short), minus(scalar(1), onLeft)))
		f.resend("left", 2, left.Lefts[2].Bytes())
	}
	phi := make([]group.Scalar, f.Width<<scalars.Variables(f.Strips()))
	must(0, writeOut(f.NewPaddedFunction(left, chi, &theta[1]), alone, phi))
	value, short = scalars.Dot(f.f, phi), scalars.Product(short, &theta[3])
	a, b := f.halveStrips(append(f.f, make([]group.Scalar, len(phi)-len(f.f))...), phi, short)
	f.openStrip(a, b, short)
	return value
}

func (f *forger) does(cheat string) bool {
	_, does := f.cheats[cheat]
	return does
}

// sumcheck is one with pads that are all 0. It leaves in short by how much the last claim is short, and the last sides in all.
func (f *forger) sumcheck(all []sides, weights []group.Scalar, short *group.Scalar) *sumcheck.Claims {
	c, longest := &sumcheck.Claims{Points: make([][]group.Scalar, len(all)), Weights: weights, OnFirst: *scalar(1)}, 0
	for i, s := range all {
		all[i] = join(s, newSides(1<<scalars.Variables(len(s.left))-len(s.left)))
		longest = max(longest, len(all[i].left))
	}
	for half := longest / 2; half > 0; half /= 2 {
		var constant, leading group.Scalar
		slopes := map[int]sides{}
		for i, s := range all {
			if len(s.left) > half {
				all[i], slopes[i] = sides{s.left[:half], s.right[:half]}, sides{s.left[half:], s.right[half:]}
				slopes[i].add(scalar(-1), all[i])
				scalars.AddProduct(&constant, &weights[i], all[i].value())
				scalars.AddProduct(&leading, &weights[i], slopes[i].value())
			}
		}
		f.sendScalars("sumcheck", constant, leading)
		x := f.out.Challenge("s")
		onConstant := minus(minus(scalar(1), x), x)
		short.Multiply(short, x)
		if f.does("late sumcheck") && half == 1 {
			f.resend("sumcheck", 0, constant.Add(&constant, over(short, onConstant)).Bytes())
		}
		for i := range all {
			if slope, hasBegun := slopes[i]; hasBegun {
				all[i].add(x, slope)
				c.Points[i] = append(c.Points[i], *x)
			} else {
				weights[i].Multiply(&weights[i], x)
			}
		}
		c.OnFirst, c.OnPads = *scalars.Product(&c.OnFirst, x), append(scalars.Scaled(x, c.OnPads), *onConstant, *minus(scalars.Product(x, x), x))
	}
	f.sendScalars("cross", group.Scalar{})
	c.Last = *f.out.Challenge("s")
	c.OnPads = append(c.OnPads, c.Last)
	for i, s := range all {
		c.Lefts = append(c.Lefts, s.left[0])
		if f.does(fitting(2 * i)) {
			c.Lefts[i] = *minus(&s.left[0], over(short, scalars.Product(&weights[i], &s.right[0])))
		}
		if f.does(fitting(2*i + 1)) {
			f.resend("cross", 0, over(short, &c.Last).Bytes())
		}
	}
	f.sendScalars("left", c.Lefts...)
	return c
}

func (f *forger) halveStrips(a, b []group.Scalar, short *group.Scalar) (_, _ []group.Scalar) {
	for half := len(a) / 2; half >= f.Width; half /= 2 {
		crosses := []group.Scalar{*scalars.Dot(a[:half], b[half:]), *scalars.Dot(a[half:], b[:half])}
		sent := pedersenprover.CommitProducts(crosses, make([]group.Scalar, 2))
		if half == f.Width {
			pedersenprover.AddValues(sent[:1], f.spoiled("strips", group.Scalar{}))
		}
		f.sendPoints("strips", sent...)
		s := f.out.Challenge("s")
		short.Multiply(short, s)
		if f.does("late strips") && half == f.Width {
			f.resend("strips", 0, sumOf([]group.Scalar{*scalar(1), *short}, []group.Point{sent[0], *pedersen.U}).Bytes())
		}
		scalars.AddScaled(a[:half], s, a[half:])
		scalars.AddScaled(b[half:], s, b[:half])
		a, b = a[:half], b[half:]
	}
	return a, b
}

// openStrip is the last round, with a mask of zeros.
func (f *forger) openStrip(a, b []group.Scalar, short *group.Scalar) {
	k, xi := opening.Blocks(f.Width), f.out.Challenge("xi")
	// at returns a(x), and the vector with which ⟨a(x), g(x)⟩ and ⟨a(x), b(x)⟩ are dot products.
	at := func(x *group.Scalar) (block, whole []group.Scalar) {
		block, whole = make([]group.Scalar, f.Width/k), make([]group.Scalar, f.Width)
		powers := scalars.Powers(x, k+1)
		for c := range a {
			scalars.AddProduct(&block[c/64/k*64+c%64], &a[c], &powers[k-c/64%k])
		}
		for c := range a {
			whole[c] = *scalars.Product(&block[c/64/k*64+c%64], &powers[c/64%k])
		}
		return block, whole
	}
	var sent []group.Point
	for _, place := range placesOf(k)[1:] {
		_, whole := at(&place)
		sent = append(sent, *sumOf(append(whole, *scalars.Product(xi, scalars.Dot(whole, b))), append(pedersen.Generators(f.Width), *pedersen.U)))
	}
	f.sendPoints("P", sent...)
	x := f.out.Challenge("x")
	if f.does("late P") {
		ofStatement, ofFirst := firstWeights(k, x)
		by := over(scalars.Product(ofStatement, scalars.Product(xi, short)), ofFirst)
		f.resend("P", 0, sumOf([]group.Scalar{*scalar(1), *by}, []group.Point{sent[0], *pedersen.U}).Bytes())
	}
	block, _ := at(x)
	f.sendScalars("blinder", group.Scalar{})
	// commit returns ⟨v, g⟩ + ξ·⟨v, b⟩·U, for what the rounds so far have left of g(x) and b(x).
	var challenges []group.Scalar
	commit := func(v []group.Scalar) group.Point {
		whole, powers, by := make([]group.Scalar, f.Width), scalars.Powers(x, k), scalars.ProductsOf(challenges).Expand(1<<len(challenges))
		for c := range whole {
			entry := c/64/k*64 + c%64
			whole[c] = *scalars.Product(scalars.Product(&v[entry%len(v)], &by[entry/len(v)]), &powers[c/64%k])
		}
		return *sumOf(append(whole, *scalars.Product(xi, scalars.Dot(whole, b))), append(pedersen.Generators(f.Width), *pedersen.U))
	}
	for half := len(block) / 2; f.HalvesAnswer() && half >= 8; half /= 2 {
		cross := commit(slices.Concat(block[half:], block[:half]))
		f.sendPoints("halves", cross, commit(slices.Concat(make([]group.Scalar, half), block[half:])))
		h := f.out.Challenge("h")
		if f.does("late halves") && half == 8 {
			ofStatement, _ := firstWeights(k, x)
			by := over(scalars.Product(ofStatement, scalars.Product(xi, short)), h)
			f.resend("halves", 0, sumOf([]group.Scalar{*scalar(1), *by}, []group.Point{cross, *pedersen.U}).Bytes())
		}
		scalars.AddScaled(block[:half], h, block[half:])
		block, challenges = block[:half], append(challenges, *h)
	}
	f.sendScalars("answer", block...)
}

// placesOf returns where the polynomial of an opening with k blocks has its values.
func placesOf(k int) (places []group.Scalar) {
	lessOne := scalar(-1).Bytes()
	slices.Reverse(lessOne)
	exponent, root := new(big.Int).Rsh(new(big.Int).SetBytes(lessOne), 2), scalar(1)
	for bit := exponent.BitLen() - 1; bit >= 0; bit-- {
		root.Multiply(root, root).Multiply(root, scalar(1+int64(exponent.Bit(bit))))
	}
	for e := range 2 * k {
		places = append(places, *scalars.Product(scalar(int64(e/4+1)), &scalars.Powers(root, 4)[e%4]))
	}
	return places
}

// firstWeights returns the weights in P(x) of the statement, and of the first value that is sent.
func firstWeights(k int, x *group.Scalar) (ofStatement, ofFirst *group.Scalar) {
	places := placesOf(k)
	lagrange := func(e int) []group.Scalar {
		coefficients := []group.Scalar{*scalar(1)}
		for other := range places {
			if other != e {
				next := slices.Concat(make([]group.Scalar, 1), coefficients)
				scalars.AddScaled(next, scalars.Minus(&places[other]), coefficients)
				coefficients = scalars.Scaled(over(scalar(1), minus(&places[e], &places[other])), next)
			}
		}
		return coefficients
	}
	zero, one, powers := lagrange(0), lagrange(1), scalars.Powers(x, 2*k)
	ofStatement = over(scalars.Dot(zero, powers), &zero[k])
	return ofStatement, minus(scalars.Dot(one, powers), scalars.Product(ofStatement, &one[k]))
}

// absorb sets the chunks' pad so that it makes up for their error, and returns the commitment that the pads would need.
func (f *forger) absorb() group.Point {
	pads := f.f[f.PadStrip()*f.Width:]
	pads[inference.ChunksPad].Negate(&f.ofChunks)
	return commitEach(pads, f.Width)[0]
}

// openingAttacks are on the steps that version 1 does not have.
var openingAttacks = []attack{
	{name: "a pad that absorbs the error, and is not the committed one", want: inference.ErrOpening, cheats: falseOutcome.and(cheats{"bits": func(f *forger) { f.absorb() }})},
	{name: "a pad chosen after the folds", want: inference.ErrSumcheck, fools: mistake{unhashed: "pads"}, cheats: falseOutcome.and(cheats{"bits": func(f *forger) {
		f.resend("pads", 0, new(f.absorb()).Bytes())
	}})},
	{name: "an error in the pages that cancels that of the chunks", want: inference.ErrSumcheck, fools: mistake{fixed: "chi", at: 1}, cheats: falseOutcome.and(cheats{
		"T": func(f *forger) { f.spoil("T", 0, &f.ofChunks) },
	})},
	{name: "a sumcheck's message chosen after its challenge", want: inference.ErrSumcheck, fools: mistake{unhashed: "sumcheck"}, cheats: falseOutcome.and(cheats{"late sumcheck": nil})},
	{name: "a sumcheck's last cross term chosen after its challenge", want: inference.ErrSumcheck, fools: mistake{unhashed: "cross"}, cheats: falseOutcome.and(cheats{fitting(inference.BitsRight): nil})},
	{name: "a left side chosen after the claims' weights", want: inference.ErrSumcheck, fools: mistake{unhashed: "left"}, cheats: falseReciprocal.and(cheats{"late left": nil})},
	{name: "the strips' cross term chosen after its challenge", want: inference.ErrSumcheck, fools: mistake{unhashed: "strips"}, cheats: falseOutcome.and(cheats{"late strips": nil})},
	{name: "a false pad that the strips' cross term cancels", want: inference.ErrOpening, fools: mistake{fixed: "xi", at: 1}, cheats: falseOutcome.and(cheats{
		"linked": func(f *forger) {
			f.spoil("linked", 0, scalars.Minus(&f.unfolded))
			f.spoil("strips", 0, scalars.Minus(&f.unfolded))
		},
	})},
	{name: "a value of the last polynomial chosen after its challenge", want: inference.ErrSumcheck, fools: mistake{unhashed: "P"}, cheats: falseReciprocal.and(cheats{"late P": nil})},
	{name: "a last challenge at which a value was sent", want: inference.ErrSumcheck, fools: mistake{fixed: "x", at: 2}, cheats: falseCounts},
}

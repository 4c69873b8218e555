package scalars

// mostCombined is how many vectors the assembly takes in one pass.
const mostCombined = 8

// A Combination has a factor for each of some vectors. Adding them in one pass reduces each sum once, and not once for every vector. It is immutable.
type Combination struct {
	factors []Scalar
	terms   []combined
}

// A combined is one vector's factor in the form that the assembly reads.
type combined struct {
	multiples [5][5]uint64 // what each limb of an entry is multiplied by
	limbs     int          // that an entry can have
}

// NewCombination takes the most bits of each vector's integers, or nil if they are any scalars.
func NewCombination(factors []Scalar, bits []int) *Combination {
	c := &Combination{factors, make([]combined, len(factors))}
	for t := range factors {
		most := 253
		if bits != nil {
			most = max(bits[t], 1)
		}
		c.terms[t].set(&factors[t], most)
	}
	return c
}

// AddTo adds each vector times its factor to dst. None may be shorter than dst.
func (c *Combination) AddTo(dst []Scalar, vector func(t int) []Scalar) {
	for first := 0; first < len(c.terms) && len(dst) > 0; first += mostCombined {
		var vectors [mostCombined]*Scalar
		terms := c.terms[first:min(first+mostCombined, len(c.terms))]
		for t := range terms {
			v := vector(first + t)
			_, vectors[t] = v[len(dst)-1], &v[0]
		}
		done := combine(dst, terms, &vectors)
		for t := first; done < len(dst) && t < first+len(terms); t++ {
			AddScaled(dst[done:], &c.factors[t], vector(t)[done:])
		}
	}
}

// AddLimbsTo is [Combination.AddTo] for vectors of integers. The factors must have been multiplied by [ForLimbs].
func (c *Combination) AddLimbsTo(dst []Scalar, vector func(t int) []Limbs) {
	c.AddTo(dst, func(t int) []Scalar { return shrunk(vector(t)) })
}

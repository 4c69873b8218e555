package group

// CiphertextSize is the length of an encoded ciphertext, in bytes: A, then B.
const CiphertextSize = 2 * PointSize

// Ciphertext is (A, B) = (rG, mG + r·PK), for a count m and randomness r.
type Ciphertext struct{ A, B Point }

// Encrypt sets c to the encryption of m with randomness r, under the key whose
// table is given. r must be uniform, secret and used once.
func (c *Ciphertext) Encrypt(key *Table, m uint64, r *Scalar) *Ciphertext {
	var mG Point
	c.A.ScalarBaseMult(r)
	c.B.Add(c.B.TableMult(r, key), mG.CountBaseMult(m))
	return c
}

// Add sets c to x + y, which encrypts the sum of their counts.
func (c *Ciphertext) Add(x, y *Ciphertext) *Ciphertext {
	c.A.Add(&x.A, &y.A)
	c.B.Add(&x.B, &y.B)
	return c
}

// Equal reports whether c and x are the same pair of elements.
func (c *Ciphertext) Equal(x *Ciphertext) bool {
	return c.A.Equal(&x.A) && c.B.Equal(&x.B)
}

// AppendTo appends the encoding of c to b.
func (c *Ciphertext) AppendTo(b []byte) []byte {
	return c.B.AppendTo(c.A.AppendTo(b))
}

// DecodeCiphertexts reads all of b as ciphertexts. The caller bounds len(b).
func DecodeCiphertexts(b []byte) ([]Ciphertext, error) {
	c := make([]Ciphertext, len(b)/CiphertextSize)
	points := make([]*Point, 0, 2*len(c))
	for i := range c {
		points = append(points, &c[i].A, &c[i].B)
	}
	if err := decodeAll(points, b); err != nil {
		return nil, err
	}
	return c, nil
}

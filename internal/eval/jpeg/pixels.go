package jpeg

// Every constant and every rounding in this file decides the last bit of a pixel. The tests hold them against Pillow.

// natural gives the place in a block, row by row, of each coefficient in zigzag order.
var natural = [64]int{
	0, 1, 8, 16, 9, 2, 3, 10, 17, 24, 32, 25, 18, 11, 4, 5, 12, 19, 26, 33, 40, 48, 41, 34, 27, 20, 13, 6, 7, 14, 21, 28,
	35, 42, 49, 56, 57, 50, 43, 36, 29, 22, 15, 23, 30, 37, 44, 51, 58, 59, 52, 45, 38, 31, 39, 46, 53, 60, 61, 54, 47, 55, 62, 63,
}

// samples returns a component's values, in rows of 8·stride.
func (c *component) samples() []byte {
	const keptBits = 2 // between the pass over the columns and that over the rows
	samples := make([]byte, 64*len(c.blocks))
	for i := range c.blocks {
		var columns, rows [8][8]int64
		for k, coefficient := range &c.blocks[i] {
			columns[natural[k]&7][natural[k]>>3] = int64(coefficient) * int64(c.quantisers[k])
		}
		for x := range columns {
			inverseDCT(&columns[x], fractionBits-keptBits)
			for y, value := range &columns[x] {
				rows[y][x] = value
			}
		}
		for y := range rows {
			inverseDCT(&rows[y], fractionBits+keptBits+3)
			out := samples[8*((i/c.stride*8+y)*c.stride+i%c.stride):][:8]
			for x, value := range &rows[y] {
				out[x] = clamp(int(value) + 128)
			}
		}
	}
	return samples
}

// fractionBits are those of the factors in [inverseDCT].
const fractionBits = 13

// inverseDCT transforms eight values in the way of Loeffler, Ligtenberg and Moschytz, which scales them by √8, and rounds off so many bits.
func inverseDCT(v *[8]int64, bits int) {
	half := int64(1) << (bits - 1)
	sum, difference, turn := (v[0]+v[4])<<fractionBits+half, (v[0]-v[4])<<fractionBits+half, 4433*(v[2]+v[6])
	outer, inner := turn+6270*v[2], turn-15137*v[6]
	even := [4]int64{sum + outer, difference + inner, difference - inner, sum - outer}

	all := 9633 * (v[1] + v[3] + v[5] + v[7])
	z17, z35, z37, z15 := -7373*(v[1]+v[7]), -20995*(v[3]+v[5]), all-16069*(v[3]+v[7]), all-3196*(v[1]+v[5])
	odd := [4]int64{12299*v[1] + z17 + z15, 25172*v[3] + z35 + z37, 16819*v[5] + z35 + z15, 2446*v[7] + z17 + z37}
	for i := range even {
		v[i], v[7-i] = (even[i]+odd[i])>>bits, (even[i]-odd[i])>>bits
	}
}

// enlarge returns a component's value at each pixel. Where it has half as many samples along an axis, a pixel takes 3/4 of the
// nearest and 1/4 of the next, and neighbours round in opposite ways. With any other ratio, or in a very narrow image, samples are repeated.
func (f *File) enlarge(c *component, samples []byte) []byte {
	wider, higher := f.across/c.across, f.down/c.down
	repeats := wider > 2 || higher > 2 || (wider == 2 && c.width <= 2)
	next := func(pixel, count int) int { return min(max(pixel/2-1+2*(pixel&1), 0), count-1) }
	plane := make([]byte, f.Width*f.Height)
	for y := range f.Height {
		out, near, far := plane[y*f.Width:][:f.Width], samples[y/higher*8*c.stride:], samples[next(y, c.height)*8*c.stride:]
		if wider == 1 && higher == 1 {
			copy(out, near)
			continue
		}
		between := func(x int) int { return 3*int(near[x]) + int(far[x]) }
		for x := range out {
			switch {
			case repeats:
				out[x] = near[x/wider]
			case higher == 1:
				out[x] = byte((3*int(near[x/2]) + int(near[next(x, c.width)]) + 1 + x&1) >> 2)
			case wider == 1:
				out[x] = byte((between(x) + 1 + y&1) >> 2)
			default:
				out[x] = byte((3*between(x/2) + between(next(x, c.width)) + 8 - x&1) >> 4)
			}
		}
	}
	return plane
}

// toRGB converts planes in place.
func (f *File) toRGB(planes [][]byte) [][]byte {
	if len(planes) == 1 {
		return planes
	}
	transformed := f.isYCbCr()
	if transformed {
		const half = 1 << 15
		for i := range planes[0] {
			y, cb, cr := int(planes[0][i]), int(planes[1][i])-128, int(planes[2][i])-128
			planes[0][i] = clamp(y + (91881*cr+half)>>16)
			planes[1][i] = clamp(y + (half-22554*cb-46802*cr)>>16)
			planes[2][i] = clamp(y + (116130*cb+half)>>16)
		}
	}
	if len(planes) == 4 {
		// Inks are stored inverted, so each channel is scaled by what the black lets through.
		for _, plane := range planes[:3] {
			for i, light := range planes[3] {
				ink := 255 - plane[i]
				if transformed {
					ink = plane[i]
				}
				plane[i] = light - byte((int(ink)*int(light)+127)/255)
			}
		}
	}
	return planes[:3]
}

// isYCbCr reports whether the first three of several components are brightness and two differences of colour.
func (f *File) isYCbCr() bool {
	switch c := f.components; {
	case len(c) == 3 && f.jfif:
		return true
	case len(c) == 4 || f.adobe:
		return f.adobeTransforms
	default:
		return string([]byte{c[0].id, c[1].id, c[2].id}) != "RGB"
	}
}

func clamp(value int) byte { return byte(min(max(value, 0), 255)) }

// Package jpeg decodes a JPEG file to exactly the values that Pillow gives for it, so that a model sees what it was trained on.
//
// The standard (ITU-T T.81) fixes a file's coefficients. It leaves open how the inverse transform rounds, and how subsampled colour
// is enlarged. Pillow has libjpeg-turbo do those, and so this package makes that library's default choices. Go's image/jpeg makes others,
// and does not give out the coefficients. See journal/2027-01-08-jpeg.md.
//
// [Parse] reads the header. The caller must check the size before [File.Pixels], which takes up to 20 bytes for each pixel.
package jpeg

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrDamaged is the error for a file that breaks the standard. Any other names a sound kind of file that is not read.
var ErrDamaged = errors.New("the JPEG file is damaged or cut short")

func unsupported(kind string) error {
	return fmt.Errorf("the JPEG file %s, which cannot be read here; save it as an 8-bit PNG", kind)
}

// The markers of table B.1.
const (
	sof0, sof1, sof2, sof3 = 0xc0, 0xc1, 0xc2, 0xc3
	dht                    = 0xc4
	sof5, sof9, sof15      = 0xc5, 0xc9, 0xcf
	rst0, rst7             = 0xd0, 0xd7
	eoi, sos, dqt, dri     = 0xd9, 0xda, 0xdb, 0xdd
	app0, app14            = 0xe0, 0xee
)

// Signature is how a JPEG file begins.
const Signature = "\xff\xd8"

// A block has 8 by 8 coefficients, in the file's zigzag order.
type block [64]int16

// A component is one channel, such as the brightness.
type component struct {
	id            byte
	across, down  int // its blocks in one minimum coded unit
	width, height int // in samples
	table         byte
	quantisers    *[64]int32 // that table, as it was at the component's first scan
	blocks        []block
	stride        int // blocks in a row
	// precision is, for each coefficient, 1 more than the lowest bit that the scans have given, or 0 before any has.
	precision [64]int
}

// A File is an image whose header has been read.
type File struct {
	Width, Height int

	rest         []byte
	progressive  bool
	components   []*component
	across, down int // the most of any component
	scans        int

	quantisers      [4]*[64]int32
	codes           [2][4]*huffman // for the first coefficient, and for the others
	restartInterval int

	jfif, adobe, adobeTransforms bool
}

// Parse reads a file as far as its size.
func Parse(data []byte) (*File, error) {
	rest, ok := bytes.CutPrefix(data, []byte(Signature))
	if !ok {
		return nil, ErrDamaged
	}
	f := &File{rest: rest}
	for f.components == nil {
		if err := f.readSegment(f.nextMarker()); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// Pixels returns the grey values, or the red, green and blue ones, each row by row. Call it once.
func (f *File) Pixels() (planes [][]byte, _ error) {
	for _, c := range f.components {
		c.stride = ceilDiv(f.Width, 8*f.across) * c.across
		c.blocks = make([]block, c.stride*ceilDiv(f.Height, 8*f.down)*c.down)
	}
	for marker := f.nextMarker(); marker != eoi; marker = f.nextMarker() {
		if err := f.readSegment(marker); err != nil {
			return nil, err
		}
	}
	for _, c := range f.components {
		// Where one of these is incomplete, libjpeg guesses it from the blocks around.
		const guessed = 10
		if slices.ContainsFunc(c.precision[:guessed], func(p int) bool { return p != 1 }) {
			return nil, unsupported("lacks some of its scans")
		}
		planes = append(planes, f.enlarge(c, c.samples()))
	}
	return f.toRGB(planes), nil
}

// nextMarker passes over any padding, and returns 0 at the end of the file.
func (f *File) nextMarker() byte {
	for ; len(f.rest) >= 2; f.rest = f.rest[1:] {
		if marker := f.rest[1]; f.rest[0] == 0xff && marker != 0 && marker != 0xff {
			f.rest = f.rest[2:]
			return marker
		}
	}
	return 0
}

func (f *File) readSegment(marker byte) error {
	if marker >= rst0 && marker <= rst7 {
		return nil // some encoders end a scan with one
	}
	if marker == eoi || len(f.rest) < 2 {
		return ErrDamaged
	}
	size := int(binary.BigEndian.Uint16(f.rest))
	if size < 2 || size > len(f.rest) {
		return ErrDamaged
	}
	body := f.rest[2:size]
	f.rest = f.rest[size:]
	switch {
	case marker == sof0 || marker == sof1 || marker == sof2:
		f.progressive = marker == sof2
		return f.readFrame(body)
	case marker == sof3:
		return unsupported("is lossless")
	case marker >= sof5 && marker < sof9:
		return unsupported("is hierarchical")
	case marker >= sof9 && marker <= sof15:
		return unsupported("is arithmetic-coded")
	case marker == dht:
		return f.readCodes(body)
	case marker == dqt:
		return f.readQuantisers(body)
	case marker == sos:
		return f.readScan(body)
	case marker == dri && len(body) != 2:
		return ErrDamaged
	case marker == dri:
		f.restartInterval = int(binary.BigEndian.Uint16(body))
	case f.scans > 0: // the colour space is settled
	case marker == app0 && len(body) >= 14 && string(body[:5]) == "JFIF\x00":
		f.jfif = true
	case marker == app14 && len(body) >= 12 && string(body[:5]) == "Adobe":
		f.adobe, f.adobeTransforms = true, body[11] != 0
	}
	return nil
}

func (f *File) readFrame(body []byte) error {
	if f.components != nil || len(body) < 9 || len(body) != 6+3*int(body[5]) {
		return ErrDamaged
	}
	f.Height, f.Width = int(binary.BigEndian.Uint16(body[1:])), int(binary.BigEndian.Uint16(body[3:]))
	switch bits, channels := body[0], body[5]; {
	case bits != 8:
		return unsupported(fmt.Sprintf("has %d bits for each value", bits))
	case channels == 2 || channels > 4:
		return unsupported(fmt.Sprintf("has %d channels", channels))
	case f.Height == 0 || f.Width == 0:
		return unsupported("has no size in its header")
	}
	for entry := range slices.Chunk(body[6:], 3) {
		c := &component{id: entry[0], across: int(entry[1] >> 4), down: int(entry[1] & 15), table: entry[2]}
		if min(c.across, c.down) < 1 || max(c.across, c.down) > 4 || c.table > 3 {
			return ErrDamaged
		}
		f.components, f.across, f.down = append(f.components, c), max(f.across, c.across), max(f.down, c.down)
	}
	for _, c := range f.components {
		if f.across%c.across != 0 || f.down%c.down != 0 {
			return unsupported("is subsampled by a fraction")
		}
		c.width, c.height = ceilDiv(f.Width*c.across, f.across), ceilDiv(f.Height*c.down, f.down)
	}
	return nil
}

func (f *File) readQuantisers(body []byte) error {
	for len(body) > 0 {
		entryBytes, id := 1+int(body[0]>>4), body[0]&15
		if entryBytes > 2 || id > 3 || len(body) < 1+64*entryBytes {
			return ErrDamaged
		}
		table := new([64]int32)
		for i, b := range body[1 : 1+64*entryBytes] {
			table[i/entryBytes] = table[i/entryBytes]<<8 | int32(b)
		}
		f.quantisers[id], body = table, body[1+64*entryBytes:]
	}
	return nil
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

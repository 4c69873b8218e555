package records

import (
	"archive/zip"
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
)

// maxValues bounds an array, since a small compressed file can claim any size.
const maxValues = 1 << 40

// maxFortranBytes bounds an array that must be held whole before its first record can be read.
const maxFortranBytes = 128 << 20

var (
	errDamagedArray = errors.New("the array is damaged")
	errSubnormal    = errors.New("the number is too near to 0; write 0")

	// npyHeader matches what NumPy writes for numbers or short text.
	npyHeader = regexp.MustCompile(`^\{'descr': '([<>|])(b1|[ui][1248]|f[248]|[SU][1-9]\d{0,2})', 'fortran_order': (False|True), 'shape': \(([\d, ]+)\), \}`)
)

// An array reads the values of one .npy file in order, and holds only the next.
type array struct {
	r         *bufio.Reader
	kind      byte // as NumPy has it: b, u, i, f, S or U
	bigEndian bool
	fortran   bool // its first side varies fastest
	shape     []int
	value     []byte

	// nextImage uses these again for each record.
	record  []byte
	numbers []float64
}

func openArray(entry *zip.File, name string) (*array, error) {
	file, err := entry.Open()
	if err != nil {
		return nil, errDamagedArray
	}
	return readHeader(bufio.NewReader(file), strconv.Quote(name))
}

// readHeader begins to read an .npy file. Errors call it the array with this name.
func readHeader(r *bufio.Reader, name string) (*array, error) {
	a, err := readAnyHeader(r, name)
	if err != nil || !a.fortran {
		return a, err
	}
	if bundle.Values(a.shape) > maxFortranBytes/len(a.value) {
		return nil, fmt.Errorf("the array %s is in Fortran order, and one of over %d MiB must be in C order; convert it with numpy.ascontiguousarray", name, maxFortranBytes>>20)
	}
	long := slices.DeleteFunc(slices.Clone(a.shape), func(side int) bool { return side == 1 }) // a header may list thousands
	a.r, a.fortran = bufio.NewReader(&inCOrder{source: a.r, shape: long, size: len(a.value)}), false
	return a, nil
}

// inCOrder reads an array that is in Fortran order. Each record is spread over all of it, so the first read takes in the whole.
type inCOrder struct {
	source io.Reader
	shape  []int
	size   int // of a value
	whole  []byte
	given  int // bytes so far
}

func (c *inCOrder) Read(into []byte) (n int, err error) {
	values := bundle.Values(c.shape)
	if c.whole == nil {
		c.whole, err = io.ReadAll(io.LimitReader(c.source, int64(values*c.size)))
	}
	switch {
	case err != nil || len(c.whole) < values*c.size:
		return 0, errDamagedArray
	case c.given == len(c.whole):
		return c.source.Read(into) // for its end, and any checksum
	}
	for n < len(into) && c.given < len(c.whole) {
		place, rest := 0, c.given/c.size
		for _, side := range slices.Backward(c.shape) {
			place, rest = place*side+rest%side, rest/side
		}
		copied := copy(into[n:], c.whole[place*c.size:][c.given%c.size:c.size])
		n, c.given = n+copied, c.given+copied
	}
	return n, nil
}

// readAnyHeader is [readHeader] for a caller that takes the whole array at once, and so in either order.
func readAnyHeader(r *bufio.Reader, name string) (*array, error) {
	a := &array{r: r}
	var start [10]byte
	if _, err := io.ReadFull(a.r, start[:]); err != nil || string(start[:8]) != "\x93NUMPY\x01\x00" {
		return nil, errDamagedArray
	}
	header := make([]byte, binary.LittleEndian.Uint16(start[8:]))
	if _, err := io.ReadFull(a.r, header); err != nil {
		return nil, errDamagedArray
	}
	match := npyHeader.FindStringSubmatch(string(header))
	switch {
	case strings.HasPrefix(string(header), "{'descr': '|O'"):
		return nil, fmt.Errorf("the array %s holds pickled Python objects, as pandas gives for text; convert it with astype(str) or astype(float)", name)
	case match == nil:
		return nil, fmt.Errorf("the array %s must hold plain numbers or text, along at least one axis; convert it with astype", name)
	}
	size, _ := strconv.Atoi(match[2][1:])
	a.kind, a.bigEndian, a.fortran = match[2][0], match[1] == ">", match[3] == "True"
	if a.kind == 'U' {
		size *= 4
	}
	a.value = make([]byte, size)
	values := 1
	for text := range strings.SplitSeq(strings.TrimSuffix(match[4], ","), ", ") {
		side, err := strconv.Atoi(text)
		if err != nil || side > maxValues/values {
			return nil, fmt.Errorf("the array %s may hold %d values; use fewer records", name, maxValues)
		}
		a.shape, values = append(a.shape, side), values*max(side, 1)
	}
	return a, nil
}

// nextBits returns the next number's bits, with the sign of an integer extended.
func (a *array) nextBits() (uint64, error) {
	if _, err := io.ReadFull(a.r, a.value); err != nil {
		return 0, errDamagedArray
	}
	return a.bitsOf(a.value), nil
}

func (a *array) bitsOf(value []byte) uint64 {
	var wide [8]byte
	spare := 64 - 8*copy(wide[:], value)
	bits := binary.LittleEndian.Uint64(wide[:])
	if a.bigEndian {
		bits = binary.BigEndian.Uint64(wide[:]) >> spare
	}
	if a.kind == 'i' {
		bits = uint64(int64(bits<<spare) >> spare)
	}
	return bits
}

func (a *array) numberOf(bits uint64) float64 {
	switch {
	case a.kind == 'i':
		return float64(int64(bits))
	case a.kind == 'f' && len(a.value) == 2:
		return halfOf(bits)
	case a.kind == 'f' && len(a.value) == 4:
		return float64(math.Float32frombits(uint32(bits)))
	case a.kind == 'f':
		return math.Float64frombits(bits)
	}
	return float64(bits)
}

// halfOf returns the number that a float16's bits stand for.
func halfOf(bits uint64) float64 {
	sign, exponent, fraction := 1-2*float64(bits>>15), int(bits>>10&31), float64(bits&1023)
	switch {
	case exponent == 0:
		return sign * math.Ldexp(fraction, -24)
	case exponent < 31:
		return sign * math.Ldexp(1024+fraction, exponent-25)
	case fraction == 0:
		return math.Inf(int(sign))
	}
	return math.NaN()
}

func (a *array) hasBytes() bool { return len(a.value) == 1 && a.kind != 'i' }

// nextImage returns the next so many numbers. They are good until the next call.
func (a *array) nextImage(width int) (image, error) {
	if a.kind == 'U' || a.kind == 'S' {
		return image{}, errNotNumber
	}
	size := len(a.value)
	a.record, a.numbers = slices.Grow(a.record[:0], width*size)[:width*size], a.numbers[:0]
	if _, err := io.ReadFull(a.r, a.record); err != nil {
		return image{}, errDamagedArray
	}
	if a.hasBytes() {
		return image{pixels: a.record}, nil
	}
	for value := range slices.Chunk(a.record, size) {
		a.numbers = append(a.numbers, a.numberOf(a.bitsOf(value)))
	}
	return image{values: a.numbers}, nil
}

// nextText returns the next value as a CSV file would hold it.
func (a *array) nextText() (string, error) {
	bits, err := a.nextBits()
	switch a.kind {
	case 'f':
		x := a.numberOf(bits)
		if x != 0 && math.Abs(x) < 0x1p-1022 {
			return "", errSubnormal // its text takes 60 times as long to parse as that of 1, and a small file can hold millions
		}
		return strconv.FormatFloat(x, 'f', -1, max(32, 8*len(a.value))), err
	case 'i':
		return strconv.FormatInt(int64(bits), 10), err
	case 'S':
		return strings.TrimRight(string(a.value), "\x00"), err
	case 'U':
		var text []rune
		for i := 0; i < len(a.value); i += 4 {
			text = append(text, rune(a.bitsOf(a.value[i:i+4])))
		}
		return strings.TrimRight(string(text), "\x00"), err
	}
	return strconv.FormatUint(bits, 10), err
}

// end reads past the last value, which is when the archive's checksum is checked.
func (a *array) end() error {
	if _, err := a.r.ReadByte(); err != io.EOF {
		return errDamagedArray
	}
	return nil
}

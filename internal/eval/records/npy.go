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
	"strconv"
	"strings"
)

// maxValues bounds an array, since a small compressed file can claim any size.
const maxValues = 1 << 30

var (
	errDamagedArray = errors.New("the .npz file is damaged")

	// npyHeader matches what NumPy writes for little-endian numbers or short text in C order.
	npyHeader = regexp.MustCompile(`^\{'descr': '[<|](b1|[ui][1248]|f[48]|U[1-9]\d{0,2})', 'fortran_order': False, 'shape': \(([\d, ]+)\), \}`)
)

// An array reads the values of one .npy file in order, and holds only the next.
type array struct {
	r     *bufio.Reader
	kind  byte // as NumPy has it: b, u, i, f or U
	shape []int
	value []byte
}

func openArray(archive *zip.Reader, name string) (*array, error) {
	file, err := archive.Open(name + ".npy")
	if err != nil {
		return nil, fmt.Errorf("there is no array named %q", name)
	}
	a := &array{r: bufio.NewReader(file)}
	var start [10]byte
	if _, err := io.ReadFull(a.r, start[:]); err != nil || string(start[:8]) != "\x93NUMPY\x01\x00" {
		return nil, errDamagedArray
	}
	header := make([]byte, binary.LittleEndian.Uint16(start[8:]))
	if _, err := io.ReadFull(a.r, header); err != nil {
		return nil, errDamagedArray
	}
	match := npyHeader.FindStringSubmatch(string(header))
	if match == nil {
		return nil, fmt.Errorf("the array %q must hold plain numbers or text, in C order; convert it with astype and numpy.ascontiguousarray", name)
	}
	size, _ := strconv.Atoi(match[1][1:])
	a.kind = match[1][0]
	if a.kind == 'U' {
		size *= 4
	}
	a.value = make([]byte, size)
	values := 1
	for text := range strings.SplitSeq(strings.TrimSuffix(match[2], ","), ", ") {
		side, err := strconv.Atoi(text)
		values *= min(side, maxValues+1)
		if err != nil || values > maxValues {
			return nil, fmt.Errorf("the array %q may hold %d values; use fewer records", name, maxValues)
		}
		a.shape = append(a.shape, side)
	}
	return a, nil
}

// nextBits returns the next number's bits, with the sign of an integer extended.
func (a *array) nextBits() (uint64, error) {
	if _, err := io.ReadFull(a.r, a.value); err != nil {
		return 0, errDamagedArray
	}
	var wide [8]byte
	spare := 64 - 8*copy(wide[:], a.value)
	bits := binary.LittleEndian.Uint64(wide[:])
	if a.kind == 'i' {
		bits = uint64(int64(bits<<spare) >> spare)
	}
	return bits, nil
}

func (a *array) nextNumber() (float64, error) {
	bits, err := a.nextBits()
	switch {
	case a.kind == 'U':
		return 0, errNotNumber
	case a.kind == 'i':
		return float64(int64(bits)), err
	case a.kind == 'f' && len(a.value) == 4:
		return float64(math.Float32frombits(uint32(bits))), err
	case a.kind == 'f':
		return math.Float64frombits(bits), err
	}
	return float64(bits), err
}

// nextText returns the next value as a CSV file would hold it.
func (a *array) nextText() (string, error) {
	if a.kind == 'f' {
		x, err := a.nextNumber()
		return strconv.FormatFloat(x, 'f', -1, 8*len(a.value)), err
	}
	bits, err := a.nextBits()
	switch a.kind {
	case 'i':
		return strconv.FormatInt(int64(bits), 10), err
	case 'U':
		var text []rune
		for i := 0; i < len(a.value); i += 4 {
			text = append(text, rune(binary.LittleEndian.Uint32(a.value[i:])))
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

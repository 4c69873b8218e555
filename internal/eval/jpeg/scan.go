package jpeg

import (
	"cmp"
	"slices"
)

// A scan gives some bits of some coefficients of some components. In a sequential file (annex F) it gives all bits of all
// coefficients. In a progressive one (annex G) it gives either the high bits of a band, or one more bit of it.
type scan struct {
	bitReader
	parts       []scanPart
	first, last int // coefficients of the band
	shift       int // the place of the lowest bit
	refines     bool
	progressive bool
	emptyBlocks int // still to come, in which the band has no new coefficient
}

type scanPart struct {
	*component
	dc, ac    *huffman
	predicted int16 // the last block's first coefficient
}

func (f *File) readScan(header []byte) error {
	s, err := f.parseScan(header)
	if err != nil {
		return err
	}
	f.scans++
	columns, rows := ceilDiv(f.Width, 8*f.across), ceilDiv(f.Height, 8*f.down)
	if len(s.parts) == 1 {
		columns, rows = ceilDiv(s.parts[0].width, 8), ceilDiv(s.parts[0].height, 8)
	}
	interval := cmp.Or(f.restartInterval, columns*rows)
	for from := 0; from < columns*rows; from += interval {
		if from > 0 && f.nextMarker() != rst0+byte((from/interval-1)%8) {
			return ErrDamaged
		}
		s.bitReader, s.emptyBlocks = bitReader{rest: f.rest}, 0
		for i := range s.parts {
			s.parts[i].predicted = 0
		}
		for unit := from; unit < min(from+interval, columns*rows); unit++ {
			s.readUnit(unit%columns, unit/columns)
			if s.failed {
				return ErrDamaged
			}
		}
		f.rest = s.rest
	}
	return nil
}

func (f *File) parseScan(header []byte) (*scan, error) {
	if len(header) < 6 || len(header) != 4+2*int(header[0]) {
		return nil, ErrDamaged
	}
	entries, band := header[1:len(header)-3], header[len(header)-3:]
	s, before := &scan{last: 63, progressive: f.progressive}, 0
	if f.progressive {
		s.first, s.last, s.shift, s.refines = int(band[0]), int(band[1]), int(band[2]&15), band[2]>>4 != 0
		if s.refines {
			before = s.shift + 2
		}
		if s.first > s.last || s.last > 63 || s.shift > 13 || (s.first == 0 && s.last > 0) || (s.first > 0 && header[0] > 1) ||
			(s.refines && int(band[2]>>4) != s.shift+1) {
			return nil, ErrDamaged
		}
	}
	unused := slices.Clone(f.components)
	for entry := range slices.Chunk(entries, 2) {
		i, dc, ac := slices.IndexFunc(unused, func(c *component) bool { return c.id == entry[0] }), entry[1]>>4, entry[1]&15
		if i < 0 || dc > 3 || ac > 3 {
			return nil, ErrDamaged
		}
		p := scanPart{component: unused[i], dc: f.codes[0][dc], ac: f.codes[1][ac]}
		unused, p.quantisers = slices.Delete(unused, i, i+1), cmp.Or(p.quantisers, f.quantisers[p.table])
		if p.quantisers == nil || (p.dc == nil && s.first == 0 && !s.refines) || (p.ac == nil && s.last > 0) {
			return nil, unsupported("leaves out its tables")
		}
		// No bit may come twice, which also bounds the scans that a small file can make us go through.
		for k := s.first; k <= s.last; k++ {
			if p.precision[k] != before {
				return nil, ErrDamaged
			}
			p.precision[k] = s.shift + 1
		}
		s.parts = append(s.parts, p)
	}
	return s, nil
}

// readUnit reads a minimum coded unit. In a scan of one component that is one block, whatever the subsampling.
func (s *scan) readUnit(column, row int) {
	for i := range s.parts {
		p, across, down := &s.parts[i], 1, 1
		if len(s.parts) > 1 {
			across, down = p.across, p.down
		}
		for y := row * down; y < (row+1)*down; y++ {
			for x := column * across; x < (column+1)*across; x++ {
				s.readBlock(p, &p.blocks[y*p.stride+x])
			}
		}
	}
}

func (s *scan) readBlock(p *scanPart, b *block) {
	switch {
	case s.first == 0 && s.refines:
		b[0] |= int16(s.bits(1)) << s.shift
	case s.first == 0:
		run, size := s.symbol(p.dc)
		s.failed = s.failed || run != 0
		p.predicted += s.signed(size)
		b[0] = p.predicted << s.shift
	}
	switch {
	case s.last == 0:
	case s.refines:
		s.refineBand(p.ac, b)
	default:
		s.readBand(p.ac, b)
	}
	s.emptyBlocks = max(s.emptyBlocks-1, 0)
}

// endsBand reports whether a symbol ends the band, and if so notes in how many blocks, this one included.
func (s *scan) endsBand(run, size int) bool {
	if size > 0 || run == 15 {
		return false
	}
	s.emptyBlocks = 1
	if s.progressive {
		s.emptyBlocks = 1<<run + s.bits(run)
	}
	return true
}

func (s *scan) readBand(codes *huffman, b *block) {
	for k := max(s.first, 1); k <= s.last && s.emptyBlocks == 0; k++ {
		run, size := s.symbol(codes)
		k += run
		switch {
		case s.endsBand(run, size) || size == 0:
		case k > s.last:
			s.failed = true
		default:
			b[k] = s.signed(size) << s.shift
		}
	}
}

// refineBand reads one more bit of each coefficient (G.1.2.3). A run counts only those that are still zero.
func (s *scan) refineBand(codes *huffman, b *block) {
	k := s.first
	for ; k <= s.last && s.emptyBlocks == 0; k++ {
		run, size := s.symbol(codes)
		if s.endsBand(run, size) {
			break
		}
		value := s.signed(size) << s.shift
		k = s.refineUntilZero(b, k, run)
		switch {
		case size == 0:
		case size > 1 || k > s.last:
			s.failed = true
		default:
			b[k] = value
		}
	}
	s.refineUntilZero(b, k, len(b))
}

// refineUntilZero passes so many zeros from k on, refines the other coefficients on the way, and returns the place of the next zero.
func (s *scan) refineUntilZero(b *block, k, zeros int) int {
	for ; k <= s.last; k++ {
		switch {
		case b[k] > 0:
			b[k] += int16(s.bits(1)) << s.shift
		case b[k] < 0:
			b[k] -= int16(s.bits(1)) << s.shift
		case zeros == 0:
			return k
		default:
			zeros--
		}
	}
	return k
}

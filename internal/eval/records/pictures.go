package records

import (
	"bytes"
	"errors"
	stdimage "image"
	"image/color"
	"image/png"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
)

// The Python package's converter does not know a challenge's shapes, and a bare array cannot say that its first side is colours and not views.
// So it gives these endings to arrays of pictures: [rows, columns] or [3, rows, columns], or a stack of either.
// They then stand for an input just as their PNG or JPEG files would.
const (
	greyPictures   = ".grey-picture.npy"
	colourPictures = ".colour-picture.npy"
)

// pictureSides returns the greatest and least sides of one picture. A lone one is the whole of an input that has just the sides of one.
// Any other is one item.
func pictureSides(in bundle.Input, isAlone bool) (most, least []int) {
	if len(in.Most) == 2 || (isAlone && len(in.Most) == 3 && in.Least[0] == in.Most[0]) {
		return in.Most, in.Least
	}
	return in.Most[1:], in.Least[1:]
}

// channelsByName returns how many channels the pictures in an array's file have, or 0 if it holds none.
func channelsByName(name string) int {
	switch {
	case strings.HasSuffix(name, greyPictures):
		return 1
	case strings.HasSuffix(name, colourPictures):
		return 3
	}
	return 0
}

// appendPictures is [patient.appendArray] for pictures with so many channels. It gives them the input's channels.
func (p *patient) appendPictures(folder fs.FS, name string, channels int, in bundle.Input, isAlone bool, join func(shape []int) error) error {
	start, wanted, pixels := len(p.values), channels, 0
	err := p.appendArray(folder, name, func(own []int) error {
		stacked := len(own) - 2 - channels/3
		sides, _ := pictureSides(in, isAlone && (stacked == 0 || own[0] == 1))
		if stacked < 0 || stacked > 1 || len(sides) < 2 || len(sides) > 3 {
			return join(own)
		}
		planes, size, count := sides[:len(sides)-2], own[len(own)-2:], bundle.Values(own[:stacked])
		shape := slices.Concat(planes, size)
		if len(sides) < len(in.Most) || count != 1 {
			shape = slices.Insert(shape, 0, count)
		}
		switch n := bundle.Values(planes); {
		case channels == 1 && (!in.Fits(shape) || (n != 1 && n != 3)): // grey ones may as well be a volume's slices
			return join(own)
		case n != 1 && n != 3:
			return join(nil)
		}
		wanted, pixels = bundle.Values(planes), bundle.Values(size)
		return join(shape)
	})
	if err != nil || wanted == channels {
		return err
	}
	read := slices.Clone(p.values[start:])
	p.values = p.values[:start]
	for picture := range slices.Chunk(read, channels*pixels) {
		if !slices.Equal(picture, slices.Repeat(picture[:pixels], channels)) {
			return errColour
		}
		p.values = append(p.values, slices.Repeat(picture[:pixels], wanted)...)
	}
	return nil
}

// ErrPalette is for a mask of a new set.
var ErrPalette = errors.New("the mask has a palette, and nothing says whether its labels are the indices or the grey levels. " +
	"Save each pixel's label as a grey level, with no palette, or say which with --palette, in tallyboard.patients of the Python package")

// refusePalette refuses a mask whose pixels have other indices than grey levels. A palette that was fitted to a picture numbers its colours
// in an order of its own, and is then the very file that someone who chose those numbers would save.
func refusePalette(picture []byte) error {
	header, _ := png.DecodeConfig(bytes.NewReader(picture))
	if _, hasPalette := header.ColorModel.(color.Palette); !hasPalette {
		return nil
	}
	decoded, _ := png.Decode(bytes.NewReader(picture))
	paletted, ok := decoded.(*stdimage.Paletted)
	if !ok || slices.ContainsFunc(paletted.Pix, func(index uint8) bool {
		return color.RGBAModel.Convert(paletted.Palette[index]) != color.RGBA{index, index, index, math.MaxUint8}
	}) {
		return ErrPalette
	}
	return nil
}

// indicesIn returns the indices of PNG files that have a palette or one bit for each pixel, and together have these sides. Otherwise it returns nil.
func indicesIn(folder fs.FS, names []string, sides []int) (indices []float32) {
	const bitDepthAt = 24
	size := stdimage.Pt(sides[len(sides)-1], sides[len(sides)-2])
	if len(names)*size.X*size.Y != bundle.Values(sides) {
		return nil
	}
	for _, name := range names {
		data, _ := readWhole(folder, name, imageFileBytes(size.X*size.Y)) // a file that cannot be read has no header
		header, err := png.DecodeConfig(bytes.NewReader(data))
		if err != nil || checkSize(header.Width, header.Height, size) != nil {
			return nil
		}
		decoded, _ := png.Decode(bytes.NewReader(data))
		paletted, hasPalette := decoded.(*stdimage.Paletted)
		grey, isGrey := decoded.(*stdimage.Gray)
		switch {
		case hasPalette:
			for _, index := range paletted.Pix {
				indices = append(indices, float32(index))
			}
		case isGrey && data[bitDepthAt] == 1:
			for _, level := range grey.Pix {
				indices = append(indices, float32(level&1))
			}
		default:
			return nil
		}
	}
	return indices
}

// imageFileBytes bounds a file of so many values: the widest of those, and room for metadata.
func imageFileBytes(values int) int64 { return 8*int64(values) + 4<<20 }

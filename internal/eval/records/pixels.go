package records

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	stdimage "image"
	"image/color"
	"image/draw"
	stdjpeg "image/jpeg"
	"image/png"
	"io"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/jpeg"
)

var (
	errUnknownKind = errors.New("the file is not PNG, JPEG or .npy; convert it")
	errBadImage    = errors.New("the image is damaged")
	errDeep        = errors.New("the image has 16 bits for each value, and other hospitals' may have 8; convert it to 8, or if the challenge asks for such values, to .npy with tallyboard.patients in the Python package")
	errColour      = errors.New("the image is in colour, and the challenge's are grey; convert it")
	errClear       = errors.New("the image is partly transparent; give it a background")
)

// decode returns the values that Pillow gives for a PNG or JPEG file. Grey is repeated for colour.
// It reads the size first, so that a small file which claims a huge image is never decoded.
func decode(data []byte, schema Schema) (im image, err error) {
	shape := slices.Concat([]int{1, 1}, schema.Shape)
	channels, size := shape[len(shape)-3], stdimage.Pt(shape[len(shape)-1], shape[len(shape)-2])
	var planes [][]byte
	switch isJPEG := bytes.HasPrefix(data, []byte(jpeg.Signature)); {
	case !isJPEG && !bytes.HasPrefix(data, []byte("\x89PNG")):
		return im, errUnknownKind
	case channels != 1 && channels != 3:
		return im, fmt.Errorf("a record has the shape %v, which no PNG or JPEG file can hold; give it as .npy", schema.Shape)
	case isJPEG:
		im.file = new(sha256.Sum256(data))
		planes, err = jpegPlanes(data, size)
		if schema.FirstPixels || (schema.Version1 && (err != nil || !schema.IsStored())) {
			// Version 1 gave no values to a file that its decoder refuses, so such a file keeps today's.
			if first, refusal := standardPlanes(data, size, stdjpeg.DecodeConfig, stdjpeg.Decode); refusal == nil {
				planes, err = first, nil
			}
		}
	default:
		planes, err = standardPlanes(data, size, png.DecodeConfig, png.Decode)
	}
	if err != nil {
		return im, err
	}
	if channels == 1 && slices.ContainsFunc(planes, func(plane []byte) bool { return !bytes.Equal(plane, planes[0]) }) {
		return im, errColour
	}
	im.pixels = slices.Concat(slices.Repeat(planes, channels)[:channels]...)
	return im, nil
}

func checkSize(width, height int, want stdimage.Point) error {
	if width != want.X || height != want.Y {
		return fmt.Errorf("the image is %d wide and %d high, and must be %d by %d; scale it as the challenge's page says", width, height, want.X, want.Y)
	}
	return nil
}

func jpegPlanes(data []byte, size stdimage.Point) ([][]byte, error) {
	file, err := jpeg.Parse(data)
	if err != nil {
		return nil, err
	}
	if err := checkSize(file.Width, file.Height, size); err != nil {
		return nil, err
	}
	return file.Pixels()
}

// standardPlanes returns the red, green and blue values that one of the standard library's decoders gives.
func standardPlanes(data []byte, size stdimage.Point, config func(io.Reader) (stdimage.Config, error), pixels func(io.Reader) (stdimage.Image, error)) ([][]byte, error) {
	header, err := config(bytes.NewReader(data))
	if err != nil {
		return nil, errBadImage
	}
	if err := checkSize(header.Width, header.Height, size); err != nil {
		return nil, err
	}
	if header.ColorModel == color.Gray16Model || header.ColorModel == color.RGBA64Model || header.ColorModel == color.NRGBA64Model {
		return nil, errDeep
	}
	decoded, err := pixels(bytes.NewReader(data))
	if err != nil || decoded.Bounds() != (stdimage.Rectangle{Max: size}) {
		return nil, errBadImage
	}
	rgba, count := stdimage.NewRGBA(decoded.Bounds()), size.X*size.Y
	draw.Draw(rgba, rgba.Rect, decoded, stdimage.Point{}, draw.Src)
	planes := slices.Collect(slices.Chunk(make([]byte, 3*count), count))
	for i := range count {
		pixel := rgba.Pix[4*i : 4*i+4]
		if pixel[3] != math.MaxUint8 {
			return nil, errClear
		}
		for channel, plane := range planes {
			plane[i] = pixel[channel]
		}
	}
	return planes, nil
}

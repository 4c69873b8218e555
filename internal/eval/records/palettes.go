package records

import (
	"errors"
	stdimage "image"
	"image/color"
)

// A palette that was fitted to a picture numbers its colours in an order of its own, so its indices are no labels.
// One file seldom shows whether it was, so a column's files are judged together. The Python package has a twin of this rule.

// twoColours is in the names that the converter gives to masks of which it knows only what is background. It does not know the challenge's labels.
const twoColours = ".two-colours."

var errFittedPalette = errors.New("the masks' palettes may have been fitted to their colours, so their indices do not tell the labels; save each pixel's label as a grey level, or in an array")

// A palette is what some masks' files say of their indices.
type palette struct {
	colours   map[int]color.RGBA
	disagrees bool // an index has two colours
	isChosen  bool // a file has a colour that none of its pixels has, which fitting would not give it
}

func (p *palette) note(index int, c color.RGBA) {
	if p.colours == nil {
		p.colours = map[int]color.RGBA{}
	}
	if earlier, ok := p.colours[index]; ok && earlier != c {
		p.disagrees = true
	}
	p.colours[index] = c
}

func (p *palette) addPicture(picture *stdimage.Paletted) {
	var used [256]bool
	for _, index := range picture.Pix {
		used[index] = true
	}
	for index, c := range picture.Palette {
		isFiller := isLevel(c, 0) || isLevel(c, 0xffff) || isLevel(c, 0x101*uint32(index))
		if used[index] || !isFiller {
			p.note(index, color.RGBAModel.Convert(c).(color.RGBA))
			p.isChosen = p.isChosen || !used[index]
		}
	}
}

func (p *palette) add(other palette) {
	p.disagrees, p.isChosen = p.disagrees || other.disagrees, p.isChosen || other.isChosen
	for index, c := range other.colours {
		p.note(index, c)
	}
}

// givesLabels reports whether the indices are those of a target with so many labels. Black and one colour can stand for two in only one way.
func (p palette) givesLabels(labels int) bool {
	background, ok := p.colours[0]
	isOutline := ok && isLevel(background, 0) && len(p.colours) <= 2 && (labels == 2 || len(p.colours) == 1)
	return !p.disagrees && (p.colours == nil || p.isChosen || isOutline)
}

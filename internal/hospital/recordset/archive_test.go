package recordset

import (
	"archive/zip"
	"bytes"
	"image"
	"image/color"
	"image/png"
	"os"
	"path/filepath"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F316.
func TestAZippedSetWithTwoTablesIsReadOnlyAsItWasEnrolled(t *testing.T) {
	zipped := func(tables ...string) string {
		var file bytes.Buffer
		archive := zip.NewWriter(&file)
		for _, table := range tables {
			lt.Must(lt.Must(archive.Create("labels.csv")).Write([]byte(table)))
		}
		lt.Must(0, archive.Close())
		return ht.WriteFile(t, "records.zip", file.String())
	}
	const older, newer = "x,y,note\n1,well,\n2,ill,\n", "x,y,note\n1,ill,\n2,well,\n"
	spec, panel, loader := ht.Spec("notes"), form.TestPanel("notes"), testLoader(ht.Key)
	spec.Inputs = []*wire.Input{{Name: "note", Shape: []uint32{2}, Missing: true}}
	commitment := func(table string) []byte {
		return lt.Must(loader.Load(t.Context(), zipped(table), panel, spec)).Commitment
	}
	for _, other := range [][]byte{nil, commitment(newer)} {
		_, err := loader.LoadEnrolled(t.Context(), zipped(older, newer), panel, spec, other)
		ht.WantError(t, err, "the same name")
	}
	_, err := loader.LoadEnrolled(t.Context(), zipped(older, newer), panel, spec, commitment(older))
	ht.WantError(t, err, "")
}

// F467.
func TestMasksWithAPaletteAreReadOnlyAsTheyWereEnrolled(t *testing.T) {
	area := image.Rect(0, 0, 2, 1)
	folderOf := func(mask image.Image) string {
		folder := filepath.Dir(ht.WriteFile(t, "labels.csv", "x,scan,y\n1,scan.png,mask.png\n"))
		for name, picture := range map[string]image.Image{"scan.png": image.NewGray(area), "mask.png": mask} {
			var file bytes.Buffer
			lt.Must(0, png.Encode(&file, picture))
			lt.Must(0, os.WriteFile(filepath.Join(folder, name), file.Bytes(), 0o600))
		}
		return folder
	}
	spec, panel, loader := ht.Spec("masks"), form.TestPanel("masks"), testLoader(ht.Key)
	spec.Lanes, spec.Inputs = 0, []*wire.Input{{Name: "scan", Shape: []uint32{1, 2}}}
	spec.Targets = []*wire.Target{{Label: "y", Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: 1000, Parts: 1},
		Mask: &wire.Mask{Input: "scan", Axes: 2, Labels: []uint32{0, 1}, Regions: []*wire.Region{{Name: "1", Labels: []uint32{1}}}}}}
	enrolled := lt.Must(loader.Load(t.Context(), folderOf(&image.Gray{Pix: []byte{0, 1}, Stride: 2, Rect: area}), panel, spec)).Commitment
	for _, mask := range []*image.Paletted{
		{Pix: []byte{0, 1}, Stride: 2, Rect: area, Palette: color.Palette{color.Black, color.RGBA{R: 255, A: 255}}}, // by its indices
		{Pix: []byte{1, 0}, Stride: 2, Rect: area, Palette: color.Palette{color.Gray{Y: 1}, color.Black}},           // by its grey levels
	} {
		_, err := loader.Load(t.Context(), folderOf(mask), panel, spec)
		ht.WantError(t, err, "the mask has a palette")
		if set, err := loader.LoadEnrolled(t.Context(), folderOf(mask), panel, spec, enrolled); err != nil || !bytes.Equal(set.Commitment, enrolled) {
			t.Errorf("the enrolled set got %v", err)
		}
	}
}

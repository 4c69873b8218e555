package records

import (
	"archive/zip"
	"bytes"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/bundle/bundlefile"
	"github.com/tallyboard/tallyboard/internal/eval/segment"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func bundleSchema(t testing.TB) Schema {
	mask := &wire.Mask{Input: "views", Axes: 2, Labels: []uint32{0, 7}, Regions: []*wire.Region{{Name: "all", Labels: []uint32{7}}}, Hd95Cap: 100}
	spec := &wire.ChallengeSpec{Features: []string{"age"}, Inputs: []*wire.Input{
		{Name: "views", Shape: []uint32{2, 3, high, wide}, MinShape: []uint32{1, 3, high, wide}},
		{Name: "stay", Shape: []uint32{3, 2}, MinShape: []uint32{1, 2}, Missing: true},
		{Name: "note", Shape: []uint32{4}, MinShape: []uint32{2}, Integers: true},
	}}
	return Schema{Features: spec.Features, Inputs: bundle.InputsOf(spec), Scratch: t.TempDir(), Targets: []*wire.Target{
		{Label: "y", Classes: []string{"well", "ill"}},
		{Label: "lesion", Mask: mask, Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: 1000, Parts: 1}},
	}}
}

const bundleTable = "id,age,y,views,stay,note,lesion,lesion_spacing\np,61,ill,a.png|b.png,stay.npy,note.npy,mask.npy,0.5 3\nq,7.5,well,b.png,,note.npy,mask.npy,2 1\n"

func dotAt(voxel int, label byte) []byte {
	mask := make([]byte, high*wide)
	mask[voxel] = label
	return mask
}

func bundleFiles(changed map[string][]byte) map[string][]byte {
	files := map[string][]byte{
		"a.png": pngOf(0), "b.png": pngOf(1), "stay.npy": npyOf("<f4", "3, 2", []float32{1, 2, float32(math.NaN()), 4, 5, 6.5}),
		"note.npy": npyOf("<i8", "2,", []int64{101, 70000}), "mask.npy": npyOf("|u1", "4, 6", dotAt(0, 7)),
	}
	maps.Copy(files, changed)
	return files
}

func zipOf(prefix string, files map[string][]byte) []byte {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for name, content := range files {
		w, _ := archive.Create(prefix + name)
		w.Write(content)
	}
	archive.Close()
	return file.Bytes()
}

func TestAModelGetsEachPatientsOwnSidesAndAJudgeTheMasks(t *testing.T) {
	schema := bundleSchema(t)
	set := mustLoad(t, folderOf(t, bundleTable, bundleFiles(nil)), schema)
	var first, second bundlefile.Patient
	if r := (bundlefile.Reader{File: set.Stored.File, Inputs: schema.Inputs}); r.Read(0, &first) != nil || r.Read(1, &second) != nil {
		t.Fatal("a patient cannot be read")
	}
	views, stay, gap := first.Tensors[0], first.Tensors[1].Floats, second.Tensors[1]
	if !slices.Equal(views.Shape, []int{2, 3, high, wide}) || !slices.Equal(views.Floats, floatsOf(slices.Concat(pixelsOf(0), pixelsOf(1)))) || second.Tensors[0].Shape[0] != 1 {
		t.Errorf("the views are %v", views)
	}
	if stay[2] == stay[2] || stay[5] != 6.5 || !slices.Equal(gap.Shape, []int{1, 2}) || gap.Floats[1] == gap.Floats[1] {
		t.Errorf("the stays are %v and %v", stay, gap)
	}
	if !slices.Equal(first.Tensors[2].Ints, []int64{101, 70000}) || second.Tensors[3].Floats[0] != 7.5 || !slices.Equal(set.Kinds(), []int{1, 0, 0, 0}) {
		t.Errorf("the note, the age or the kinds are wrong: %v, %v", first.Tensors[2:], set.Kinds())
	}

	target, judge := bundle.MasksIn(schema.Targets, schema.Inputs)[0], segment.NewJudge(schema.Targets, schema.Inputs, set.Stored.Masks, 2)
	drawn := make([]byte, target.Bytes())
	segment.Pack(target, target.Most, []int64{1, high, wide}, dotAt(wide, 7), drawn) // one row further down
	if judge.Score(0, [][]byte{drawn}) != nil || judge.Score(1, [][]byte{drawn}) != nil || !slices.Equal(judge.Integers(), []uint32{0, 5, 0, 20}) {
		t.Errorf("the scores are %v", judge.Integers())
	}
}

func TestEveryFormOfTheSameBundlesGivesOneSet(t *testing.T) {
	schema, files := bundleSchema(t), bundleFiles(nil)
	folder := folderOf(t, bundleTable, files)
	want := mustLoad(t, folder, schema)
	byColumns := bytes.Replace(npyOf("<f8", "3, 2", []float64{1, math.NaN(), 5, 2, 4, 6.5}), []byte("False,"), []byte("True,"), 1)
	byColumns[8]--
	for name, path := range map[string]string{
		"zipped":               tempFile(t, "set.zip", zipOf("", files)),
		"zipped with its name": tempFile(t, "set.ZIP", zipOf("set/", files)),
		"arrays": folderOf(t, strings.Replace(bundleTable, "a.png|b.png", "ab.npy", 1), bundleFiles(map[string][]byte{
			"ab.npy": npyOf("<f4", "2, 3, 4, 6", floatsOf(slices.Concat(pixelsOf(0), pixelsOf(1)))), "stay.npy": byColumns, "mask.npy": npyOf("<f4", "4, 6", floatsOf(dotAt(0, 7))),
		})),
		"from a spreadsheet": folderOf(t, "\ufeff"+strings.NewReplacer(",,", ";NA;", ",", ";", "7.5", "7,5", "\n", "\r\n", "a.png|", `.\a.png | `, "views", "Views").Replace(bundleTable), bundleFiles(nil)),
	} {
		if got := mustLoad(t, path, schema); got.Commitment([32]byte{}) != want.Commitment([32]byte{}) {
			t.Errorf("%s: the commitment differs", name)
		}
	}
	if paths := Files(folder); !slices.Contains(paths, filepath.Join(folder, "b.png")) || !slices.Contains(paths, filepath.Join(folder, "mask.npy")) {
		t.Errorf("only %v are watched", paths)
	}
}

func TestMasksAreCommittedToAndKeptFromTheFileThatAModelReads(t *testing.T) {
	schema := bundleSchema(t)
	inputsOf := func(s *Set) []byte {
		all, _ := io.ReadAll(io.NewSectionReader(s.Stored.File, 0, math.MaxInt64))
		return all
	}
	want := mustLoad(t, folderOf(t, bundleTable, bundleFiles(nil)), schema)
	for name, path := range map[string]string{
		"a voxel":   folderOf(t, bundleTable, bundleFiles(map[string][]byte{"mask.npy": npyOf("|u1", "4, 6", dotAt(1, 7))})),
		"a spacing": folderOf(t, strings.Replace(bundleTable, "0.5 3", "0.6 3", 1), bundleFiles(nil)),
		"a label":   folderOf(t, strings.Replace(bundleTable, "ill", "well", 1), bundleFiles(nil)),
	} {
		if got := mustLoad(t, path, schema); got.Commitment([32]byte{}) == want.Commitment([32]byte{}) || !bytes.Equal(inputsOf(got), inputsOf(want)) {
			t.Errorf("%s changes the inputs, or does not change the commitment", name)
		}
	}
}

func TestABadBundleIsNamedByItsRowAndColumn(t *testing.T) {
	nan, inf := float32(math.NaN()), float32(math.Inf(1))
	for _, c := range []struct {
		old, cell string
		file      []byte // x.npy
		want      string
	}{
		{"a.png|b.png", "a.png|b.png|a.png", nil, `row 1, column "views": the shape must be [1 to 2, 3, 4, 6]`},
		{"a.png|b.png", "x.npy", npyOf("|u1", "4, 6, 3", pixelsOf(0)), "the shape must be"},
		{"a.png|b.png", "x.npy", npyOf("<f4", "3, 4, 6", slices.Repeat([]float32{nan}, 72)), "may have no gaps"},
		{"a.png|b.png", "", nil, "the cell is empty"},
		{"a.png|b.png", "a.png|", nil, "not .npy, PNG or JPEG"},
		{"a.png|b.png", "../a.png", nil, "without .. or a leading /"},
		{"a.png|b.png", "scan.nii.gz", nil, "tallyboard.patients"},
		{"stay.npy", "absent.npy", nil, "no such file"},
		{"stay.npy", "x.npy", npyOf("<f4", "0, 2", []float32{}), "the shape must be [1 to 3, 2]"},
		{"stay.npy", "x.npy", npyOf("<f4", "999999999, 2", []float32{}), "the shape must be"},
		{"stay.npy", "x.npy", npyOf("<f4", "2, 2", []float32{1, 2, 3}), "damaged"},
		{"stay.npy", "x.npy", npyOf("<f4", "1, 2", []float32{1, inf}), "not a finite number"},
		{"note.npy", "x.npy", npyOf("<f4", "2,", []float32{1, 1.5}), "not a whole number"},
		{"note.npy", "x.npy", npyOf("<i8", "2,", []int64{1, 1<<24 + 1}), "not a whole number"},
		{"note.npy", "x.npy", npyOf("<i8", "1,", []int64{1}), "the shape must be [2 to 4]"},
		{"mask.npy", "x.npy", npyOf("|u1", "4, 6", dotAt(3, 1)), `column "lesion": a voxel has none of the labels [0 7]`},
		{"mask.npy", "x.npy", npyOf("|u1", "6, 4", dotAt(3, 7)), `column "lesion": the shape must be [4, 6]`},
		{"0.5 3", "0.5", nil, "each of the mask's 2 sides"},
		{"0.5 3", "0 3", nil, "above 0"},
		{"lesion_spacing", "spacing", nil, `no column named "lesion_spacing"`},
	} {
		folder := folderOf(t, strings.Replace(bundleTable, c.old, c.cell, 1), bundleFiles(map[string][]byte{"x.npy": c.file}))
		if _, err := Load(folder, bundleSchema(t)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q for %q: got %v, want %q", c.cell, c.old, err, c.want)
		}
	}
}

func TestASmallArchiveCannotStandForEndlessPatients(t *testing.T) {
	const side = 1 << 22
	schema := Schema{Inputs: []bundle.Input{{Name: "x", Least: []int{side}, Most: []int{side}}}, Targets: []*wire.Target{{Label: "y", Classes: []string{"a", "b"}}}}
	files := map[string][]byte{labelsFile: []byte("x,y\n" + strings.Repeat("x.npy,a\n", 100_000)), "x.npy": npyOf("|u1", "4194304,", make([]byte, side-1))}
	if _, err := Load(tempFile(t, "sample.zip", zipOf("", files)), schema); err == nil || !strings.Contains(err.Error(), errTooLarge.Error()) {
		t.Errorf("got %v", err)
	}
}

func FuzzBundles(f *testing.F) {
	f.Add(bundleTable, bundleFiles(nil)["stay.npy"], bundleFiles(nil)["mask.npy"])
	schema := bundleSchema(f)
	f.Fuzz(func(t *testing.T, table string, stay, mask []byte) {
		set, err := Load(folderOf(t, table, bundleFiles(map[string][]byte{"stay.npy": stay, "mask.npy": mask})), schema)
		if err != nil {
			return
		}
		defer func(files ...*os.File) { files[0].Close(); files[1].Close() }(set.Stored.File, set.Stored.Masks)
		judge := segment.NewJudge(schema.Targets, schema.Inputs, set.Stored.Masks, set.Len())
		for i := range set.Len() {
			if (bundlefile.Reader{File: set.Stored.File, Inputs: schema.Inputs}).Read(i, new(bundlefile.Patient)) != nil || judge.Score(i, nil) != nil || len(set.Labels) != 2*set.Len() {
				t.Fatalf("patient %d was loaded, and cannot be read", i)
			}
		}
	})
}

package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const side = 224

// inFolders turns a task into a challenge with records of this shape, which write saves in each hospital's folder.
func (k *task) inFolders(shape []uint32, write func(h int, folder string) (fileColumn bool, _ error)) local.Challenge {
	k.file.Features, k.file.Shape = nil, shape
	return local.Challenge{File: k.file, Records: func(h int, home string) (string, error) {
		folder := filepath.Join(home, k.file.Name)
		if err := os.Mkdir(folder, 0o700); err != nil {
			return "", err
		}
		fileColumn, err := write(h, folder)
		if err != nil {
			return "", err
		}
		table := []byte("id,outcome,other\n")
		if fileColumn {
			table = []byte("id,outcome,file\n")
		}
		for i, label := range k.sets[h].Labels {
			table = fmt.Appendf(table, "%s,%s,%d.png\n", k.sets[h].IDs[i], k.file.Classes[label], i)
		}
		return k.file.Name, os.WriteFile(filepath.Join(folder, "labels.csv"), table, 0o600)
	}}
}

// pictureOf hides a task's record in the last blue values of a picture, each plus 8.
func pictureOf(record []float32, noise *rand.Rand) []byte {
	picture := image.NewRGBA(image.Rect(0, 0, side, side))
	for i := range picture.Pix {
		picture.Pix[i] = byte(i / 4 % side)
		if noise != nil {
			picture.Pix[i] += byte(noise.IntN(32))
		}
		if i%4 == 3 {
			picture.Pix[i] = 255
		}
	}
	for i, value := range record {
		picture.Pix[len(picture.Pix)-4*(len(record)-i)+2] = byte(value + 8)
	}
	var file bytes.Buffer
	_ = (&png.Encoder{CompressionLevel: png.BestSpeed}).Encode(&file, picture) // a buffer takes all
	return file.Bytes()
}

// onLastValues returns a linear model of the task's, which takes its features from the end of a larger record, less an offset.
func (k *task) onLastValues(number int, offset float32) *model {
	m, shape, width := k.linear(number), []int{}, 1
	for _, size := range k.file.Shape {
		shape, width = append(shape, int(size)), width*int(size)
	}
	weights, bias := make([]float32, width), float32(0.5)
	for i := width - features; i < width; i++ {
		weights[i], number = float32((number+6)%9-4)/256, number/9
		bias -= offset * weights[i]
	}
	b := onnx.NewBuilder()
	product := b.Op("MatMul", []string{b.Op("Flatten", []string{b.Input("x", onnx.DataType_FLOAT, shape...)}), b.Constant(onnx.NewTensor(weights, width, 1))})
	b.Output(b.Op("Add", []string{product, b.Constant(onnx.NewTensor([]float32{bias}))}), onnx.DataType_FLOAT, 1)
	return &model{k, b.Model().Bytes(), m.predict}
}

// The pictures are PNG files, and the signals one array of 16-bit numbers. Each hides a small task, whose counts are known.
func TestLargeImagesAndSignalsAreScoredFromDisk(t *testing.T) {
	pictures, signals := newTask("pictures", 5), newTask("signals", 5)
	c := start(t, setup{hospitals: 5, challenges: []local.Challenge{
		pictures.inFolders([]uint32{3, side, side}, func(h int, folder string) (_ bool, err error) {
			for i := 0; i < pictures.sets[h].Len() && err == nil; i++ {
				err = os.WriteFile(filepath.Join(folder, fmt.Sprint(i, ".png")), pictureOf(pictures.sets[h].Row(i), nil), 0o600)
			}
			return true, err
		}),
		signals.inFolders([]uint32{12, 5000}, func(h int, folder string) (bool, error) {
			set := signals.sets[h]
			header := fmt.Sprintf("{'descr': '<i2', 'fortran_order': False, 'shape': (%d, 12, 5000), }\n", set.Len())
			file := append(binary.LittleEndian.AppendUint16([]byte("\x93NUMPY\x01\x00"), uint16(len(header))), header...)
			for i := range set.Len() {
				file = append(file, make([]byte, 2*(12*5000-features))...)
				for _, value := range set.Row(i) {
					file = binary.LittleEndian.AppendUint16(file, uint16(int16(value)))
				}
			}
			return false, os.WriteFile(filepath.Join(folder, "images.npy"), file, 0o600)
		}),
	}})
	c.scoreOver(5, c.submitAll(pictures.onLastValues(1, 8), signals.onLastValues(1, 0))...)

	// A hospital that finds one picture changed stops reporting, and one that is put back starts again.
	path := filepath.Join(c.Hospitals[0].Folder, "pictures", "7.png")
	ok(t, os.WriteFile(path, pictureOf(pictures.sets[0].Row(8), nil), 0o600))
	c.Hospitals[0].Stop()
	c.restart(c.Hospitals[0])
	c.awaitLog(c.Hospitals[0], "is not the set that was enrolled")
	ok(t, os.WriteFile(path, []byte("\x89PNG, but no more"), 0o600))
	c.awaitLog(c.Hospitals[0], "row 8")
	ok(t, os.WriteFile(path, pictureOf(pictures.sets[0].Row(7), nil), 0o600))
	c.wipe(c.Hospitals[1])
	c.scoreOver(5, c.submit(pictures.onLastValues(2, 8)))
	c.expect("[3 224 224]", "challenge", "show", "pictures")
}

func TestALargeModelReachesEveryMemberAndOnlyItsTeamCanSubmitIt(t *testing.T) {
	k := newTask("sepsis", 5)
	k.file.MaxModelBytes, k.file.Inference = 40<<20, challenge.InferenceProvable
	c := start(t, setup{tasks: []*task{k}})
	c.Members[3].Kill()
	large, proved := padded(unprovable(t, k.linear(1)), 34<<20), padded(k.linear(2), 9<<20)
	saved := c.submitAll(large, proved)
	c.scoreOver(5, saved...)
	c.wipe(c.Members[3])
	copied := make(link.Buffer, len(large.file))
	pull := link.Pull{Procedure: "/tallyboard.v1.PeerService/CopyModel", Request: &wire.ModelRequest{Hash: wire.Hash(large.file)}, Size: len(copied), Hash: wire.Hash(large.file)}
	wiped := c.doors(c.keyOf(c.Members[0]))[3].link
	pull.Line, pull.Members = link.NewLine(), func() []*link.Link { return []*link.Link{wiped} }
	c.await(func() error { return pull.Into(c.ctx, copied) })

	// Its hash is on the ledger, and every member holds it.
	rival := c.request(c.Teams[1].Key, large)
	submission, _ := wire.Decode[wire.Submission](rival.Submission.Payload)
	submission.ModelBytes = uint32(len(large.file))
	signed, d := c.Teams[1].Key.Sign(c.Trust.ID, submission), c.doors(c.Teams[1].Key)[0]
	if _, err := d.Submit(c.ctx, &wire.SubmitRequest{Submission: signed}); connect.CodeOf(err) != link.CodeUploadFirst {
		t.Errorf("a rival that only named the model got %v", err)
	}
	for name, file := range map[string][]byte{"short": large.file[:1<<20], "long": append(slices.Clip(large.file), 0), "other": make([]byte, len(large.file))} {
		if err := upload(c.ctx, d, signed, file, true); link.Refusal(err).GetReason() != wire.Reason_REASON_MALFORMED {
			t.Errorf("the %s file gave %v", name, err)
		}
	}
	for words, file := range map[string][]byte{"too large": make([]byte, 41<<20), "not an ONNX model": make([]byte, 9<<20)} {
		if _, err := c.Client.Submit(c.ctx, c.Teams[1].Key, "sepsis", file, ""); wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL || !strings.Contains(err.Error(), words) {
			t.Errorf("a file that is %s gave %v", words, err)
		}
	}
	c.audit()
}

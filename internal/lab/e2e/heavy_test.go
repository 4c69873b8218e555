package e2e

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This checks memory and waits with the largest inputs. It is off because it needs an idle machine: run make test-large after a change to how they
// are handled. The gain was not measured. See journal/2027-01-04-large-inputs.md.
var heavyImages = flag.Int("heavy-images", 0, "run the tests of large inputs and models, with so many images at one hospital")

func skipUnlessHeavy(t *testing.T) {
	if *heavyImages == 0 {
		t.Skip("make test-large runs this")
	}
}

// upload sends a large model to one member. Unless it finishes, it leaves the stream open until ctx ends or the member answers.
func upload(ctx context.Context, d door, signed *wire.Signed, file []byte, finish bool) error {
	stream, err := d.Upload(ctx)
	if err != nil {
		return err
	}
	err = stream.Send(&wire.SubmitRequest{Submission: signed})
	for part := range slices.Chunk(file, link.UploadPartBytes) {
		if err == nil {
			err = stream.Send(&wire.SubmitRequest{Model: part})
		}
	}
	if err == nil && !finish {
		<-ctx.Done()
	}
	_, err = stream.CloseAndReceive()
	return err
}

// resNet18 has the layers of torchvision's once its normalisation is folded in, and random weights.
func resNet18(seed uint64) []byte {
	random, b := rand.New(rand.NewPCG(seed, 0)), onnx.NewBuilder()
	weights := func(fanIn int, dims ...int) string {
		values := make([]float32, dims[0]*fanIn)
		for i := range values {
			values[i] = float32(random.NormFloat64()) / float32(fanIn)
		}
		return b.Constant(onnx.NewTensor(values, dims...))
	}
	conv := func(x string, in, out, kernel int, stride int64) string {
		pad := int64(kernel / 2)
		return b.Op("Conv", []string{x, weights(in*kernel*kernel, out, in, kernel, kernel), weights(1, out)}, onnx.Ints("strides", stride, stride), onnx.Ints("pads", pad, pad, pad, pad))
	}
	relu := func(x string) string { return b.Op("Relu", []string{x}) }
	x := relu(conv(b.Input("x", onnx.DataType_FLOAT, 3, side, side), 3, 64, 7, 2))
	x = b.Op("MaxPool", []string{x}, onnx.Ints("kernel_shape", 3, 3), onnx.Ints("strides", 2, 2), onnx.Ints("pads", 1, 1, 1, 1))
	in := 64
	for _, out := range []int{64, 64, 128, 128, 256, 256, 512, 512} {
		shortcut, stride := x, int64(out/in)
		if out != in {
			shortcut = conv(x, in, out, 1, stride)
		}
		x, in = relu(b.Op("Add", []string{conv(relu(conv(x, in, out, 3, stride)), out, out, 3, 1), shortcut})), out
	}
	pooled := b.Op("Flatten", []string{b.Op("GlobalAveragePool", []string{x})})
	b.Output(b.Op("Gemm", []string{pooled, weights(in, 2, in)}, onnx.Int("transB", 1)), onnx.DataType_FLOAT, 2)
	return b.Model().Bytes()
}

// watchMemory returns a function that gives the most that a node and all its descendants have had resident at once, in MiB.
func (c *cluster) watchMemory(n *local.Node) func() int {
	var peak atomic.Int64
	ctx, cancel := context.WithCancel(c.ctx)
	c.t.Cleanup(cancel)
	go func() {
		for wait.For(ctx, 50*time.Millisecond) {
			peak.Store(max(peak.Load(), residentUnder(n.PID())))
		}
	}()
	return func() int { return max(int(peak.Load()>>20), c.peakOf(n)) }
}

func residentUnder(pid int) (bytes int64) {
	if process, err := procfs.NewProc(pid); err == nil {
		stat, _ := process.Stat() // it may have ended
		bytes = int64(stat.ResidentMemory())
	}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		for _, child := range regexp.MustCompile(`\d+`).FindAll(text, -1) {
			pid, _ := strconv.Atoi(string(child))
			bytes += residentUnder(pid)
		}
	}
	return bytes
}

// peakOf returns the most that a node's own process has had resident, in MiB.
func (c *cluster) peakOf(n *local.Node) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	ok(c.t, err)
	kB, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	return kB >> 10
}

// beside scores light models one after another, first alone and then for as long as heavy runs. It fails if one takes a second
// longer than the slowest did alone, or if a member passes its limit. Each team has 20 scores a day, so new ones are invited.
func (c *cluster) beside(light *task, heavy func() error) {
	scored := 0
	score := func() time.Duration {
		if scored%ledger.DailyQuota == 0 {
			c.Teams[0] = local.Team{Name: fmt.Sprint("light-", scored), Key: identity.NewKey()}
			ok(c.t, c.Client.Invite(c.ctx, light.file.Name, c.Teams[0].Key.TeamCard(c.Teams[0].Name)))
		}
		scored++
		began := time.Now()
		c.scoreOver(5, c.submit(light.linear(scored)))
		return time.Since(began).Round(time.Millisecond)
	}
	var alone, during []time.Duration
	for range 12 {
		alone = append(alone, score())
	}
	alone = alone[2:] // the first start the hospitals' children
	done, began := make(chan error, 1), time.Now()
	go func() { done <- heavy() }()
	for len(done) == 0 {
		during = append(during, score())
		time.Sleep(rand.N(time.Second))
	}
	ok(c.t, <-done)
	slices.Sort(alone)
	slices.Sort(during)
	c.t.Logf("the heavy work took %v; a light score's median and worst were %v and %v alone, and %v and %v for %d beside it",
		time.Since(began).Round(time.Second), alone[len(alone)/2], slices.Max(alone), during[len(during)/2], slices.Max(during), len(during))
	if slices.Max(during) > slices.Max(alone)+time.Second {
		c.t.Errorf("a light score was slowed by over a second: %v", during[max(len(during)-5, 0):])
	}
	for _, n := range c.Members {
		c.t.Logf("%s peaked at %d MiB", n.Name, c.peakOf(n))
		if c.peakOf(n) >= memberLimit>>20 {
			c.t.Errorf("%s passed its limit", n.Name)
		}
	}
}

// scoreAll submits files to a challenge all at once, and returns each one's confusion matrix.
func (c *cluster) scoreAll(name string, files ...[]byte) ([][][]uint64, error) {
	var group errgroup.Group
	matrices := make([][][]uint64, len(files))
	for i, file := range files {
		group.Go(func() error {
			status, err := c.Client.Submit(c.ctx, c.Teams[1+i%2].Key, name, file, "")
			if err != nil {
				return err
			}
			receipt, err := c.Client.Wait(c.ctx, status.ID, nil)
			if err == nil && len(receipt.Score.Hospitals) != 5 {
				err = fmt.Errorf("the score covers %v", receipt.Score.Hospitals)
			}
			if err == nil {
				matrices[i] = receipt.Score.Matrix
			}
			return err
		})
	}
	return matrices, group.Wait()
}

func TestHeavyImagesStayWithinAGibibyteAndLeaveRoomForALightChallenge(t *testing.T) {
	skipUnlessHeavy(t)
	pictures, light := newTask("pictures", 5), newTask("sepsis", 5)
	for h, many := range pictures.sets {
		images, first := *heavyImages, many.Len()
		if h > 0 {
			images /= 8 // there is no score unless any three of the others have a third as many as the first
		}
		for i := first; i < images; i++ {
			many.Features, many.Labels, many.IDs = append(many.Features, many.Row(i%first)...), append(many.Labels, i%2), append(many.IDs, fmt.Sprint("more-", h, "-", i))
		}
	}
	plan := pictures.inFolders([]uint32{3, side, side}, func(h int, folder string) (bool, error) {
		var writers errgroup.Group
		writers.SetLimit(4)
		for i := range pictures.sets[h].Len() {
			writers.Go(func() error {
				return os.WriteFile(filepath.Join(folder, fmt.Sprint(i, ".png")), pictureOf(pictures.sets[h].Row(i), rand.New(rand.NewPCG(uint64(h), uint64(i)))), 0o600)
			})
		}
		return true, writers.Wait()
	})
	c := start(t, setup{tasks: []*task{light}, challenges: []local.Challenge{plan}, patience: time.Hour})
	peak := c.watchMemory(c.Hospitals[0])
	c.beside(light, func() error {
		_, err := c.scoreAll("pictures", resNet18(1))
		return err
	})
	t.Logf("the hospital with %d images peaked at %d MiB, with its sandboxes", pictures.sets[0].Len(), peak())
	if peak() >= 1024 {
		t.Error("that is over 1 GiB")
	}
	c.scoreOver(5, c.submitAs(1, pictures.onLastValues(1, 8)))
}

// wideForest has 600 trees on 27 classes, with as many leaves as scikit-learn's exporter fits into 128 MiB. Its first tree decides, by the first feature's sign.
func wideForest(seed uint64) []byte {
	const classes, leaves = 27, 640
	random, b, trees := rand.New(rand.NewPCG(seed, 0)), onnx.NewBuilder(), make([]onnx.Tree, 600)
	for t := range trees {
		trees[t] = make(onnx.Tree, 2*leaves-1)
		for i := range trees[t] {
			trees[t][i] = onnx.TreeNode{Feature: random.IntN(features), Threshold: float32(random.IntN(16)) - 7.5, Left: 2*i + 1, Right: 2*i + 2}
			if i >= leaves-1 {
				trees[t][i] = onnx.TreeNode{Weights: make([]float32, classes)}
				trees[t][i].Weights[random.IntN(classes)] = 1.0 / 2048
			}
		}
	}
	trees[0] = onnx.Tree{{Threshold: 0.5, Left: 1, Right: 2}, {Weights: make([]float32, classes)}, {Weights: make([]float32, classes)}}
	trees[0][1].Weights[3], trees[0][2].Weights[26] = 0.5, 0.5
	label, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, features), trees, classes, "NONE")
	b.Output(label, onnx.DataType_INT64)
	b.Output(scores, onnx.DataType_FLOAT, classes)
	return b.Model().Bytes()
}

// wideTask has 27 classes, and allows the largest models.
func wideTask() *task {
	sets, classes := newTask("wide", 5).sets, local.Names("class", 27)
	for _, set := range sets {
		set.Schema = records.Schema{Features: set.Schema.Features, Targets: target.Classification("outcome", classes...)}
		for i := range set.Labels {
			set.Labels[i] = i % len(classes)
		}
	}
	k := taskOf("wide", sets)
	k.file.MaxModelBytes, k.file.Inference = form.UsualModelBytes, "provable"
	return k
}

func TestHeavyForestsAreScoredBesideALightChallenge(t *testing.T) {
	skipUnlessHeavy(t)
	wide, light := wideTask(), newTask("sepsis", 5)
	files := [][]byte{wideForest(1), wideForest(2), wideForest(3)}
	c := start(t, setup{tasks: []*task{light, wide}, patience: time.Hour})
	peak := c.watchMemory(c.Hospitals[0])
	want := (&model{task: wide, predict: func(h, i int) (int, float64) {
		if wide.sets[h].Row(i)[0] > 0 {
			return 26, 0
		}
		return 3, 0
	}}).matrix(0, 1, 2, 3, 4)
	c.beside(light, func() error {
		matrices, err := c.scoreAll("wide", files...)
		for _, got := range matrices {
			if err == nil && !slices.EqualFunc(got, want, slices.Equal) {
				err = fmt.Errorf("the matrix is %v, want %v", got, want)
			}
		}
		return err
	})
	t.Logf("each forest has %d MiB, and a hospital peaked at %d MiB", len(files[0])>>20, peak())
}

// Made-up teams leave large uploads unfinished, a hospital never reads a large model, and whole files are made to swell when parsed.
func TestHeavyAttacksLeaveAMemberWithinItsMemory(t *testing.T) {
	skipUnlessHeavy(t)
	wide, light := wideTask(), newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{light, wide}, patience: time.Hour})
	saved, err := c.Client.Submit(c.ctx, c.Teams[1].Key, "wide", wideForest(1), "")
	ok(t, err)
	_, err = c.Client.Wait(c.ctx, saved.ID, nil)
	ok(t, err)
	sign := func(number int, file []byte) (door, *wire.Signed) {
		key := identity.NewKey()
		ok(t, c.Client.Invite(c.ctx, "wide", key.TeamCard(fmt.Sprint("made-up-", number))))
		return c.doors(key)[0], key.Sign(c.Trust.ID, &wire.Submission{Challenge: "wide", Model: wire.Hash(file), ModelBytes: uint32(len(file)), Bins: new(wire.Bins), Day: ledger.Day(time.Now().UnixMilli())})
	}
	var calls []func(context.Context) error
	for i, file := range swellingFiles() {
		d, signed := sign(i, file)
		calls = append(calls, func(ctx context.Context) error { return upload(ctx, d, signed, file, true) })
	}
	blank := make([]byte, 24<<20)
	for i := range 120 {
		d, signed := sign(1000+i, blank)
		calls = append(calls, func(ctx context.Context) error { return upload(ctx, d, signed, blank[1:], false) })
	}
	c.underAttack(light, c.Teams[0].Key, func(a *attack) {
		for _, call := range calls {
			a.start(call)
		}
		a.neverRead(a.dial(c.keyOf(c.Hospitals[0]), c.Trust.Genesis.Members[0], nil), 300, "/tallyboard.v1.HospitalService/GetModel", &wire.Number{Tally: saved.Tally})
		time.Sleep(30 * time.Second) // so that each file has had its turn
	})
}

// swellingFiles are as costly to parse and to admit as their lists can make them. Each is just within, or far beyond, what admission parses.
func swellingFiles() (files [][]byte) {
	with := func(add func(b *onnx.Builder, x string)) {
		b := onnx.NewBuilder()
		add(b, b.Input("x", onnx.DataType_FLOAT, features))
		files = append(files, b.Model().Bytes())
	}
	for _, count := range []int{47 << 20, 63 << 20} {
		with(func(b *onnx.Builder, x string) {
			b.Op("Transpose", []string{x}, onnx.Ints("perm", make([]int64, count)...))
		})
	}
	with(func(b *onnx.Builder, x string) {
		b.Op("Relu", []string{x}, onnx.Strings("a", make([]string, 5<<20)...))
	})
	with(func(b *onnx.Builder, _ string) {
		b.Model().Graph.Initializer = append(slices.Repeat([]*onnx.Tensor{{Name: "a long enough name"}}, 1<<20), &onnx.Tensor{RawData: make([]byte, 9<<20)})
	})
	with(func(b *onnx.Builder, _ string) {
		b.Constant(&onnx.Tensor{DataType: onnx.DataType_INT64, Dims: []int64{47 << 20}, Int64Data: make([]int64, 47<<20)})
	})
	with(func(b *onnx.Builder, x string) {
		label, _ := b.Forest(x, slices.Repeat([]onnx.Tree{{{Weights: make([]float32, 27)}}}, 400_000), 27, "NONE")
		b.Output(label, onnx.DataType_INT64)
	})
	with(func(b *onnx.Builder, x string) {
		b.Forest(x, []onnx.Tree{{{Weights: make([]float32, 13_500_000)}}}, 27, "NONE")
	})
	with(func(b *onnx.Builder, x string) { b.Forest(x, []onnx.Tree{{{Weights: []float32{1}}}}, 20<<20, "NONE") })
	return files
}

// One of four members is down, and another receives 256 KiB a second. It needs longer for the model than the ledger keeps an offer.
func TestHeavyFilesAreSavedOverASlowLink(t *testing.T) {
	skipUnlessHeavy(t)
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}, configure: func(c *local.Consortium, index int, cfg *member.Config) (err error) {
		cfg.Routes.API = map[string]string{}
		for _, card := range c.Trust.Genesis.Members {
			if index == 2 && err == nil {
				cfg.Routes.API[card.Name], err = throttled(t, card.ApiAddress, 256<<10)
			}
		}
		return err
	}})
	c.Members[3].Kill()
	large, began := padded(k.linear(1), 12<<20), time.Now()
	request := c.request(c.Teams[0].Key, large)
	submission, _ := wire.Decode[wire.Submission](request.Submission.Payload)
	submission.ModelBytes = uint32(len(large.file))
	signed, d := c.Teams[0].Key.Sign(c.Trust.ID, submission), c.doors(c.Teams[0].Key)[0]
	ok(t, upload(c.ctx, d, signed, large.file, true))
	c.await(func() error {
		_, err := d.Submit(c.ctx, &wire.SubmitRequest{Submission: signed})
		return err
	})
	t.Logf("it was saved after %v", time.Since(began).Round(time.Second))
	c.scoreOver(5, c.submit(large))
}

// throttled returns an address that leads to another, and brings back so many bytes a second on each connection.
func throttled(t *testing.T, address string, rate int64) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	t.Cleanup(func() { listener.Close() })
	carry := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(far, near)
		for err == nil {
			_, err = io.CopyN(near, far, rate/20)
			time.Sleep(time.Second / 20)
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near)
		}
	}()
	return listener.Addr().String(), nil
}

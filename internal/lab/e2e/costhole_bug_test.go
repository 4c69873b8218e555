package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// collidingCategories lists multiples of the number of buckets that the runtime's hash table ends up with.
// They are scattered, so that a walk along their one bucket misses the cache.
func collidingCategories(count int, buckets int64) *onnx.Attribute {
	categories := make([]int64, count)
	for i, multiple := range rand.New(rand.NewPCG(1, 0)).Perm(8 * count)[:count] {
		categories[i] = int64(multiple+1) * buckets
	}
	return onnx.Ints("cats_int64s", categories...)
}

// slowWherePositive calls a record ill if its feature d is positive, and then also looks up a number in the one full bucket.
func slowWherePositive(count int, buckets int64) []byte {
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, features)
	list := func(values ...int64) string { return b.Constant(onnx.NewTensor(values, len(values))) }
	positive := b.Op("Greater", []string{b.Op("Gather", []string{x, list(3)}, onnx.Int("axis", 1)), b.Constant(onnx.NewTensor([]float32{0}))})
	label := b.Op("Cast", []string{positive}, onnx.Int("to", int64(onnx.DataType_INT64)))
	b.Op(onnx.DomainML+".OneHotEncoder", []string{b.Op("Sub", []string{list(1), label})}, collidingCategories(count, buckets))
	asFloat := b.Op("Cast", []string{label}, onnx.Int("to", int64(onnx.DataType_FLOAT)))
	unprovable := b.Op("Sqrt", []string{asFloat})
	b.Output(b.Op("Cast", []string{unprovable}, onnx.Int("to", int64(onnx.DataType_INT64))), onnx.DataType_INT64, 1)
	return b.Model().Bytes()
}

func onDefaultTerms(k *task) *task {
	k.file.Inference, k.file.DefaultScale = challenge.InferenceProvable, &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)}
	return k.withNoise(300, 600)
}

// mostCategories is what admission allows, and theirBuckets the size of the runtime's table for so many.
const mostCategories, theirBuckets = 1024, 1109

// submitColliding requires a model with so many categories to be refused, and then submits the same attack with the most that are allowed.
func (c *cluster) submitColliding(k *task, build func(count int, buckets int64) []byte, count int, buckets int64) (id []byte, tally uint64) {
	status, err := c.Client.Submit(c.ctx, c.Teams[0].Key, k.file.Name, build(count, buckets), "")
	if err == nil {
		c.t.Errorf("a model with %d categories was admitted", count)
		return status.ID, status.Tally
	}
	if wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL || !strings.Contains(err.Error(), fmt.Sprint(count, " categories")) {
		c.t.Fatalf("it was refused for another reason: %v", err)
	}
	status, err = c.Client.Submit(c.ctx, c.Teams[0].Key, k.file.Name, build(mostCategories, theirBuckets), "")
	ok(c.t, err)
	return status.ID, status.Tally
}

// The model calls 90% of the patients ill at two hospitals, and 1% at the others. No hospital is altered.
func TestTheLedgerDoesNotShowAtWhichHospitalsAModelCallsManyPatientsIll(t *testing.T) {
	schema := records.Schema{Features: []string{"a", "b", "c", "d"}, Targets: target.Classification("outcome", "well", "ill")}
	random, many := rand.New(rand.NewPCG(1, 0)), []int{1, 3}
	var sets []*records.Set
	for h := range 5 {
		set, share := &records.Set{Schema: schema}, 0.01
		if slices.Contains(many, h) {
			share = 0.9
		}
		for i := range 50_000 {
			set.Features = append(set.Features, float32(random.IntN(9)), float32(random.IntN(9)), float32(random.IntN(9)), 0)
			if random.Float64() < share {
				set.Row(i)[3] = 1
			}
			set.Labels, set.IDs = append(set.Labels, i%2), append(set.IDs, fmt.Sprint(h, "-", i))
		}
		sets = append(sets, set)
	}
	k := onDefaultTerms(taskOf("sepsis", sets))
	c := start(t, setup{tasks: []*task{k}})
	_, tally := c.submitColliding(k, slowWherePositive, 42_044, 85_229)
	var claimed []int
	c.await(func() error {
		claimed = nil
		for h := range sets {
			if record, _ := c.presence(k, h); ledger.Overruns(record.Duties[0], tally) {
				claimed = append(claimed, h)
			} else if slices.Contains(record.Duties[0].Owed, tally) {
				return fmt.Errorf("hospital %d has neither reported nor claimed an overrun", h)
			}
		}
		return nil
	})
	t.Logf("the model calls many patients ill at hospitals %v, and the ledger shows claims of an overrun by %v", many, claimed)
	if slices.Equal(claimed, many) {
		t.Error("the public ledger shows exactly those hospitals")
	}
}

// The table is looked up once for a batch, so its cost is next to nothing. Filling it takes the square of its size.
func TestAModelThatIsAdmittedAsCheapGetsItsScore(t *testing.T) {
	k := onDefaultTerms(newTask("sepsis", 5))
	c := start(t, setup{tasks: []*task{k}})
	build := func(count int, buckets int64) []byte {
		b := onnx.NewBuilder()
		x := b.Input("x", onnx.DataType_FLOAT, features)
		list := func(values ...int64) string { return b.Constant(onnx.NewTensor(values, len(values))) }
		b.Op(onnx.DomainML+".OneHotEncoder", []string{list(1)}, collidingCategories(count, buckets))
		b.Output(b.Op("Abs", []string{b.Op("Gather", []string{x, list(0)}, onnx.Int("axis", 1))}), onnx.DataType_FLOAT, 1)
		return b.Model().Bytes()
	}
	if _, err := c.Client.Submit(c.ctx, c.Teams[0].Key, k.file.Name, build(1_447_153, 1_447_153), ""); wire.ReasonOf(err) != wire.Reason_REASON_BAD_MODEL {
		t.Errorf("a list that is too long for any attribute gives %v", err)
	}
	id, _ := c.submitColliding(k, build, 1<<16, 85_229)
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Minute)
	defer cancel()
	if _, err := c.Client.WaitPublished(ctx, id, nil); err != nil {
		status, err := c.Client.Status(c.ctx, id)
		ok(t, err)
		t.Errorf("after 3 minutes the model has no score on 430 records: %s; %s", status.WaitsFor, status.Held)
	}
}

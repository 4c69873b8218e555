package model

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

func FuzzAdmit(f *testing.F) {
	seed := func(m *onnx.Model) {
		if file := m.Bytes(); len(file) < 4096 {
			f.Add(file)
		}
	}
	for _, c := range admitted {
		seed(draw(c.task, c.steps))
	}
	for _, c := range flaws {
		seed(draw(table, c.steps))
	}
	f.Fuzz(checkVerdict)
}

// FuzzOperators reaches the operators' rules, which few changes to a file's
// bytes do. It reads its input as a series of choices, and adds to a good model
// each node so made that admission accepts.
func FuzzOperators(f *testing.F) {
	var names []string
	for _, domain := range []string{"", onnx.DomainML} {
		for _, name := range slices.Sorted(maps.Keys(operators[domain])) {
			names = append(names, domain+"."+name)
		}
	}
	for i := range names {
		f.Add([]byte{8, byte(i), 1, 0, 0, byte(i), 2, 1, 3, 1, 0, 1})
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c := choices(data[:min(len(data), 128)])
		m := draw(table, func(s sketch) {
			s.opset(minOpset + int64(c.next()%(maxOpset-minOpset+1)))
			linear(s)
			values := in(s.x, s.op("Reshape", s.x, s.list(0, 1, 2, 2)), s.op("Shape", s.x), "", s.zeros(), s.zeros(4),
				s.zeros(1), s.zeros(4, 4), s.zeros(2, 1, 1, 1), s.list(0), s.list(1), s.list(-1), s.list(math.MinInt64, math.MaxInt64))
			for g := s.Model().Graph; len(c) > 0; {
				op := pick(&c, names)
				inputs := make([]string, c.next()%6)
				for i := range inputs {
					inputs[i] = pick(&c, values)
				}
				result := s.Op(op, inputs, c.attributes()...)
				if _, err := Admit(s.Model().Bytes(), table); err != nil {
					g.Node = g.Node[:len(g.Node)-1]
				} else {
					values = append(values, result)
				}
			}
		})
		checkVerdict(t, m.Bytes())
	})
}

// checkVerdict requires the same verdict twice, and a sound runnable file.
func checkVerdict(t *testing.T, file []byte) {
	first, err := Admit(file, table)
	second, again := Admit(file, table)
	if fmt.Sprint(err) != fmt.Sprint(again) {
		t.Fatalf("the verdicts differ: %v, and then %v", err, again)
	}
	if err != nil {
		return
	}
	if first.Cost == 0 || first.Cost != second.Cost || !bytes.Equal(first.Runnable(), second.Runnable()) {
		t.Fatalf("the costs are %d and %d, or the runnable files differ", first.Cost, second.Cost)
	}
	checkRunnable(t, first, table)
}

type choices []byte

func (c *choices) next() int {
	if len(*c) == 0 {
		return 0
	}
	b := (*c)[0]
	*c = (*c)[1:]
	return int(b)
}

func pick[T any](c *choices, options []T) T { return options[c.next()%len(options)] }

func (c *choices) attributes() []*onnx.Attribute {
	number := func() int64 { return pick(c, []int64{0, 1, 2, 3, 7, -1, -2, 1 << 32, math.MaxInt64, math.MinInt64}) }
	attributes := make([]*onnx.Attribute, c.next()%4)
	for i := range attributes {
		if length := c.next() % 5; length > 0 {
			attributes[i] = onnx.Ints(pick(c, []string{"axes", "perm", "starts", "ends", "kernel_shape", "strides", "pads", "dilations", "cats_int64s", "value_ints"}))
			for range length {
				attributes[i].Ints = append(attributes[i].Ints, number())
			}
		} else {
			attributes[i] = onnx.Int(pick(c, []string{"axis", "keepdims", "to", "group", "start", "end", "transA", "ceil_mode", "targets", "value_int"}), number())
		}
	}
	return attributes
}

package intmodel_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
)

func TestAPackedModelComesBackAndNoPartOfItDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := intmodeltest.Draw(t, []intmodel.Range{{Min: -3, Max: 4}, {Max: 9}}, rapid.Int64Range(-2, 2), 4, 4)
		packed := m.Pack()
		if got, err := intmodel.Unpack(packed, m.Size()); err != nil || !bytes.Equal(got.Encode(), m.Encode()) {
			t.Fatalf("got %v, %v", got, err)
		}
		if _, err := intmodel.Unpack(packed, m.Size()-1); !errors.Is(err, intmodel.ErrTooLarge) {
			t.Fatalf("past the limit: %v", err)
		}
		for _, other := range [][]byte{packed[:rapid.IntRange(0, len(packed)-1).Draw(t, "kept")], append(slices.Clone(packed), 0)} {
			if _, err := intmodel.Unpack(other, intmodel.MaxSize); err == nil {
				t.Fatalf("%d bytes were taken for %d", len(other), len(packed))
			}
		}
	})
}

func TestAConvolutionsUnitsShareTheirLists(t *testing.T) {
	m := &intmodel.Model{Features: make([]intmodel.Range, 4000), Layers: make([]intmodel.Layer, 1)}
	for first := range int32(3900) {
		u := intmodel.Unit{Weights: slices.Repeat([]int64{1 << 24}, 100)}
		for i := range int32(100) {
			u.Inputs = append(u.Inputs, first+i)
		}
		m.Layers[0].Units = append(m.Layers[0].Units, u)
	}
	if packed, whole := len(m.Pack()), len(m.Encode()); 50*packed > whole {
		t.Errorf("it takes %d bytes, of %d", packed, whole)
	}
}

package client_test

import (
	"reflect"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// sameScore compares every field, private ones too, but not what a protobuf message caches.
func sameScore(a, b *score.Score) bool {
	return cmp.Equal(a, b, cmp.Comparer(proto.Equal), cmp.Exporter(func(reflect.Type) bool { return true }))
}

// Package crossingtest checks that a struct loses no field on its way to another process.
//
// Each package that sends one has a test named TestNoFieldIsLostBetweenProcesses, which fails on a new field until that is sent or is listed as left out.
package crossingtest

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// mostDepth ends the filling of types that contain themselves.
const mostDepth = 8

// Check gives cross a value in which every field is set, at any depth, and compares it with what arrives. cross may first
// replace those that must be valid. Fields that need not arrive are named by their paths, such as "usage.ensembles".
func Check[T any](t *testing.T, cross func(sent *T) (arrived *T), leftOut ...string) {
	t.Helper()
	sent, count := new(T), 0
	fill(reflect.ValueOf(sent).Elem(), &count, 0)
	arrived := cross(sent)
	for _, path := range lost(reflect.ValueOf(sent), reflect.ValueOf(arrived), "", leftOut) {
		t.Errorf("%T loses %s; send it, or list it as left out", *sent, path)
	}
}

// isData is false for what the protobuf library keeps in a message, and for the insides of the standard library's types.
func isData(in reflect.Type, i int) bool {
	_, isMessage := reflect.PointerTo(in).MethodByName("ProtoReflect")
	return in.Field(i).IsExported() || (!isMessage && strings.Contains(in.Field(i).PkgPath, "."))
}

func fill(v reflect.Value, count *int, depth int) {
	if depth > mostDepth {
		return
	}
	v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem() // which can be set even if it is not exported
	*count++
	switch n := *count%100 + 1; {
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString(fmt.Sprint("text", n))
	case v.CanInt() || v.CanUint() || v.CanFloat():
		v.Set(reflect.ValueOf(n).Convert(v.Type()))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), count, depth+1)
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), count, depth+1)
	case v.Kind() == reflect.Array && v.Len() > 0:
		fill(v.Index(0), count, depth+1)
	case v.Kind() == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(value, count, depth+1)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if isData(v.Type(), i) {
				fill(v.Field(i), count, depth+1)
			}
		}
	}
}

// lost returns the paths at which two values differ. No function, channel or interface can be sent.
func lost(a, b reflect.Value, path string, leftOut []string) (paths []string) {
	switch kind := a.Kind(); {
	case slices.Contains(leftOut, path):
	case kind != b.Kind() || kind == reflect.Func || kind == reflect.Chan || kind == reflect.Interface:
		return []string{path}
	case kind == reflect.Pointer:
		return lost(a.Elem(), b.Elem(), path, leftOut)
	case kind == reflect.Struct:
		for i := range a.NumField() {
			if isData(a.Type(), i) {
				paths = append(paths, lost(a.Field(i), b.Field(i), strings.TrimPrefix(path+"."+a.Type().Field(i).Name, "."), leftOut)...)
			}
		}
	case kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map:
		if a.Len() != b.Len() {
			return []string{path}
		}
		for key, value := range a.Seq2() {
			if kind == reflect.Map {
				paths = append(paths, lost(value, b.MapIndex(key), path, leftOut)...)
			} else {
				paths = append(paths, lost(value, b.Index(int(key.Int())), path, leftOut)...)
			}
		}
	case !a.Equal(b):
		return []string{path}
	}
	return paths
}

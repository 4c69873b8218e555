package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// decodeStrictly is json.Unmarshal without its leniency, which would let a typing error change a benchmark unnoticed:
// it refuses null, and keys that are unknown, in the wrong case, repeated or missing.
func decodeStrictly(data []byte, into any) error {
	var whole json.RawMessage
	if err := json.Unmarshal(data, &whole); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
		}
		return err
	}
	return decodeValue(whole, reflect.ValueOf(into).Elem(), "")
}

func decodeValue(raw json.RawMessage, into reflect.Value, path string) error {
	switch kind := into.Kind(); {
	case kind == reflect.Struct && raw[0] == '{':
		return decodeObject(raw, into, path)
	case kind == reflect.Slice && raw[0] == '[':
		return decodeList(raw, into, path)
	case string(raw) == "null" || json.Unmarshal(raw, into.Addr().Interface()) != nil:
		if path == "" {
			path = "the file"
		}
		return fmt.Errorf("%s: must be %s, not %.40s", path, describe(kind), []byte(raw))
	}
	return nil
}

func decodeList(raw json.RawMessage, into reflect.Value, path string) error {
	var items []json.RawMessage
	if err := json.Unmarshal(raw, &items); err != nil {
		return err
	}
	into.Set(reflect.MakeSlice(into.Type(), len(items), len(items)))
	for i, item := range items {
		if err := decodeValue(item, into.Index(i), fmt.Sprintf("%s[%d]", path, i)); err != nil {
			return err
		}
	}
	return nil
}

func decodeObject(raw json.RawMessage, into reflect.Value, path string) error {
	if path != "" {
		path += "."
	}
	keys, optional := keysOf(into.Type())
	seen := make([]bool, len(keys))
	decoder := json.NewDecoder(bytes.NewReader(raw))
	if _, err := decoder.Token(); err != nil {
		return err
	}
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		key := fmt.Sprint(token)
		field := slices.Index(keys, key)
		if field < 0 {
			return fmt.Errorf("%s%s: unknown key; the keys here are %s", path, key, strings.Join(keys, ", "))
		}
		if seen[field] {
			return fmt.Errorf("%s%s: given twice", path, key)
		}
		seen[field] = true
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return err
		}
		if err := decodeValue(value, into.Field(field), path+key); err != nil {
			return err
		}
	}
	for field, key := range keys {
		if !seen[field] && !optional[field] {
			return fmt.Errorf("%s%s: missing", path, key)
		}
	}
	return nil
}

func keysOf(object reflect.Type) (keys []string, optional []bool) {
	for field := range object.Fields() {
		key, omitEmpty := strings.CutSuffix(field.Tag.Get("json"), ",omitempty")
		keys, optional = append(keys, key), append(optional, omitEmpty)
	}
	return keys, optional
}

func describe(kind reflect.Kind) string {
	switch kind {
	case reflect.Struct:
		return "an object"
	case reflect.Slice:
		return "a list"
	case reflect.String:
		return "a string"
	case reflect.Bool:
		return "true or false"
	case reflect.Int, reflect.Int64:
		return "an integer"
	default:
		return "a number"
	}
}

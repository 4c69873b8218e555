package golden

import (
	"fmt"
	"maps"
	"slices"
)

// Changes lists where decoded JSON departs from what was pinned. An object may have gained keys,
// and a list the items that isNew picks out.
func Changes(path string, pinned, got any, isNew func(item any) bool) (found []string) {
	switch pinned := pinned.(type) {
	case map[string]any:
		if got, isObject := got.(map[string]any); isObject {
			for _, key := range slices.Sorted(maps.Keys(pinned)) {
				found = append(found, Changes(path+"."+key, pinned[key], got[key], isNew)...)
			}
			return found
		}
	case []any:
		got, isList := got.([]any)
		got = slices.DeleteFunc(slices.Clone(got), isNew)
		if isList && len(got) == len(pinned) {
			for i := range pinned {
				found = append(found, Changes(fmt.Sprintf("%s[%d]", path, i), pinned[i], got[i], isNew)...)
			}
			return found
		}
	default:
		if pinned == got {
			return nil
		}
	}
	return []string{fmt.Sprintf("%s was %.200s, and is %.200s", path, fmt.Sprint(pinned), fmt.Sprint(got))}
}

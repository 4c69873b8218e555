//go:build !amd64

package forest

func (f *Forest) addTree(t *tree, s *scratch, records int) { f.addTreePortable(t, s, records) }

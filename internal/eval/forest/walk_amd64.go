package forest

import "golang.org/x/sys/cpu"

// useAssembly is a variable so that tests can run both forms.
var useAssembly = cpu.X86.HasAVX

func (f *Forest) addTree(t *tree, s *scratch, records int) {
	if !useAssembly {
		f.addTreePortable(t, s, records)
		return
	}
	addTreeAVX(t, &f.nodes[t.nodes], &f.weights[t.weights], &s.keys[0], &s.sums[t.first], 4*lanes*len(f.columns), 4*f.stride, records)
}

//go:noescape
func addTreeAVX(t *tree, nodes *node, weights *float32, keys *uint32, sums *float32, groupBytes, strideBytes, records int)

package onnx

// A TreeNode is a leaf if it has Weights. Otherwise a record goes to the node
// at index Left if its feature is at most Threshold, and to Right if not.
type TreeNode struct {
	Feature     int
	Threshold   float32
	Left, Right int
	Weights     []float32 // added to the classes' scores, in order
}

// A Tree lists its nodes, the root first.
type Tree []TreeNode

// Forest adds a TreeEnsembleClassifier over x, and returns its two outputs: the
// class of each record, as [N] int64, and the sums of the leaves' weights, as
// [N, classes] float, after transform ("NONE", "SOFTMAX" or "LOGISTIC").
//
// With two classes, give each leaf one weight, which counts for class 1. Given
// two, ONNX Runtime picks class 1 whenever its sum is positive.
func (b *Builder) Forest(x string, trees []Tree, classes int, transform string) (label, scores string) {
	var (
		treeIDs, nodeIDs, features = Ints("nodes_treeids"), Ints("nodes_nodeids"), Ints("nodes_featureids")
		lefts, rights              = Ints("nodes_truenodeids"), Ints("nodes_falsenodeids")
		leafTrees, leafNodes       = Ints("class_treeids"), Ints("class_nodeids")
		leafClasses, labels        = Ints("class_ids"), Ints("classlabels_int64s")
		thresholds, weights        = Floats("nodes_values"), Floats("class_weights")
		modes                      []string
	)
	add := func(a *Attribute, value int) { a.Ints = append(a.Ints, int64(value)) }
	for t, tree := range trees {
		for n, node := range tree {
			add(treeIDs, t)
			add(nodeIDs, n)
			add(features, node.Feature)
			add(lefts, node.Left)
			add(rights, node.Right)
			thresholds.Floats = append(thresholds.Floats, node.Threshold)
			mode := "BRANCH_LEQ"
			if len(node.Weights) > 0 {
				mode = "LEAF"
			}
			modes = append(modes, mode)
			for class := range node.Weights {
				add(leafTrees, t)
				add(leafNodes, n)
				add(leafClasses, class)
			}
			weights.Floats = append(weights.Floats, node.Weights...)
		}
	}
	for class := range classes {
		add(labels, class)
	}
	out := b.Ops(DomainML+".TreeEnsembleClassifier", []string{x}, 2,
		treeIDs, nodeIDs, features, thresholds, Strings("nodes_modes", modes...), lefts, rights,
		leafTrees, leafNodes, leafClasses, weights, labels, String("post_transform", transform))
	return out[0], out[1]
}

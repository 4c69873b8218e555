package group

// VarTimeCombine sets each dst[i] to Σ factors[t]·points[t·stride + i]. The inputs
// must be public.
func VarTimeCombine(dst []Point, factors []Scalar, points []Point, stride int) {
	done := 0
	if lanes != nil {
		done = len(dst) / laneCount * laneCount
		lanes.combine(dst[:done], factors, points, stride)
	}
	for i := done; i < len(dst); i++ {
		var terms Terms
		for t := range factors {
			terms.Add(&factors[t], &points[t*stride+i])
		}
		dst[i].VarTimeSum(&terms)
	}
}

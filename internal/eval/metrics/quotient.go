package metrics

import "math"

// A quotient is the noise in a mean whose number of records has noise too. If the mean is truly x, that noise has the standard deviation
// √(ofSum² + (ofRecords·(x − pivot))²). Noise that inflates the number draws the mean towards the pivot, where it also looks surest.
type quotient struct {
	ofSum, ofRecords float64 // each over the number of records
	pivot            float64
}

// reach returns how far below and above a mean its truth can be, within so many standard deviations, by Fieller's (1954) method.
// The number of records must stand further than that above none.
func (q quotient) reach(mean, deviations float64) [2]float64 {
	x, certain := mean-q.pivot, 1-square(deviations*q.ofRecords)
	half := float64(deviations * math.Sqrt(float64(square(q.ofSum)*certain)+square(q.ofRecords*x)))
	return [2]float64{x - (x-half)/certain, (x+half)/certain - x}
}

// deviation returns the standard deviation that the further of those stands for. With no deviations, it is that at the mean itself.
func (q quotient) deviation(mean, deviations float64) float64 {
	x, certain := math.Abs(mean-q.pivot), 1-square(deviations*q.ofRecords)
	return (float64(deviations*square(q.ofRecords)*x) + math.Sqrt(float64(square(q.ofSum)*certain)+square(q.ofRecords*x))) / certain
}

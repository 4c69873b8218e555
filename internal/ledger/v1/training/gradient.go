package training

// clipUnits is the clipping norm, in the units of a count.
const clipUnits = 1 << 10

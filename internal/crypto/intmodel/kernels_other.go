//go:build !amd64 || purego

package intmodel

var (
	addUp      = addUpPortable
	lookUp     = lookUpPortable
	load       = loadPortable
	setKeys    = setKeysPortable
	addUpThree = addUpEach
	rank       = rankPortable
)

func perWeightOfThree() int { return perWeight }

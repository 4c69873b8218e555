//go:build !amd64 || purego

package intmodel

var (
	addUp  = addUpPortable
	lookUp = lookUpPortable
	rank   = rankPortable
)

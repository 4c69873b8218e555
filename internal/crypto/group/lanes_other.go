//go:build !amd64 || purego

package group

var lanes *accelerator

//go:build !linux

package packs

import "os"

func dropCachedPages(*os.File) {}

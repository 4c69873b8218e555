//go:build !amd64 || purego

package scalars

import "github.com/tallyboard/tallyboard/internal/crypto/group"

func addProducts(sum, a, b *group.Scalar, n int, by steps) { addProductsPortably(sum, a, b, n, by) }

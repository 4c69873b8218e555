// Package v1 checks a challenge's terms as version 1 did, since later rules refuse some that it admitted.
// The packages below it have that version's bins, targets and scales, which its receipts and models need.
//
// Change no behaviour here, even to mend a bug: a stored receipt must prove the same for good.
package v1

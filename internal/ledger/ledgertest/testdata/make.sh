#!/usr/bin/env bash
# Makes the states in this folder: each released version's own code plays the scenes, in a copy of its commit.
# A file that exists is kept.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
for release in 1:821eeec 2:3cb015e 3:d62c38d; do
	copy=$(mktemp -d)
	trap 'rm -rf "$copy"' EXIT
	git -C "$(git -C "$here" rev-parse --show-toplevel)" archive "${release#*:}" go.mod go.sum internal | tar -x -C "$copy"
	rm -f "$copy"/internal/ledger/ledgertest/*_test.go
	cp "$here"/scenes_test.go "$copy"/internal/ledger/ledgertest/
	[ "${release%:*}" = 1 ] || cp "$here"/later_scenes_test.go "$copy"/internal/ledger/ledgertest/
	sed -i 's/identity.NewKey()/keyOf(name)/' "$copy"/internal/ledger/ledgertest/consortium.go
	sed -i 's/keyFromSeed/KeyFromSeed/' "$copy"/internal/protocol/identity/*.go
	echo 'func (m *Memory) All() map[string][]byte { return m.entries }' >>"$copy"/internal/crypto/merkle/readers.go
	(cd "$copy" && OUT=$here go test -count=1 -vet=off ./internal/ledger/ledgertest)
	rm -rf "$copy"
done

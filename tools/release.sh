#!/usr/bin/env bash
# Builds each party's archive, the Python wheel and their checksums into a folder. "make release" calls it after "make build".
# One commit and one toolchain always give the same bytes, so that a consortium can compare what its members built.
set -euo pipefail
cd "$(dirname "$0")/.."
rm -rf "$1" && mkdir -p "$1"
out=$(cd "$1" && pwd)
work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT
export SOURCE_DATE_EPOCH TZ=UTC
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)

# pack NAME FILE... makes NAME.tar.gz, which holds a folder of that name.
pack() {
	local name=$1 && shift
	mkdir "$work/$name" && cp -rL "$@" LICENSE "$work/$name"
	tar -C "$work" --sort=name --mtime="@$SOURCE_DATE_EPOCH" --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX -cf - "$name" |
		gzip -n >"$out/$name.tar.gz"
}

here=linux-$(go env GOARCH)
pack "tallyboard-team-$here" bin/tallyboard bin/lib
pack "tallyboard-hospital-$here" bin/tallyboard bin/tallyboard-hospital bin/lib deploy/systemd/tallyboard-hospital.service
pack "tallyboard-member-$here" bin/tallyboard bin/tallyboard-member deploy/systemd/tallyboard-member.service
pack "tallyboard-lab-$here" bin/tallyboard bin/tallyboard-{hospital,member,lab} bin/lib workloads
# On arm64, Go would fuse products with sums, which changes the last bits of published figures.
for target in darwin-arm64 darwin-amd64 windows-amd64; do
	CGO_ENABLED=0 GOOS=${target%-*} GOARCH=${target#*-} go build -trimpath -gcflags=all=-d=fmahash=qn -ldflags='-s -w' -o "$work/$target/" ./cmd/tallyboard
	pack "tallyboard-team-$target" "$work/$target"/*
done

# The pinned packages of the tests build the wheel, since a newer build tool could order it differently.
.cache/venv/bin/pip wheel --quiet --disable-pip-version-check --no-deps --no-build-isolation --wheel-dir "$out" ./python
(cd "$out" && sha256sum -- * >"$work/SHA256SUMS" && mv "$work/SHA256SUMS" . && cat SHA256SUMS)

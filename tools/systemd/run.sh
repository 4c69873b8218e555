#!/usr/bin/env bash
# Boots Debian in QEMU, installs the units by the commands in docs/guides/operations.md, and scores a model under them.
# It needs root, Debian, and the packages mmdebstrap, qemu-system-x86 and e2fsprogs.
set -euo pipefail
cd "$(dirname "$0")/../.."
cache=${CACHE:-.cache/systemd}
mkdir -p "$cache"
if [ ! -f "$cache/debian.tar" ]; then
	sources=$(apt-get indextargets --format 'deb $(REPO_URI) $(RELEASE) main' 'Created-By: Packages' 'Origin: Debian' | sort -u)
	mmdebstrap --quiet --variant=essential --include=systemd-sysv,udev,linux-image-cloud-amd64,passwd,sudo,curl,libstdc++6 \
		--format=tar "$(. /etc/os-release && echo "$VERSION_CODENAME")" "$cache/debian.partial" - <<<"$sources"
	mv "$cache/debian.partial" "$cache/debian.tar"
fi

work=$(mktemp -d "$cache/run.XXXXXX")
trap 'rm -rf "$work"' EXIT
mkdir -p "$work/root/repo"
tar -xf "$cache/debian.tar" -C "$work/root"
cp -r bin deploy tools/systemd/guest.sh "$work/root/repo"
sed -n '/^## As a service/,$p' docs/guides/operations.md |
	awk -v to="$work/root/repo" '/^```sh/ { file = to "/block" ++n ".sh"; next } /^```/ { file = "" } file { print > file }'
.cache/venv/bin/python - "$work/root/repo/model.onnx" <<'PYTHON'
import sys, numpy, skl2onnx, sklearn.neural_network as networks
x = numpy.array([[20, 1, 0], [80, 1, 0]], "float32")
model = networks.MLPClassifier([4], "tanh", solver="lbfgs", random_state=0).fit(x / 100, [0, 1])
model.coefs_[0] /= 100
open(sys.argv[1], "wb").write(skl2onnx.to_onnx(model, x).SerializeToString())
PYTHON
mkfs.ext4 -q -d "$work/root" "$work/disk" 4G

timeout 15m qemu-system-x86_64 -accel tcg -cpu max -smp 4 -m 3G -nographic -no-reboot -nic none \
	-drive "file=$work/disk,format=raw,if=virtio" -kernel "$work"/root/boot/vmlinuz-* -initrd "$work"/root/boot/initrd.img-* \
	-append 'root=/dev/vda rw console=ttyS0 quiet panic=-1 systemd.run=/repo/guest.sh systemd.run_success_action=poweroff systemd.run_failure_action=poweroff' \
	</dev/null | tee "$work/console"
grep -q '^PASS' "$work/console"

#!/usr/bin/env bash
# Leaves a program that runs Chromium at FOLDER/chromium, for the tests of the web pages.
#
# It takes $CHROMIUM, or a browser on the PATH. Failing those it unpacks Debian's packages
# into FOLDER, which needs no root and changes nothing outside it.
set -euo pipefail
mkdir -p "$1"
folder=$(realpath "$1")
rm -f "$folder/chromium"

give_up() {
	echo "The tests of the web pages need Chromium or Chrome, and $1." >&2
	echo "Install one (on Debian: sudo apt-get install chromium), or set CHROMIUM to its path." >&2
	exit 1
}

for name in ${CHROMIUM:-chromium chromium-browser google-chrome google-chrome-stable}; do
	if found=$(command -v "$name") && "$found" --version >/dev/null 2>&1; then
		printf '#!/bin/sh\nexec "%s" "$@"\n' "$found" | install /dev/stdin "$folder/chromium"
		exit
	fi
done
[ -z "${CHROMIUM:-}" ] || give_up "CHROMIUM=$CHROMIUM does not run"

root=$folder/root
if [ ! -d "$root" ]; then
	command -v apt-get >/dev/null || give_up "there is neither one on the PATH nor apt-get to fetch it"
	echo "No browser is on the PATH, so Chromium is being unpacked into $1."
	work=$(mktemp -d "$folder/work.XXXXXX")
	trap 'rm -rf "$work"' EXIT
	mkdir -p "$work/lists/partial" "$work/cache/archives/partial"
	apt=(apt-get -qq -o "Dir::State::lists=$work/lists" -o "Dir::Cache=$work/cache" -o Debug::NoLocking=1 -o "APT::Sandbox::User=$(id -un)")
	"${apt[@]}" update 2>"$work/log" &&
		"${apt[@]}" install --yes --download-only --no-install-recommends --reinstall chromium-headless-shell chromium-common fonts-dejavu-core 2>>"$work/log" ||
		give_up "apt-get could not fetch it: $(tail -n 1 "$work/log")"
	for package in "$work"/cache/archives/*.deb; do dpkg-deb --extract "$package" "$work/root"; done
	mv "$work/root" "$root"
fi

echo "<fontconfig><dir>$root/usr/share/fonts</dir><cachedir>$folder/fonts</cachedir></fontconfig>" >"$folder/fonts.conf"
libraries=$(uname -m)-linux-gnu
install /dev/stdin "$folder/chromium" <<END
#!/bin/sh
export FONTCONFIG_FILE="$folder/fonts.conf"
export LD_LIBRARY_PATH="$root/usr/lib/$libraries:$root/lib/$libraries:$root/usr/lib/$libraries/pulseaudio"
exec "$root/usr/lib/chromium/chromium-headless-shell" "\$@"
END
"$folder/chromium" --version >/dev/null || give_up "the one that was unpacked into $1 does not run"

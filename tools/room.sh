#!/usr/bin/env bash
# Fails unless this machine has room for the tests. A member whose disk is nearly full takes no work, so its tests would wait until their time is up.
#
#	tools/room.sh DISK_GIB MEMORY_GIB
set -euo pipefail
status=0
for folder in . "${TMPDIR:-/tmp}"; do
	free=$(($(df -B1 --output=avail "$folder" | tail -n 1) >> 30))
	[ $free -lt "$1" ] || continue
	echo "The disk of $(realpath "$folder") has $free GiB free, and the tests need $1. \"go clean -cache\" may free some." >&2
	status=1
done
free=$(awk '/^MemAvailable:/ { print int($2 / 2^20) }' /proc/meminfo)
if [ "$free" -lt "$2" ]; then
	echo "This machine has $free GiB of memory free, and the tests need $2. Files in /dev/shm count as used." >&2
	status=1
fi
exit $status

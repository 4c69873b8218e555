#!/usr/bin/env bash
# Makes some targets side by side, in the order given, for "make test" and "make check".
#
#	tools/stages.sh FOLDER TARGET[,TARGET]...
#
# Targets that are joined by commas run one after the other, which is for those that would not fit in memory together.
# Each one's output goes to FOLDER/TARGET.log. One that fails stops no other, and every failure is listed at the end.
# STAGES_AT_ONCE is by default one for each 4 cores and 12 GiB of free memory.
set -euo pipefail
export logs=$1
shift
mkdir -p "$logs"
rm -f "$logs"/*.log "$logs"/*.passed

by_cores=$(($(nproc) / 4))
by_memory=$(awk '/^MemAvailable:/ { print int($2 / 12 / 2^20) }' /proc/meminfo)
fit=$((by_cores < by_memory ? by_cores : by_memory))

# The caller has made what the stages share. To make it again would replace files that another stage is reading.
stage() {
	local outcome=FAILED
	SECONDS=0
	if make --no-print-directory -o build -o package -o browser "$1" >"$logs/$1.log" 2>&1; then
		outcome=passed
		touch "$logs/$1.passed"
	fi
	printf '%-17s %s in %d:%02d\n' "$1" $outcome $((SECONDS / 60)) $((SECONDS % 60))
}
export -f stage
echo "Running $*. Their output is in $logs."
printf '%s\n' "$@" | xargs -n 1 -P "${STAGES_AT_ONCE:-$((fit > 1 ? fit : 1))}" bash -c 'for target in ${1//,/ }; do stage "$target"; done' stage || true

status=0
for target in ${*//,/ }; do
	[ ! -e "$logs/$target.passed" ] || continue
	status=1
	printf '\n%s failed; see %s:\n' "$target" "$logs/$target.log"
	grep -aE '^ *--- FAIL|^FAIL.|^ERROR |^panic: |^fatal error: ' "$logs/$target.log" || tail -n 30 "$logs/$target.log" || true
done
[ $status = 1 ] || printf 'Everything passed, in %d:%02d.\n' $((SECONDS / 60)) $((SECONDS % 60))
exit $status

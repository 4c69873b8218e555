#!/usr/bin/env bash
# Makes some targets side by side, in the order given, for "make test" and "make check".
#
#	tools/stages.sh FOLDER SHARED[,SHARED]... TARGET[,TARGET]...
#
# The shared targets are made first. Targets that are joined by commas run one after the other, which is for those that would not fit in memory together.
# Each one's output goes to FOLDER/TARGET.log. One that fails stops no other, and lists its failing tests at once, each with the start of what it said.
# Whatever still runs after LIMIT_SECONDS is ended, and fails. GO_SECONDS is cut to end before that, since go test prints no stacks once it is interrupted.
# STAGES_AT_ONCE is by default one for each 4 cores and 12 GiB of free memory.
set -euo pipefail
export logs=$1 deadline=$((EPOCHSECONDS + LIMIT_SECONDS)) made=
shared=$2
shift 2
mkdir -p "$logs"
rm -f "$logs"/*.log "$logs"/*.passed

by_cores=$(($(nproc) / 4))
by_memory=$(awk '/^MemAvailable:/ { print int($2 / 12 / 2^20) }' /proc/meminfo)
fit=$((by_cores < by_memory ? by_cores : by_memory))

stage() {
	local left=$((deadline - EPOCHSECONDS)) log=$logs/$1.log outcome=FAILED failures='' group
	SECONDS=0
	# The stage gets a process group of its own, which an interrupt from the terminal would not reach.
	# shellcheck disable=SC2086
	GO_SECONDS=$((GO_SECONDS < left * 9 / 10 ? GO_SECONDS : left * 9 / 10)) \
		timeout -k 10 $((left > 0 ? left : 1)) make --no-print-directory $made "$1" </dev/null >"$log" 2>&1 &
	group=$!
	trap 'kill -- -$group; exit 255' INT TERM HUP
	if wait $group 2>/dev/null; then
		outcome=passed
		touch "$logs/$1.passed"
	else
		[ "$EPOCHSECONDS" -lt "$deadline" ] || outcome='RAN OUT OF TIME'
		kill -KILL -- -$group 2>/dev/null || true
		failures=$(grep -aE -A 8 '^ *--- FAIL|^FAIL.|^ERROR |^panic: |^fatal error: |^\s+Test\S+ \([0-9hms]+\)$' "$log" || tail -n 30 "$log")
		failures=$(grep -avE '^(ok |\? |--$)' <<<"$failures" | cut -c -300 || true)
		failures+=$'\n'"See $log. The disk now has $(df -h --output=avail "$logs" | tail -n 1 | tr -d ' ') free."$'\n\n'
	fi
	trap - INT TERM HUP
	printf '%-17s %s in %d:%02d\n%s' "$1" "$outcome" $((SECONDS / 60)) $((SECONDS % 60)) "$failures"
}
export -f stage

echo "Running $shared, and then $*. Their output is in $logs."
for target in ${shared//,/ }; do
	stage "$target"
	[ -e "$logs/$target.passed" ] || exit 1
	made+=" -o $target" # to make it again would replace files that another stage is reading
done
printf '%s\n' "$@" | xargs -n 1 -P "${STAGES_AT_ONCE:-$((fit > 1 ? fit : 1))}" bash -c 'for target in ${1//,/ }; do stage "$target"; done' stage || true

took=$((EPOCHSECONDS - deadline + LIMIT_SECONDS)) failed=
for target in ${*//,/ }; do
	[ -e "$logs/$target.passed" ] || failed+=" $target"
done
verdict=${failed:+These failed:$failed}
printf '%s, in %d:%02d.\n' "${verdict:-Everything passed}" $((took / 60)) $((took % 60))
[ -z "$failed" ]

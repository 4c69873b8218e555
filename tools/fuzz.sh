#!/usr/bin/env bash
# Runs every fuzz target in the repository for the time given, such as 10s, or 5000x for a number of inputs.
# go test saves a failing input under the package's testdata/fuzz. Commit it with the fix.
set -uo pipefail
cd "$(dirname "$0")/.."
fuzztime=${1:?usage: tools/fuzz.sh TIME}

# Go 1.26 sometimes reports its own time limit as a failure (go.dev/issue/75804). Then the limit is the whole
# message, where a real failure has an indented report of its own and names the input that it saved.
only_time_ran_out() {
	[[ $(sed -n '/^--- FAIL/,/^FAIL$/p' <<<"$1" | sed '1d;$d') == '    context deadline exceeded' ]]
}

targets=$(git grep --untracked -oE '^func Fuzz\w*' -- '*_test.go') || exit
status=0
while IFS=': ' read -r file _ target; do
	package=./$(dirname "$file")
	# Left alone, go test would spend the whole of a short run on shrinking its first interesting input.
	flags=(-run '^$' -fuzz "^$target\$" -fuzztime "$fuzztime" -fuzzminimizetime 10x)
	if output=$(go test "$package" "${flags[@]}" 2>&1 </dev/null) || only_time_ran_out "$output"; then
		tried=$(grep -oE 'execs: [0-9]+' <<<"$output" | tail -1)
		echo "ok   $package $target: ${tried:-only known inputs; give it more time}"
	else
		printf '%s\nFAIL %s %s\n' "$output" "$package" "$target"
		status=1
	fi
done <<<"$targets"
exit $status

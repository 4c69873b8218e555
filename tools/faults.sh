#!/bin/sh
# Runs one fault workload for "make test-faults": a kept file, "fresh" for a new seed, "derail" for a new attack on consensus, or "changing" for new changes among faults.
# The workload of a seed that fails is kept, so that it runs again even if the generator changes.
kept=internal/lab/e2e/testdata/faults
if [ "$1" = fresh ] || [ "$1" = derail ] || [ "$1" = changing ]; then
	seed=$(od -An -N4 -tu4 /dev/urandom | tr -d ' ')
	name=$seed
	[ "$1" = fresh ] || family=--$1
	set -- --seed "$seed" $family
else
	name=$(basename "$1" .json)
fi
mkdir -p .cache/faults
log=.cache/faults/$name.log
if bin/tallyboard bench faults "$@" >"$log" 2>&1; then
	echo "ok      $name"
	exit
fi
if [ -n "$seed" ]; then
	mkdir -p $kept
	bin/tallyboard bench faults "$@" --show >"$kept/$seed.json"
fi
echo "FAILED  $name: see $log, and commit $kept/$name.json with the fix"
exit 1

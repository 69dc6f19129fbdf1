#!/usr/bin/env bash
# Runs every fuzzer of the working tree on two cores, as many at once as there are cores for.
# Usage: cmd/audit/fuzz.sh [TIME [PATTERN]]. Each gets ten minutes by default. PATTERN picks some, by file or name.
set -euo pipefail
cd "$(dirname "$0")/../.."

fuzz() {
	if log=$(go test "./$1" -run - -fuzz "^$2\$" -fuzztime "$3" -fuzzminimizetime 1x -parallel 2 2>&1); then
		echo "passed $1 $2: $(grep execs: <<<"$log" | tail -1)"
	else
		printf 'FAILED %s %s:\n%s\n' "$1" "$2" "$(tail -40 <<<"$log")"
		return 1
	fi
}

running=0 failed=0
await() {
	wait -n || failed=1
	running=$((running - 1))
}

fuzzers=$(grep -ro --include='*_test.go' '^func Fuzz[A-Za-z0-9]*' cmd internal | grep -E "${2:-.}")
while IFS=: read -r file declaration; do
	if ((2 * running >= $(nproc))); then await; fi
	fuzz "$(dirname "$file")" "${declaration#func }" "${1:-10m}" </dev/null &
	running=$((running + 1))
done <<<"$fuzzers"
while ((running)); do await; done
exit $failed

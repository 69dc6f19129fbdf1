#!/usr/bin/env bash
# Runs every fuzzer of the working tree, all at once, on two cores each.
# Usage: cmd/audit/fuzz.sh [TIME], ten minutes by default.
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

running=()
while IFS=: read -r file declaration; do
	fuzz "$(dirname "$file")" "${declaration#func }" "${1:-10m}" </dev/null &
	running+=($!)
done < <(grep -ro --include='*_test.go' '^func Fuzz[A-Za-z]*' cmd internal)

failed=0
for job in "${running[@]}"; do wait "$job" || failed=1; done
exit $failed

#!/usr/bin/env bash
# The single-machine benchmark: plays scenarios with today's code and, if a commit
# is given, with that one too, alternately, on three seeds.
#
#     bench/run.sh [COMMIT [SCENARIO...]]       as in: bench/run.sh baseline
#
# Every peer keeps a copy under $TMPDIR, so give it up to 40 GB, in memory if possible.
set -euo pipefail
cd "$(dirname "$0")/.."
old=${1:-} scenarios=("${@:2}")
((${#scenarios[@]})) || scenarios=(scenarios/{quiet,thin-links,liars-checksum,liars-quorum,thirty-percent-down}.json)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

go build -o "$work/today" ./cmd/mete-lab
programs=(today)
if [ -n "$old" ]; then
	mkdir "$work/source"
	git archive "$old" | tar -x -C "$work/source"
	package=./cmd/mete-lab
	[ -d "$work/source/$package" ] || package=./cmd/mete # enough, unless a scenario has behaviours
	go build -C "$work/source" -o "$work/old" "$package"
	programs=(old today)
fi

for scenario in "${scenarios[@]}"; do
	for seed in 1 2 3; do
		for program in "${programs[@]}"; do
			printf '\n== %s, seed %d, %s\n' "$scenario" "$seed" "$program"
			"$work/today" run --seed "$seed" --program "$work/$program" "$scenario" || true # a miss is a result too
		done
	done
done

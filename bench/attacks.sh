#!/usr/bin/env bash
# Plays attacks against real processes under the checksum, seal and quorum rules. It wants eight
# cores, and about four minutes for each attack, so spread the whole list over several machines.
#
#     bench/attacks.sh [ATTACK...]       all of them, if none is named
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
go build -o "$work/lab" ./cmd/mete-lab

attacks=("$@")
((${#attacks[@]})) || mapfile -t attacks < <("$work/lab" adversary --help | awk '/^  [a-z][a-z-]+  +[a-z]/ { print $1 }')
for attack in "${attacks[@]}"; do
	for publishes in checksum seal nothing; do
		printf '\n== %s, and the vault publishes %s\n' "$attack" "$publishes"
		"$work/lab" run scenarios/attack-100.json --attack "$attack" --publishes "$publishes" || true # a miss is a result too
	done
done

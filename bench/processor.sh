#!/usr/bin/env bash
# What a gigabyte costs: a fleet on the loopback, with no shaper between its peers
# and their copies in FOLDER. Prints each program's mean processor time, from start
# to done, for each gigabyte of the dataset. The programs take turns.
#
#     bench/processor.sh FOLDER PROGRAM...
set -euo pipefail
peers=${PEERS:-12} gigabytes=${GB:-2} rounds=${ROUNDS:-3} port=${PORT:-17500}
work=$(mktemp -d "$1/mete-processor.XXXXXX")
shift
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

for i in $(seq "$peers"); do echo "p$i 127.0.0.1:$((port + i)) here"; done >"$work/hosts"
"$1" fleet init "$work/hosts" --dir "$work" 2>/dev/null
"$1" vault --generate "${gigabytes}GB" --listen "127.0.0.1:$port" >"$work/url" 2>/dev/null &
sum=$("$1" vault sum --generate "${gigabytes}GB" | cut -c1-64)
until [ -s "$work/url" ]; do sleep 0.1; done

for _ in $(seq "$rounds"); do
	for mete; do
		pids=() began=$SECONDS
		for i in $(seq "$peers"); do
			GOMAXPROCS=${THREADS:-2} "$mete" get "$(sed "s#//#//p$i:x@#" "$work/url")" --fleet "$work/fleet.json" --key "$work/keys/p$i.key" \
				--out "$work/copies/$i/out" --download-limit "${LIMIT:-250MB}" 2>"$work/log$i" &
			pids+=($!)
		done
		for pid in "${pids[@]}"; do wait "$pid"; done
		took=$((SECONDS - began))
		for i in $(seq "$peers"); do openssl dgst -sha256 -r "$work/copies/$i/out" & done | grep -c "^$sum" | grep -qx "$peers" ||
			{ echo "$mete made a wrong copy" >&2 && exit 1; }
		grep -oh 'cpu=.*' "$work"/log* | awk -F= -v what="$mete" -v gb="$gigabytes" -v took="$took" \
			'{ sum += $2 / ($2 ~ /ms/ ? 1000 : 1) } END { printf "%s: %.2f core-seconds a gigabyte, %d s in all\n", what, sum / NR / gb, took }'
		rm -r "$work/copies"
	done
done

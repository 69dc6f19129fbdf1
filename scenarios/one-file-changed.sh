#!/bin/bash
# Times the common night: a tree of a thousand files in which one small file has changed.
#
#   one-file-changed.sh METE MEGABYTES_PER_FILE DIR...
#
# There is a peer for each DIR, which needs room for a copy. Give three or more, so that one may lie.
# It needs nginx. The vault's files are sparse, which matters only to the first night's time.
# RULES chooses the rules, and NIGHTS how many nights follow the first of each.
set -eu
mete=$(realpath "$1") size=$2
shift 2
outs=("$@") work=$(mktemp -d) port=$((20000 + RANDOM % 9000))
url=http://127.0.0.1:$port/ref/
export METE_TRUST_MTIME=true # every change here gets a new mtime
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work" "${outs[@]/%//ref}" "${outs[@]/%//.ref.mete}"' EXIT
cd "$work"
chmod 755 .

for n in $(seq 0 999); do
	mkdir -p ref/$((n / 50))
	head -c 4096 /dev/urandom >"ref/$((n / 50))/$n"
	truncate -s "${size}MB" "ref/$((n / 50))/$n"
done
(cd ref && find . -type f -print0 | xargs -0 -n 10 -P "$(nproc)" sha256sum) >steady.sums
echo "daemon off; pid $work/pid; error_log stderr; events {}
http { access_log off; server { listen 127.0.0.1:$port; root $work; autoindex on; autoindex_format json; sendfile on; log_not_found off; } }" >nginx.conf
nginx -c "$work/nginx.conf" &
for n in "${!outs[@]}"; do echo "p$n 127.0.0.1:$((port + 1 + n)) here"; done >hosts
"$mete" fleet init hosts --dir . 2>/dev/null >&2

# night RULE LABEL FLAG... changes the small file, and prints the slowest peer's time and each one's peak memory.
night() {
	local rule=$1 label=$2 pids=() peaks=() began
	shift 2
	head -c 20000 /dev/urandom >>ref/notes
	(cat steady.sums && cd ref && sha256sum notes) >sums
	rm -f ref/.mete.seal p*.log
	if [ "$rule" = seal ]; then
		"$mete" seal "$url" --reuse last.seal --out last.seal --peers ${#outs[@]} 2>/dev/null
		install -m 644 last.seal ref/.mete.seal
	fi
	began=$(date +%s%3N)
	for n in "${!outs[@]}"; do
		"$mete" get "$url" --fleet fleet.json --key "keys/p$n.key" --out "${outs[n]}/ref" --linger 1h -v "$@" 2>"p$n.log" &
		pids+=($!)
	done
	for n in "${!outs[@]}"; do
		until grep -qs 'msg="done' "p$n.log"; do
			kill -0 "${pids[n]}" || { tail "p$n.log"; exit 1; }
			sleep 0.02
		done
	done
	local took=$(($(date +%s%3N) - began))
	for pid in "${pids[@]}"; do
		peaks+=("$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status")")
	done
	kill "${pids[@]}"
	wait "${pids[@]}"
	echo "$(grep -o 'rule=[a-z]*' p0.log) $label: $took ms, ${peaks[*]} MiB, $(grep -o 'recalled="[^"]*"' p0.log)"
}

rule() {
	night "$1" "new rule" "${@:2}"
	for round in $(seq "${NIGHTS:-3}"); do night "$1" "night $round" "${@:2}"; done
}

liars=(--faults byzantine --beta 0.34)
for name in ${RULES:-checksum quorum seal crash}; do
	case $name in
	checksum) rule checksum "${liars[@]}" --checksums sums ;;
	quorum | seal) rule "$name" "${liars[@]}" ;;
	crash) rule crash --faults crash ;;
	*) echo "no such rule: $name" >&2 && exit 2 ;;
	esac
done
"$mete" verify "${outs[0]}/ref" >/dev/null

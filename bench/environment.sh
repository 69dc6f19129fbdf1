#!/usr/bin/env bash
# Times any tree, such as a conda or Python environment, to twelve peers: with mete, and with an rclone on each.
#
#   bench/environment.sh METE TREE [COMMAND...]
#   bench/environment.sh ./mete /opt/conda/envs/science bin/python -c 'import numpy, pandas'
#
# nginx serves TREE. It and each peer have a network namespace, and a link of the same speed each way.
# mete is given a seal, which has the links, modes and times. rclone is given a list of the plain files, and copies only those.
# Every copy is compared with TREE. COMMAND then runs in each of mete's copies, and 'mete verify' must still pass.
# It needs root, nginx, rclone, b3sum and tc. TREE is only read.
#
#   WORK   where the copies go (default /dev/shm)
#   RATE   of each link (default 1gbit)
#   TOOLS  default "mete rclone"
#   PEERS  default 12
set -euo pipefail
[[ ${ISOLATED:-} ]] || ISOLATED=1 exec unshare --net --mount "$0" "$@"
# shellcheck source=bench/hosts.sh
. "$(dirname "$0")/hosts.sh"
mete=$(realpath "$1") tree=$(realpath "$2") peers=${PEERS:-12} url=http://10.0.0.1/tree/
shift 2
work=$(mktemp -d -p "${WORK:-/dev/shm}")
trap '[[ -z ${server:-} ]] || { kill "$server" && wait "$server"; }; rm -rf "$work"' EXIT
cd "$work"

hosts "$peers" "${RATE:=1gbit}" "$RATE"
serve "$tree" &
server=$!

roster "$peers" | "$mete" fleet init - --dir fleet &>/dev/null
"$mete" seal --from "$tree" --out tree.seal &>seal.log || { cat seal.log && false; }
find "$tree" -type f -printf '%P\n' >files
echo "$(wc -l <files) files, $(du -slm --apparent-size "$tree" | cut -f 1) MiB, $peers peers, $RATE"

# copy TOOL PEER makes one durable copy.
copy() {
	if [[ $1 == mete ]]; then
		ip netns exec "host$2" "$mete" get $url --seal tree.seal --out "out/$2" --fleet fleet/fleet.json --key "fleet/keys/$2.key" --faults crash --beta 0.34 --nice 0
	else
		ip netns exec "host$2" rclone copy --config /dev/null --transfers 64 --checkers 64 --http-url $url --files-from-raw files --no-traverse :http: "out/$2" && sync -f out
	fi &>"log.$2" || { tail "log.$2" && false; }
}

bytes() { (cd "$1" && find . -type f -print0 | xargs -0 b3sum | LC_ALL=C sort | b3sum); }
# Whoever may write to a copy is for its umask to say, so only the owner's permissions are compared.
entries() { find "$1" -mindepth 1 -printf '%P %.4M %l %Ts\n' | LC_ALL=C sort; }
fail() { echo "$@" >&2 && exit 1; }

want=$(bytes "$tree")
for tool in ${TOOLS:-mete rclone}; do
	mkdir out
	began=$EPOCHREALTIME copies=()
	for i in $(seq "$peers"); do
		copy "$tool" "$i" &
		copies+=($!)
	done
	for copier in "${copies[@]}"; do wait "$copier"; done
	awk -v tool="$tool:" -v began="$began" -v ended="$EPOCHREALTIME" 'BEGIN { printf "%-8s %6.1f s\n", tool, ended - began }'
	for i in $(seq "$peers"); do
		[[ $(bytes "out/$i") == "$want" ]] || fail "copy $i is wrong"
		[[ $tool == mete ]] || continue
		diff <(entries "$tree") <(entries "out/$i") | head || fail "copy $i has other links, modes or times"
		(cd "out/$i" && "${@:-true}") || fail "the command fails in copy $i"
		"$mete" verify "out/$i" &>verify.log || fail "$(tail verify.log)"
	done
	rm -rf out
done

#!/usr/bin/env bash
# Times one file of random bytes to a few peers on shaped links, with mete and with its rivals, and checks every copy.
#
#   bench/one-file.sh METE [SIZE]
#
# SIZE is 4G by default. nginx serves the file, with no hash and no limit on its link. A time runs until the last peer is done.
# libtorrent is given the piece hashes, and does not sync its copies. rsync needs its own daemon at the source.
# The script needs root, nginx, tc, openssl and python3, and each tool that it is to run.
#
#   PEERS   default 4, and at most 250
#   MBIT    the speed of each peer's link (default 25000)
#   TOOLS   any of "mete libtorrent rsync" (default "mete")
#   NIGHTS  default "first". With "first changed" a second night follows, when 1% of the file is new and the rest has moved.
#   WORK    where the source and the copies go (default /dev/shm)
#   DISK    "ext4" or "xfs" gives each peer such a file system, on a loop device in WORK
set -euo pipefail
[[ ${ISOLATED:-} ]] || ISOLATED=1 exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
here=$(realpath "$(dirname "$0")")
# shellcheck source=bench/hosts.sh
. "$here/hosts.sh"
declare -A programs=([mete]=$(realpath "$1") [libtorrent]=$here/torrent.py)
bytes=$(numfmt --from=si "${2:-4G}") peers=${PEERS:-4} mbit=${MBIT:-25000} url=http://10.0.0.1/tree/file

# Whatever is mounted or started from here on ends with the namespaces.
work=$(mktemp -d -p "${WORK:-/dev/shm}")
trap 'umount --lazy --quiet "$work"/disk/* || true; rm -rf "$work"' EXIT
cd "$work"
mkdir source versions

for i in $(seq "$peers"); do
	mkdir -p "disk/$i"
	[[ ${DISK:-} ]] || continue
	truncate -s $((bytes * $(wc -w <<<"${NIGHTS:-first}") * 11 / 10 + 10 ** 9)) "image.$i"
	"mkfs.$DISK" -q "image.$i"
	dd if="image.$i" of="image.$i" bs=2M conv=notrunc status=none # so that finding room for it is not timed
	mount -o loop "image.$i" "disk/$i"
done

head -c "$bytes" /dev/zero | openssl enc -aes-128-ctr -K "$(openssl rand -hex 16)" -iv "$(openssl rand -hex 16)" >versions/first
touch -d '2 hours ago' versions/first
if [[ ${NIGHTS:-} == *changed ]]; then
	python3 - <<-'PYTHON'
		import os, random
		size = os.path.getsize("versions/first")
		with open("versions/first", "rb") as old, open("versions/changed", "wb") as new:
		    for edit, place in enumerate(sorted(random.sample(range(size), 60))):
		        new.write(old.read(max(0, place - old.tell())))
		        length = random.randrange(size // 2500)
		        if edit % 6 != 0:  # Of six edits, one only removes bytes and one only adds them.
		            new.write(os.urandom(length))
		        if edit % 6 != 1:
		            old.seek(length, os.SEEK_CUR)
		    new.write(old.read())
	PYTHON
	touch -d '1 hour ago' versions/changed
fi

hosts "$peers" "${mbit}mbit"
serve "$work/source" &
ports=(80)
if [[ ${TOOLS:=mete} == *rsync* ]]; then
	printf 'uid = 0\nuse chroot = no\nreverse lookup = no\nlisten backlog = 256\n[source]\npath = %s/source\n' "$work" >rsyncd.conf
	ip netns exec host0 rsync --daemon --no-detach --config rsyncd.conf </dev/null &
	ports+=(873)
fi
for port in "${ports[@]}"; do
	ip netns exec host0 timeout 10 bash -c "until : </dev/tcp/10.0.0.1/$port; do sleep 0.1; done" 2>/dev/null
done

# These are variables, not flags, so that builds from before they existed can run too.
export METE_TRUST_MTIME=true METE_READ_TWICE=never

# copy TOOL PEER prints a "done" event once that peer has the file. Peers of a swarm then stay to serve the others.
copy() {
	local on=(ip netns exec "host$2") out=disk/$2/out/file
	local get=(get "$url" --fleet fleet/fleet.json --key "fleet/keys/$2.key" --out "$out" --faults crash --linger 1h --json)
	case $1 in
	mete) exec "${on[@]}" "${programs[mete]}" "${get[@]}" ;;
	libtorrent) exec "${on[@]}" "${programs[libtorrent]}" "${get[@]}" --readers "$peers" ;;
	rsync) "${on[@]}" rsync --times --fsync --mkpath rsync://10.0.0.1/source/file "$out" && echo '{"event":"done"}' ;;
	esac
}

# counters prints the time, the whole machine's processor seconds, and the bytes that the source has sent.
counters() {
	awk -v now="$EPOCHREALTIME" '$1 == "cpu" { cpu = ($2 + $3 + $4 + $7 + $8) / 100 } $1 == "port0:" { printf "%s %.2f %s\n", now, cpu, $2 }' /proc/stat /proc/net/dev
}

for tool in $TOOLS; do
	for night in ${NIGHTS:-first}; do
		ln -f "versions/$night" source/file
		case $tool-$night in
		mete-first) "${programs[mete]}" fleet init <(roster "$peers") --dir fleet &>/dev/null ;;
		libtorrent-*) ip netns exec host0 "${programs[libtorrent]}" fleet init <(roster "$peers") --dir fleet --source $url ;;
		esac
		counters >used
		copiers=() watchers=()
		for i in $(seq "$peers"); do
			: >"events.$i"
			copy "$tool" "$i" >>"events.$i" 2>"log.$i" &
			copiers[i]=$!
			grep -q '"event":"done"' <(tail -f -n +1 -s 0.02 --pid $! "events.$i") &
			watchers[i]=$!
		done
		for i in $(seq "$peers"); do wait "${watchers[i]}" || { tail "log.$i" >&2 && exit 1; }; done
		counters >>used
		kill "${copiers[@]}" 2>/dev/null || true
		wait "${copiers[@]}" 2>/dev/null || true
		seq "$peers" | xargs -P 8 -I {} cmp source/file disk/{}/out/file
		awk -v what="$tool, $night:" -v bytes="$bytes" -v mbit="$mbit" -v peers="$peers" 'NR == 1 { split($0, was) } END {
			printf "%-22s %6.2f s, %5.2f floors, %4.1f core-s/GB, the source sent %.2f copies\n", what, $1 - was[1],
				($1 - was[1]) * mbit * 125000 / bytes, ($2 - was[2]) * 1e9 / bytes / peers, ($3 - was[3]) / bytes }' used
	done
	rm -rf disk/*/out fleet
done

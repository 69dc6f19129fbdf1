#!/usr/bin/env bash
# Times a tree of many small files to three peers, with mete and with rsync -c, and checks every copy.
#
#   bench/many-files.sh METE [FILES]
#
# FILES is 100000 by default. Their sizes are log-normal, ten to a folder. nginx serves mete, and an rsync
# daemon serves rsync, both on the loopback of a new network namespace. It needs root, nginx, rsync, b3sum, python3 and GNU time.
#
#   WORK    where the source and the copies go (default /dev/shm). A million files need 40 GB.
#   OUT     where the copies go instead
#   MEDIAN  the median size in bytes (default 1000, for a mean of 4,600)
#   VAULT   how mete gets the tree: "web" (the default), "sealed" (with --seal), "release" (a repository), or "folder" (no server)
#   TOOLS   default "mete rsync"; "agent" keeps mete agent running through the nights, and times each until all have switched
#   NIGHTS  default "first same changed"; on the last, 1% of the files have changed
#   PEERS   default 3
set -euo pipefail
[[ ${ISOLATED:-} ]] || ISOLATED=1 exec unshare --net "$0" "$@"
ip link set lo up
mete=$(realpath "$1") files=${2:-100000} peers=${PEERS:-3} port=18400
work=$(mktemp -d -p "${WORK:-/dev/shm}")
out=$(mktemp -d -p "${OUT:-$work}")
servers=()
remove() { find "$@" -mindepth 3 -maxdepth 3 -print0 | xargs -0r -n 1 -P 16 rm -rf && rm -rf "$@"; }
stop_agents() {
	for file in "$work"/agent.*; do
		[[ -e $file ]] || continue
		kill "$(<"$file")" && tail --pid "$(<"$file")" -f /dev/null
		rm "$file"
	done
}
trap 'stop_agents; kill "${servers[@]}"; remove "$out"; remove "$work"' EXIT
cd "$work"

# write STEP EXTRA writes every STEPth file with new bytes, and EXTRA more of them.
write() {
	python3 - "$files" "${MEDIAN:-1000}" "$@" <<-'PYTHON'
		import math, os, random, sys, time
		files, median, step, extra = map(int, sys.argv[1:])
		folders, workers, then = ["source/tree/"], 8, time.time() - 3600
		for i in range(1, files // 10):
		    folders.append(f"{folders[(i - 1) // 6]}package{i}/")
		for worker in range(workers):
		    if os.fork() == 0:
		        r = random.Random(worker)
		        for i in range(worker, files, workers):
		            folder, size = r.choice(folders), min(int(r.lognormvariate(math.log(median), 1.75)), 10**8)
		            if i % step == 0:
		                os.makedirs(folder, exist_ok=True)
		                with open(f"{folder}module{i}.py", "wb", buffering=0) as f:
		                    f.write(os.urandom(size + extra))
		                    os.utime(f.fileno(), (then, then))
		        os._exit(0)
		sys.exit(any(os.wait()[1] for _ in range(workers)))
	PYTHON
}

digest() { (cd "$1" && find . -type f -print0 | xargs -0 -n 500 -P 8 b3sum --no-mmap --num-threads 1 | LC_ALL=C sort | b3sum); }

write 1 0
cat >nginx.conf <<END
user root; daemon off; worker_processes 3; pid nginx.pid; events { worker_connections 4096; }
http { access_log off; log_not_found off; root source; autoindex on; autoindex_format json; keepalive_requests 10000000; server { listen 127.0.0.1:$port reuseport; } }
END
printf 'uid = 0\nuse chroot = no\nreverse lookup = no\n[source]\npath = %s/source\n' "$work" >rsyncd.conf
nginx -p "$work" -c nginx.conf -e stderr &
servers+=($!)
rsync --daemon --no-detach --address 127.0.0.1 --port $((port + 1)) --config rsyncd.conf </dev/null &
servers+=($!)
for i in $(seq "$peers"); do echo "$i 127.0.0.1:$((port + 1 + i)) here"; done | "$mete" fleet init - --dir fleet &>/dev/null

case ${VAULT:=web} in
web) vault=("http://127.0.0.1:$port/tree/") ;;
sealed) vault=("http://127.0.0.1:$port/tree/" --seal tree.seal) ;;
release) vault=("http://127.0.0.1:$port/repository/" --release current) ;;
folder) vault=("$work/source/tree/") ;;
esac

terms=(--faults crash --beta 0.34)
export METE_TRUST_MTIME=true METE_NICE=0 # not flags, which the earliest builds would refuse

# copy TOOL PEER makes one durable copy.
copy() {
	local measure=(/usr/bin/time -o "used.$2" -f '%U %S %M')
	if [[ $1 == agent ]]; then
		agent "$2"
	elif [[ $1 == mete ]]; then
		"${measure[@]}" "$mete" get "${vault[@]}" --out "$out/$2" --fleet fleet/fleet.json --key "fleet/keys/$2.key" \
			"${terms[@]}" &>"log.$2" || { tail "log.$2" && false; }
	else
		"${measure[@]}" rsync -ac "rsync://127.0.0.1:$((port + 1))/source/tree/" "$out/$2" && sync -f "$out"
	fi
}

# agent PEER starts that peer's agent on the first night, and waits for it to switch to a new version.
agent() {
	local as=(--fleet fleet/fleet.json --key "fleet/keys/$1.key") was
	was=$(readlink "$out/$1.agent/current" || true)
	if [[ ! $was ]]; then
		ln -s "$1.agent/current" "$out/$1"
		"$mete" agent "${vault[@]}" "${as[@]}" "${terms[@]}" --out "$out/$1.agent" --hard-links --every 1h --settle 0 &>"log.$1" &
		echo $! >"agent.$1"
	fi
	local process ticks
	process=/proc/$(<"agent.$1")
	ticks=$(awk '{ print $14 + $15 }' "$process/stat")
	echo 5 >"$process/clear_refs" # which resets its peak memory
	[[ ! $was || $1 != 1 ]] || "$mete" sync "${as[@]}" &>sync.log
	while [[ $(readlink "$out/$1.agent/current") == "$was" && -e $process ]]; do sleep 0.1; done
	awk -v then="$ticks" 'NR == 1 { printf "%f 0 ", ($14 + $15 - then) / 100 } /^VmHWM/ { print $2 }' "$process"/{stat,status} >"used.$1"
}

# server_ticks prints the processor time of the servers and their children so far.
server_ticks() {
	for pid in "${servers[@]}" $(pgrep -P "${servers[0]}"); do cat "/proc/$pid/stat"; done | awk '{ ticks += $14 + $15 + $16 + $17 } END { print ticks }'
}

want=$(digest source/tree) changes=0
for tool in ${TOOLS:-mete rsync}; do
	for night in ${NIGHTS:-first same changed}; do
		[[ $tool-$night != agent-same ]] || continue
		if [[ $night == changed ]]; then
			write 100 $((++changes))
			want=$(digest source/tree)
		fi
		[[ $tool == rsync || $VAULT != sealed || $night == same ]] || "$mete" seal --from source/tree --out tree.seal &>seal.log || { cat seal.log && false; }
		[[ $tool == rsync || $VAULT != release || $night == same ]] || "$mete" publish source/tree "$work/source/repository" --as "$tool-$night" --peers "$peers" &>seal.log || { cat seal.log && false; }
		began=$EPOCHREALTIME served=$(server_ticks) copies=()
		for i in $(seq "$peers"); do
			copy "$tool" "$i" &
			copies+=($!)
		done
		for copier in "${copies[@]}"; do wait "$copier"; done
		awk -v what="$tool, $files files, $night:" -v began="$began" -v ended="$EPOCHREALTIME" -v served=$(($(server_ticks) - served)) '{ cpu += $1 + $2; if ($3 > peak) peak = $3 }
			END { printf "%-32s %6.1f s, %6.1f processor s, %4d MiB at most; servers %.1f processor s\n", what, ended - began, cpu, peak / 1024, served / 100 }' used.*
		for i in $(seq "$peers"); do
			[[ $(digest "$out/$i") == "$want" ]] || { echo "copy $i is wrong" >&2 && exit 1; }
		done
	done
	stop_agents
	remove "$out" && mkdir "$out"
done

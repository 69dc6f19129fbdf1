#!/bin/bash
# small-files.sh METE FOLDER [TOOL...] times copies of 50,000 files of up to 8 kB from nginx, on loopback.
# It keeps the files and the copies in FOLDER, as deleting them would slow the next run.
# A tool is mete, rclone (as it comes) or rclone16 (with as many connections as mete has).
# mete's copy is durable when it exits, so each time includes a sync of the disk.
set -e
mete=$(realpath "$1") work=$(realpath "$2") tools=${*:3}
trap 'kill $server' EXIT
cd "$work"
[ -d www ] || python3 - <<'END'
import os, random
random.seed(1)
for folder in range(500):
    os.makedirs(f"www/{folder}")
    for name in range(100):
        with open(f"www/{folder}/{name}", "wb") as f:
            f.write(random.randbytes(random.randint(1, 8000)))
END
cat > nginx.conf <<END
user $(id -un); daemon off; worker_processes 4; pid pid; events {}
http {
    access_log off; root www; autoindex on;
    server { listen 127.0.0.1:8471; autoindex_format json; }
    server { listen 127.0.0.1:8472; }
}
END
nginx -p "$work" -c nginx.conf -e errors & server=$!
echo 'a 127.0.0.1:8473 here' > hosts
[ -f fleet.json ] || "$mete" fleet init hosts --dir . 2>/dev/null

for tool in ${tools:-mete rclone rclone16}; do
    out=$(mktemp -d -p .)/copy
    sync -f .
    began=$EPOCHREALTIME
    case $tool in
    mete) "$mete" get http://127.0.0.1:8471/ --fleet fleet.json --key keys/a.key --out "$out" --trust-mtime --linger 0s 2>&1 | grep -oE '^time=\S+ \S+ msg=(starting|"done)' ;;
    rclone) rclone -q copy --http-url http://127.0.0.1:8472/ :http: "$out" ;;
    rclone16) rclone -q copy --transfers 16 --checkers 16 --http-url http://127.0.0.1:8472/ :http: "$out" ;;
    esac
    copied=$EPOCHREALTIME
    sync -f .
    awk "BEGIN { printf \"$tool: %.1f s, of which %.1f for the last sync\n\", $EPOCHREALTIME - $began, $EPOCHREALTIME - $copied }"
    diff -r www "$out"
done

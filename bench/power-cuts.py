#!/usr/bin/env python3
"""Kills mete, or cuts its disk's power, at random moments while it syncs a large tree, and checks what is left.

    bench/power-cuts.py METE [FILES [NIGHTS [SEED]]]

After each fault the output must be one whole version. No chunk that was reported as saved may be asked for again, and
nor may an unchanged file. nginx serves the tree in a new network namespace, and the copy is on an ext4 image of its own,
which is shut down without flushing its journal. It needs root, nginx, b3sum, and 20 kB in TMPDIR for each file.
"""
import fcntl, json, os, random, socket, struct, subprocess, sys, tempfile, time

CHUNK = 10000
SHUTDOWN, NO_FLUSH = 0x8004587D, 2
NGINX = """user root; daemon off; pid nginx.pid; events { worker_connections 4096; }
http { log_format reads '$uri $http_range'; access_log reads reads if=$http_range; log_not_found off;
  root source; autoindex on; autoindex_format json; keepalive_requests 10000000; server { listen 127.0.0.1:18400; } }"""


def sh(command):
    return subprocess.run(["bash", "-o", "pipefail", "-c", command], check=True, stdout=subprocess.PIPE).stdout


def digest(tree):
    if os.path.exists(tree):
        return sh(f"cd {tree} && find . -type f -print0 | xargs -0 -n 40 -P 8 b3sum --no-mmap --num-threads 1 | LC_ALL=C sort | b3sum")


def write(sizes, names, night):
    for name in names:
        path, sizes[name] = "source/tree/" + name, min(int(random.lognormvariate(6.5, 1.75)), 10**7)
        os.makedirs(os.path.dirname(path), exist_ok=True)
        with open(path, "wb") as f:
            f.write(random.randbytes(sizes[name]))
        os.utime(path, (1.6e9 + night,) * 2)


def first_chunks(sizes):
    first, count = {}, 0
    for name in sorted(sizes):
        first[name], count = count, count - -sizes[name] // CHUNK
    return first


def run(mete, seconds):
    """Runs mete and a fresh nginx. Returns the fault that ended it after so long, or None if it finished."""
    open("reads", "w").close()
    nginx = subprocess.Popen(["nginx", "-p", ".", "-c", "nginx.conf", "-e", "stderr"])
    while nginx.poll() is None and socket.socket().connect_ex(("127.0.0.1", 18400)):
        time.sleep(0.01)
    with open("events", "w") as events, open("log", "w") as log:
        peer = subprocess.Popen([mete, "get", "http://127.0.0.1:18400/tree/", "--out", "disk/copy", "--chunk-size", str(CHUNK),
                                 "--trust-mtime", "--nice", "0", "--json"], stdout=events, stderr=log)
    try:
        assert peer.wait(seconds) == 0, open("log").read()
        return None
    except subprocess.TimeoutExpired:
        fault = random.choice(["kill", "cut"])
        if fault == "cut":
            assert os.path.ismount("disk")
            folder = os.open("disk", os.O_RDONLY)
            fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", NO_FLUSH))
            os.close(folder)
        peer.kill(), peer.wait()
        if fault == "cut":
            sh("umount disk && mount -o loop image disk")
        return fault
    finally:
        nginx.terminate(), nginx.wait()


def play(mete, files, nights):
    folders = [""]
    for i in range(1, files // 10):
        folders.append(f"{folders[(i - 1) // 6]}package{i}/")
    sizes, old, span = {}, None, files / 10000
    for night in range(nights):
        if night:
            for name in random.sample(sorted(sizes), files // 1000):
                os.remove("source/tree/" + name), sizes.pop(name)
        fresh = [f"{random.choice(folders)}module{night}-{i}.py" for i in range(files // 1000 if night else files)]
        changed = fresh + random.sample(sorted(sizes), len(sizes) // 100)
        write(sizes, changed, night)
        changed, first, new, saved, faults = set(changed), first_chunks(sizes), digest("source/tree"), set(), []
        while True:
            began, limit = time.time(), random.uniform(0, span * 1.1 ** len(faults))
            fault = run(mete, limit)
            took = time.time() - began
            for line in open("reads"):
                name, _, wanted = line.strip().removeprefix("/tree/").partition(" bytes=")
                start, end = (first[name] + int(n) // CHUNK for n in wanted.split("-"))
                assert name in changed and saved.isdisjoint(range(start, end + 1)), f"{name} was read again, after {faults}"
            for event in map(json.loads, open("events")):
                for start, end in event["ranges"] if event["event"] == "saved" else ():
                    saved.update(range(start, end))
            now = digest("disk/copy")
            assert now == new or fault and now == old, f"the copy is wrong, after {faults} and {fault}"
            old = now  # so it never goes back
            if not fault:
                break
            faults.append(f"{fault} at {limit:.1f} s ({'switched' if now == new else f'{len(saved)} saved'})")
        span = 1.2 * took
        sh(f"{mete} verify disk/copy 2>&1")
        assert sorted(os.listdir("disk")) == [".copy.mete", "copy", "lost+found"], "something was set aside"
        print(f"night {night + 1}:", ", ".join(faults), flush=True)


if len(sys.argv) < 2:
    sys.exit(__doc__)
if "ISOLATED" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], dict(os.environ, ISOLATED="1"))
mete, numbers = os.path.realpath(sys.argv[1]), [int(n) for n in sys.argv[2:]]
files, nights, seed = numbers + [100000, 10, random.randrange(10**6)][len(numbers):]
print("seed", seed, flush=True), random.seed(seed)
with tempfile.TemporaryDirectory() as work:
    os.chdir(work)
    with open("nginx.conf", "w") as conf:
        conf.write(NGINX)
    sh(f"ip link set lo up && mkdir disk && truncate -s {files * 16 + 200000}K image && mkfs.ext4 -q -N {2 * files} image && mount -o loop image disk")
    try:
        play(mete, files, nights)
    finally:
        sh("umount disk")

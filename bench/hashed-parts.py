#!/usr/bin/env python3
"""Meters the reads of a fleet that gets one S3 object whose parts have SHA-256s, and checks every copy.

    bench/hashed-parts.py METE METE_LAB PEERS PARTS [ATTACKS...]

Three peers in eight are declared liars. Each of ATTACKS is one night: "quiet", or attacks with commas between.
AWS_ENDPOINT_URL must name a store on 127.0.0.1 that has the bucket s3://vault. It needs awscli, and room in TMPDIR for the copies.
"""
import filecmp, json, os, shutil, socket, subprocess, sys, tempfile, threading, time

mete, lab = map(os.path.realpath, sys.argv[1:3])
peers, size = int(sys.argv[3]), int(float(sys.argv[4]) * (8 << 20))
store = ("127.0.0.1", int(os.environ["AWS_ENDPOINT_URL"].removeprefix("http://127.0.0.1:")))
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
names = [f"p{n}" for n in range(peers)]


class Meter:
    """A proxy that counts the bytes that the store sends one reader, headers and all."""

    def __init__(self):
        self.counts, self.listener = [], socket.create_server(("127.0.0.1", 0), backlog=512)
        self.env = os.environ | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.listener.getsockname()[1]}"}
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            reader, server = self.listener.accept()[0], socket.create_connection(store)
            for way in (reader, server, []), (server, reader, self.counts):
                threading.Thread(target=self.pump, args=way, daemon=True).start()

    @staticmethod
    def pump(source, sink, counts):
        try:
            while data := source.recv(1 << 20):
                counts.append(len(data))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def start(command, name, meter, **options):
    flags = f"s3://vault/ref --fleet fleet/fleet.json --key fleet/keys/{name}.key --out out/{name} --faults byzantine --beta 0.375 --json --nice 0"
    return subprocess.Popen(command + flags.split(), env=meter.env, text=True, stderr=open(f"{name}.log", "w"), **options)


def night(attacks, running):
    liars = [] if attacks == "quiet" else names[: peers * 3 // 8]
    if liars:
        running.append(start([lab, "adversary"], liars[0], Meter(), stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        with running[0].stdin as plot:
            json.dump({"Liars": [{"Key": f"fleet/keys/{name}.key", "Attacks": attacks.split(",")} for name in liars]}, plot)
        assert "ready\n" in running[0].stdout, open(f"{liars[0]}.log").read()
    meters, began = {name: Meter() for name in names if name not in liars}, time.time()
    gets = {name: start([mete, "get"], name, meter, stdout=open(f"{name}.json", "w")) for name, meter in meters.items()}
    running += gets.values()
    for name, get in gets.items():
        while (ended := get.poll(), '"event":"done"' not in open(f"{name}.json").read())[1]:
            assert ended is None and time.time() < began + 200, open(f"{name}.log").read()[-2000:]
            time.sleep(0.1)
    seconds, read = time.time() - began, [sum(meter.counts) for meter in meters.values()]
    assert all(filecmp.cmp("ref", f"out/{name}", shallow=False) for name in gets), "a copy is wrong"
    rule = next(e["rule"] for e in map(json.loads, open(f"{names[-1]}.json")) if "rule" in e)
    share = size / (0.625 * peers)
    print(f"{attacks}: {rule} rule, {sum(read) / size:.2f} copies, {sum(read) / len(read) / share:.2f} shares, "
          f"{max(read) / share:.2f} at worst, {seconds:.1f} s", flush=True)


with tempfile.TemporaryDirectory() as work:
    os.chdir(work)
    subprocess.run(f"head -c {size} /dev/urandom >ref && aws s3 cp --quiet --checksum-algorithm SHA256 ref s3://vault/", shell=True, check=True)
    for attacks in sys.argv[5:] or ["quiet"]:
        hosts, running = "".join(f"{name} 127.0.0.1:{18500 + n} here\n" for n, name in enumerate(names)), []
        subprocess.run([mete, "fleet", "init", "-", "--dir", "fleet"], input=hosts, text=True, capture_output=True, check=True)
        os.mkdir("out")
        try:
            night(attacks, running)
        finally:
            for process in running:
                process.kill()
                process.wait()
        shutil.rmtree("out")
        shutil.rmtree("fleet")

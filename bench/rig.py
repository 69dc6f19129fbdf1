"""Holds what the rigs for separate machines share."""
import hashlib
import json
import os
import socket
import subprocess
import time
import urllib.request
from pathlib import Path


def note(log, **fields):
    """Appends a line of JSON to a log, with the time."""
    with open(log, "a") as file:
        print(json.dumps({"t": round(time.time(), 3), **fields}), file=file)


def ask_vault(address, path):
    """Reads a file from `mete vault` as the reader "rig", which no bill counts."""
    request = urllib.request.Request(f"http://{address}/{path}", headers={"Authorization": "Basic cmlnOng="})  # rig:x
    with urllib.request.urlopen(request, timeout=30) as answer:
        return answer.read()


def tree_hash(top):
    """Returns a SHA-256 of the names and bytes of the files under top."""
    whole = hashlib.sha256()
    for path in sorted(path for path in top.rglob("*") if path.is_file()):
        with open(path, "rb") as file:
            whole.update(f"{path.relative_to(top)} {hashlib.file_digest(file, 'sha256').hexdigest()}\n".encode())
    return whole.hexdigest()


def sample_machine(path, work, other_host, child=None, pause=0.5):
    """Logs the counters of the processors, of the link to other_host and of the disk of work, until child ends."""
    route = subprocess.check_output(["ip", "-json", "route", "get", socket.gethostbyname(other_host)])
    link, device = Path("/sys/class/net", json.loads(route)[0]["dev"], "statistics"), os.stat(work).st_dev
    disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    with open(path, "a", buffering=1) as log:
        while not child or child.poll() is None:
            user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
            own = Path(f"/proc/{child.pid if child else 'self'}/stat").read_text().rsplit(")", 1)[1].split()
            io = [int(word) for word in disk.read_text().split()]
            print(f"{time.time():.2f}", user + nice + system + irq + softirq, idle + iowait, steal, int(own[11]) + int(own[12]), int(own[21]) // 256,
                  *(int((link / name).read_text()) // 1000 for name in ("rx_bytes", "tx_bytes")),
                  io[2] * 512 // 1000, io[6] * 512 // 1000, io[0], io[4], io[9], os.cpu_count(), file=log)
            time.sleep(pause)

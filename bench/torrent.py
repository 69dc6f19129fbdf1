#!/usr/bin/env python3
"""libtorrent behind the command line of mete, as a rival for machines.py and nights.py. It needs libtorrent's Python module.

    torrent.py fleet init HOSTS --dir FOLDER --source URL
    torrent.py get URL --fleet FOLDER/fleet.json --key NAME.key --out PATH
    torrent.py make TREE --out FILE
    torrent.py follow URL --hosts HOSTS --name NAME --out FOLDER

`fleet init` and `make` read the data and make the torrent, which is neither timed nor billed.
`follow` keeps FOLDER/tree at the torrent in URL/pointer, whose web seed is URL/tree. It changes the copy in place.
"""
import argparse
import base64
import hashlib
import json
import os
import random
import socket
import time
import urllib.parse
import urllib.request

import libtorrent as lt

PIECE = 1 << 20

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("words", nargs="+")
for flag in "dir source fleet key out faults read-twice linger hosts name".split():
    parser.add_argument("--" + flag)
parser.add_argument("--json", action="store_true")
parser.add_argument("--one-swarm", action="store_true", help="by default each region is a swarm of its own")
parser.add_argument("--readers", type=int, default=1, help="how many peers of a swarm use the vault as a web seed")
parser.add_argument("--neighbours", type=int, default=8)
args = parser.parse_args()


def make_torrent():
    with open(args.words[2]) as lines, urllib.request.urlopen(args.source) as source:
        fleet = {"hosts": [line.split() for line in lines], "size": source.length,
                 "hashes": "".join(hashlib.sha1(piece).hexdigest() for piece in iter(lambda: source.read(PIECE), b""))}
    os.makedirs(args.dir, exist_ok=True)
    with open(args.dir + "/fleet.json", "w") as file:
        json.dump(fleet, file)


def make_tree_torrent():
    files, top = lt.file_storage(), args.words[1]
    paths = sorted(os.path.relpath(f"{folder}/{name}", top) for folder, _, names in os.walk(top) for name in names)
    for path in paths:
        files.add_file("tree/" + path, os.path.getsize(f"{top}/{path}"))
    torrent = lt.create_torrent(files, PIECE, lt.create_torrent.v1_only)
    os.makedirs(top + ".view")
    os.symlink(top, top + ".view/tree")
    lt.set_piece_hashes(torrent, top + ".view")
    with open(args.out, "wb") as file:
        file.write(lt.bencode(torrent.generate()))


def open_session(me):
    return lt.session({
        "listen_interfaces": "%s:%d" % address(me), "enable_dht": False, "enable_lsd": False, "enable_upnp": False,
        "enable_natpmp": False, "enable_outgoing_utp": False, "enable_incoming_utp": False, "ssrf_mitigation": False,
        "allow_multiple_connections_per_ip": True, "unchoke_slots_limit": -1, "min_reconnect_time": 1, "connection_speed": 200, "alert_mask": 0,
        "aio_threads": 4, "hashing_threads": 4, "max_queued_disk_bytes": 128 << 20, "urlseed_max_request_bytes": 16 << 20,
        "request_queue_time": 1, "max_out_request_queue": 4000, "max_allowed_in_request_queue": 4000,
        "send_buffer_watermark": 16 << 20, "send_buffer_low_watermark": 4 << 20})


def download(session, info, folder, hosts, me, web_seed):
    """Returns the torrent once this peer has all of it."""
    swarm = [host for host in hosts if args.one_swarm or host[2] == me[2]]
    torrent = session.add_torrent({"ti": info, "save_path": folder, "flags": lt.torrent_flags.update_subscribe})
    if me in swarm[::max(len(swarm) // args.readers, 1)][:args.readers]:
        torrent.add_url_seed(web_seed)
    others, called = [host for host in swarm if host != me], 0
    while not (status := torrent.status()).is_seeding:
        if status.state == lt.torrent_status.downloading and time.time() > called + 1:
            called = time.time()
            for host in random.sample(others, max(0, min(args.neighbours, len(others)) - status.num_peers)):
                torrent.connect_peer(address(host))
        time.sleep(0.05)
    return torrent


def get():
    with open(args.fleet) as file:
        fleet = json.load(file)
    me = next(host for host in fleet["hosts"] if host[0] + ".key" == os.path.basename(args.key))
    session = open_session(me)
    info = lt.torrent_info({b"info": {b"name": os.path.basename(args.out).encode(), b"length": fleet["size"],
                                      b"piece length": PIECE, b"pieces": bytes.fromhex(fleet["hashes"])}})
    download(session, info, os.path.dirname(args.out), fleet["hosts"], me, args.words[1])
    print('{"event":"done"}', flush=True)
    time.sleep(3600)


def follow():
    with open(args.hosts) as lines:
        hosts = [line.split() for line in lines]
    me, url = next(host for host in hosts if host[0] == args.name), urllib.parse.urlsplit(args.words[1])
    login, server = url.netloc.split("@")
    session, torrent, version = open_session(me), None, None

    def ask(method):
        headers = {"Authorization": "Basic " + base64.b64encode(login.encode()).decode()}
        return urllib.request.urlopen(urllib.request.Request(f"http://{server}{url.path}/pointer", headers=headers, method=method), timeout=5)

    while True:
        try:
            changed = ask("HEAD").headers["ETag"] != version
            answer = changed and ask("GET")
            info = changed and lt.torrent_info(lt.bdecode(answer.read()))
        except OSError:
            changed = False
        if changed:
            version = answer.headers["ETag"]
            print('{"event":"start"}', flush=True)
            if torrent:
                session.remove_torrent(torrent)
            torrent = download(session, info, args.out, hosts, me, args.words[1] + "/")
            print('{"event":"switched"}', flush=True)
        time.sleep(1)


def address(host):
    name, port = host[1].split(":")
    return socket.gethostbyname(name), int(port)


{"fleet": make_torrent, "get": get, "make": make_tree_torrent, "follow": follow}[args.words[0]]()

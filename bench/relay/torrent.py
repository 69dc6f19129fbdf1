#!/usr/bin/python3
"""One of three libtorrent peers in a line, for run.sh:  torrent.py PEER FILE TORRENT PORT

The first makes the torrent. The settings are libtorrent's own for a fast seed, with a
hashing thread for each of eight cores. Nothing is encrypted, and nothing is synced.
"""
import os
import sys
import time

import libtorrent as lt

peer, file, torrent, port = int(sys.argv[1]), sys.argv[2], sys.argv[3], int(sys.argv[4])
folder = os.path.dirname(file)
flags = lt.torrent_flags.disable_pex
if peer == 1:
    flags |= lt.torrent_flags.seed_mode
if peer == 1 and not os.path.exists(torrent):
    files = lt.file_storage()
    lt.add_files(files, file)
    made = lt.create_torrent(files, 1 << 20, lt.create_torrent.v1_only)
    lt.set_piece_hashes(made, folder)
    with open(torrent, "wb") as f:
        f.write(lt.bencode(made.generate()))

session = lt.session(lt.high_performance_seed() | {
    "listen_interfaces": f"127.0.0.1:{port + peer}", "allow_multiple_connections_per_ip": True,
    "enable_dht": False, "enable_lsd": False, "enable_upnp": False, "enable_natpmp": False,
    "enable_outgoing_utp": False, "enable_incoming_utp": False, "unchoke_slots_limit": -1,
    "min_reconnect_time": 0, "hashing_threads": 8, "alert_mask": 0,
})
handle = session.add_torrent({"ti": lt.torrent_info(torrent), "save_path": folder, "flags": flags})
while not (status := handle.status()).is_seeding:
    if peer > 1 and status.num_peers == 0 or peer == 2 and status.num_seeds == 0:
        handle.connect_peer(("127.0.0.1", port + peer - 1))
    time.sleep(0.02)
print('"done"', flush=True)
time.sleep(3600)

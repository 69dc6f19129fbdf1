# Fewer copies between the socket and the disk

## The problem
On `line-rate` mete took 1.2 times the relay's processor time. In a profile of four peers and 1.4 GB, `memmove` was 21% of it, and AES-GCM 16%.
A piece was copied three times on its way out: from its slot, into `crypto/tls`, and out of it. It was copied three times on its way in too.

## Options
| Option | Outcome |
|---|---|
| TLS in the kernel | This kernel has none |
| Records of our own, keyed from the session | The outside prototype gained 3 to 8% so. Not built: the wire would no longer be TLS, and nothing could check it |
| TLS 1.3's own records, sealed and opened by `mesh/record` | Built in db4419e6, and taken out again. `crypto/tls` makes the handshake and gives up the traffic secrets through its key log. The tests put `crypto/tls` at the other end, with AES-128 and ChaCha20. AES-256 is not tested, as two Go programs never choose it |
| Sealing straight from the slot | Not possible: a record's type byte follows its data, and other links read the same slot |
| **Receiving into the slot** | Chosen. The reader looks at a frame's first 16 bytes, and borrows a slot in which the piece lies as it will on the disk. Half of the slots at most are lent, so stalled senders cannot block a write |
| Skipping the slot for received pieces | Not built. It would help only fleets of five or fewer, which do not pass pieces on |
| AES-GCM with the 512-bit instructions | Not tried. Go 1.26 lacks it, and we will not keep a cipher in assembly |

The record layer saved 5% of the processor time, in one run, and no time. That is not worth a part of TLS that only we maintain, and
in which one stray write by `crypto/tls` would repeat a nonce.

## What each gained
Four peers, 1.4 GB, ext4, on four cores of a busy machine, one run each. The relay took 1.93 core-seconds per GB.

| Build | Core-s/GB | Peak MiB | Samples in `memmove` | In AES-GCM |
|---|--:|--:|--:|--:|
| 3ef53098 | 2.66 | 165 | 1,533 | 1,268 |
| With `mesh/record` | 2.52 | 174 | 1,004 | 1,502 |
| And receiving into the slot | 2.41 | 138 | 512 | 1,664 |

On 32 idle cores, in three alternating runs of `line-rate`, the two together took processor time from 1.18 to 1.27 times the relay's down to 1.06 to 1.16.
They gained next to no time, which [the disk sets](serving-from-memory.md).

**A wrong guess.** We expected to save most of the 21%. But a third of the copying that went was waiting for cold memory, and the cipher now waits in its place.

## What is left
With both changes, `ten-gigabit` on tmpfs went from 3.52 and 3.55 core-seconds per GB to 3.39 and 3.47, and **still misses its limit of 3.** A third of that is tmpfs itself.
On a quarter-size copy mete took 3.12, and the relay 3.03.

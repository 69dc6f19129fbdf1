# Fuzzing the core

`FuzzStep` was slow, and a profile said why: 29% of the samples went on deriving the same eight keys again, and 38% on signing and verifying.
The rig now has stand-in keys and signatures. They still bind the signer and the digest, and `ledger` tests the real ones.

| On four busy cores, from an empty corpus | Runs in 20 s |
|---|---|
| Ed25519 | 19,855 to 24,276 |
| Stand-ins, inputs cut at 2,000 bytes, and less garbage collection | 99,974 to 133,636 |

What remains is mostly the core itself, a few hundred steps in each run.

**Speed was not all that it lacked.** Six bugs were planted, and the faster fuzzer missed two in 40 s: a checksum that is never compared, and a farewell
whose signature is not checked. Both showed only at the end of a job, and its moves were of one piece each. With a move that delivers every piece, and
a direct check of farewells, it finds each of the six within 5 s.

Ten minutes on the real core, at 98debbc, were 2,874,328 runs and found nothing. New paths were still turning up at the end.

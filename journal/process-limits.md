# Memory and descriptors belong to the process

## Connections

Thirty datasets of 1,000 files, with a vault 50 ms away, held 6,420 sockets and 306 MiB. With one stock of requests and one bound on idle connections they held 1,171 and 183 MiB.

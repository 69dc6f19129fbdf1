# Admitting nodes that are on no roster

**The problem.** Every node needed its own key and a line in the roster before a job began. A node that was added beside three finished `get`s read its own share and then waited.
[docs/design/admission.md](../docs/design/admission.md) describes what replaced that. The alternatives below were argued, not built.

## Choices

- **A secret is an authority.** Checking an HMAC of the secret would have been a second path through the handshake, and the roster would have had to hold the secret. Now it holds only a public certificate.
- **A node is its certificate and a random number.** The first version named it by its certificate's key. But the pods of a DaemonSet mount one certificate, and would all have been one neighbour, and unable to tell a call to themselves. The price is that places cannot be counted by name.
- **The dataset goes in the TLS server name.** It must be known before the caller's key is judged, since each dataset has its own roster. The job's ID goes first, so that a plain `get` finds its job at an agent that has many.
- **Followers have their own pace.** At the common 50 handshakes a second, 10,000 followers that each ask four of 64 members would wait 12 s, and members' calls would queue behind them.
- **A refusal has no message of its own.** One would cost every link a round trip. The caller learns from TLS only that it was refused, checks what it can against its own roster, and the other end logs the exact cause.
- **A `get` changes roster only when it meets a node that has.** Changing on the edit alone would restart tonight's job for hosts that are added for tomorrow. It then excuses old members that it was not waiting for, or those that had finished and left would be waited for without end.
- **Status crawls.** Having followers report to members would cost traffic while nobody looks. The price is that a follower which cannot be called is not shown.
- **A late agent asks only agents.** A `get` waits for nothing to settle, so its being on a job says nothing of the upload.

## Mistakes

- The list of followers was first sorted and copied for each asker. Hostile followers could have used that to take most of a core and gigabytes. All askers now share one answer for 5 s.
- Authorities were first told from members, in the record of who may see the last version, by the count of peers alone. A test whose job had more keys than peers showed that this failed open. A 0 now parts them.
- A roster of one needed no `--faults`, which would have trusted its followers unasked. It now does if it admits any.

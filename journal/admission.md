# Admitting nodes that are on no roster

**The problem.** Every node needed its own key and a line in the roster before a job began. A node that was added beside three finished `get`s read its own share and then waited.
[docs/design/admission.md](../docs/design/security.md#admission) describes what replaced that. The alternatives below were argued, not built.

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

## The rules in detail

### Who is at the other end

| Node | Presents | Is known by | May |
|---|---|---|---|
| Member of a roster | A self-signed certificate | Its key alone, at both ends of a call. Names and dates are ignored | Everything |
| Follower | A chain of up to 5 certificates, 8 KiB and 100 names | An authority in the roster's `trust`, and a name that matches its `followers` | Exchange pieces, and ask for status |
| Viewer | The same | A name that matches its `viewers` | Ask for status |

A secret takes the same path. HKDF turns it into an authority's Ed25519 key, whose certificate goes
in the roster. Each process makes a new key and signs its own certificate. Its name and dates are
its own choice, so neither `deny` nor a clock applies to it. With no roster, a node trusts its own
secret's authority and nothing else, and every node is a follower as far as TLS goes.

Nodes may share a certificate, as the pods of a DaemonSet do. Each process therefore sends a random
number in its handshake, and is known as `NAME#TAG`, where the tag hashes that number and the key.
A hostile follower can change its tag at will, so the bounds on followers' links do not count by name.

A name is shown with every byte that could steer a terminal or a shell written as `%XX`. One of over
200 characters is cut, and ends in a hash. `mete fleet deny` takes a name as it is shown.

### While a job runs

A job numbers its members by the roster that it began with. Admission follows the files instead,
which are read every five seconds. A connection ends when its member's key has left the roster, its
chain is no longer admitted, or a certificate in that chain has expired. A file that cannot be read,
or a new certificate that the roster would refuse, leaves the last good one in use. Revocation lists
and OCSP are not consulted.

Deltas can reveal the previous version. So a follower's link uses that version only if its
authority, with the same patterns, was trusted when the job that synced it began.

A member is called at the address that the latest roster gives its key.

A `get` moves to a roster with other members only after it has met another job, or has been called
by a new member, as that member's signed token proves, or has stalled with too few members in reach.
Where claims are signed, an unfinished node refuses the signatures of a removed key, whoever passes
them on, and asks for none. A member's `get` that is sent one all the same moves at once. There, a follower does not move for another follower's sake,
nor for a stall alone while more than f of its members are still on the roster. It then calls the new members, and moves if one answers.
It takes [its waits](partners.md#the-rules-in-detail) along. `--linger` and `--timeout` do not start again.

### One port

The TLS server name holds the start of the job's ID and a hash of the dataset's name. A call goes to
the dataset with that name or, if it gives none, that job, and is judged by that dataset's roster. A
node with one unnamed dataset takes every call.

A job's ID covers no host, and two servers can agree in paths, sizes and ETags by accident. So it
covers the dataset's name, unless hashes or a seal name every file. A node that joins such a dataset
needs `--dataset NAME`.

The first ALPN name gives a call's purpose. The second is a member's signed token, or
`mete-follower`. Calls of the second kind have 512 places for handshakes, and are answered at 250 a
second after a burst of 512. They take nothing from the members' places or pace.

Followers' addresses are other nodes' word. A node refuses to dial one that is, or resolves to, a
link-local, multicast or unspecified address. Through `--peer-proxy` it can check only literals. To
any other address it sends no more than a TLS hello until an admitted node has answered.
If a member answers at an address that is in neither the roster nor `--join`, the caller hangs up,
since a follower may be relaying the call. A [lane](lanes.md#the-rules-in-detail) is taken only from the node at
the other end of its link.

### Saying why

| Cause | Found | Result |
|---|---|---|
| Its own roster refuses the node's secret or certificate | At the start | Status 1, with the reason |
| Another node's roster refuses it | On a call | Both log a warning, at most once in ten minutes for each cause. The caller's `waiting` events repeat it |
| Another `--members` | In the greeting | A `mismatch` event with both numbers |

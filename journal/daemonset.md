# The DaemonSet's first run

There was no kubelet, so a script stood in for it. Kubernetes 1.37's API server, controllers and scheduler took `deploy/daemonset.yaml` as it is, and made ten pods.
The script ran each under crun with the pod's own arguments, variables and volumes, in an empty read-only root, with no capabilities and a network of its own. It gave each pod's address to the API
two seconds late, and answered DNS from the real EndpointSlices. The vault was versitygw, with 40 MB.

| Step | Result |
|---|---|
| Eight pods start | Exact after 32 s, of which 30 are `--settle`; 1.00 copies read |
| Two more | Exact after 2 s, with no read |
| A pod is replaced, a file is replaced, and `mete sync` is run in a pod | All ten exact after 2 s |
| `mete status --wait` in a pod, with no other flag | 10 done |

It showed that each pod warned that it could not note its disk, and had no `/tmp`. Both manifests now have volumes for those. Reading the lookup code showed that a `--join` name which
had never resolved got no warning.

A second run, on cores that simulations kept full, took 38, 8 and 32 s, and a DNS query timed out in it.
The roster's manifest passed only the server's strict validation. The Dockerfile, seccomp, limits and a real CNI were not tried.

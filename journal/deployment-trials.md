# Trials of the deployment files

This is what had been tried of the files in `deploy/` as of release 991d55c, and what had not.

| | Checked | Not run |
|---|---|---|
| Slurm | Under Slurm 22.05, on four nodes in network namespaces with their own disks: four exact copies for one copy's reads (two where files are read twice), and none for a second job; nodes that were killed or cut off | more nodes; any other release of Slurm |
| systemd | `systemd-analyze verify` (252); agents run by hand with the unit's config file | the unit under a running systemd, so its sandbox is untried |
| Kubernetes | The manifest decodes strictly into the API's types (v0.37) | any cluster; the image's build; the commands above |
| Releases | All four build; linux/amd64 runs, and built twice gives the same bytes | the other three programs |

# An example of a pod that reads the dataset, beside daemonset.yaml or daemonset-roster.yaml.
# The pod waits until the agent on its own node has a copy.

apiVersion: v1
kind: Pod
metadata:
  name: mete-reader
spec:
  restartPolicy: Never
  initContainers:
    - name: wait-for-data
      image: busybox
      command: [sh, -c, "until [ -e /mete/data/current ]; do sleep 1; done"]
      volumeMounts: &data
        - {name: mete, mountPath: /mete, readOnly: true}
  containers:
    - name: job
      image: busybox
      # The job enters the version first, so that a new release cannot change its files in mid-run.
      # The shared lock keeps the agent from removing that version until the job ends.
      command: [sh, -c, "cd -P /mete/data/current && exec flock -s . ls -R"]
      volumeMounts: *data
  volumes:
    - name: mete
      hostPath: {path: /var/lib/mete, type: DirectoryOrCreate}

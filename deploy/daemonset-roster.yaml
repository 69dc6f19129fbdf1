# Runs `mete agent` on every node of a roster, for nodes that may lie. The dataset is at /var/lib/mete/data/current.
# docs/deployment.md says how to enrol the nodes. Change the image and the URL.

apiVersion: v1
kind: ConfigMap
metadata:
  name: mete
data:
  VAULT_URL: s3://archive/grch38/
  # Unless every file has a hash or a seal, say what peers may do: crash trusts them all, and byzantine costs more.
  # METE_FAULTS: crash
  METE_BETA: "0.3"
  # A large fleet with liars and no hash needs a new seed before each version: put the line
  # from 'mete fleet seed' in the ConfigMap mete-roster, under the key seed, at most two hours before.
  # METE_SEED_FILE: /roster/seed
  METE_LOG_FORMAT: json
  METE_METRICS: "0.0.0.0:7948"
  METE_HARD_LINKS: "true" # saves a copy for each version; other pods must mount the data read-only
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: mete
spec:
  selector:
    matchLabels: {app: mete}
  updateStrategy:
    rollingUpdate: {maxUnavailable: 10%} # keep it well below beta
  template:
    metadata:
      labels: {app: mete}
    spec:
      # The roster names nodes, whose addresses outlive any pod's.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      enableServiceLinks: false
      tolerations: # Nodes that are reserved for some jobs, as those with GPUs are, need the data too.
        - {operator: Exists, effect: NoSchedule}
      initContainers:
        # Makes the node's key once, and logs its public half. A Secret with
        # every key in it would let one compromised node speak for them all.
        - name: keygen
          image: registry.example/mete:v1.0.0
          args: [fleet, keygen, /key/peer.key]
          volumeMounts:
            - {name: key, mountPath: /key}
          securityContext: &confined # root, since the kubelet makes the host's folders as root
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
      containers:
        - name: mete
          image: registry.example/mete:v1.0.0
          args: [agent, $(VAULT_URL)]
          env:
            - {name: METE_FLEET, value: /roster/fleet.json}
            - {name: METE_KEY, value: /key/peer.key}
            - {name: METE_OUT, value: /var/lib/mete/data}
            - {name: XDG_STATE_HOME, value: /state}
          envFrom:
            - configMapRef: {name: mete}
            # METE_VAULT_CREDENTIALS, or the AWS_ variables.
            - secretRef: {name: mete-vault, optional: true}
          ports:
            - {name: peers, containerPort: 7946}
            - {name: metrics, containerPort: 7948}
          readinessProbe:
            httpGet: {path: /ready, port: metrics}
          resources:
            requests: {cpu: 250m, memory: 256Mi}
          volumeMounts:
            - {name: roster, mountPath: /roster, readOnly: true}
            - {name: key, mountPath: /key, readOnly: true}
            - {name: data, mountPath: /var/lib/mete}
            - {name: state, mountPath: /state}
            - {name: tmp, mountPath: /tmp}
          securityContext: *confined
      volumes:
        - name: roster # optional, so that keygen can run before there is one
          configMap: {name: mete-roster, optional: true}
        - name: key
          hostPath: {path: /var/lib/mete-key, type: DirectoryOrCreate}
        - name: data
          hostPath: {path: /var/lib/mete, type: DirectoryOrCreate}
        - name: state # notes which disk the data is on, so it must not be on that disk
          hostPath: {path: /var/lib/mete-state, type: DirectoryOrCreate}
        - name: tmp # for long listings
          emptyDir: {}

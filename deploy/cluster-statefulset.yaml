# A cluster of three members for Kubernetes. docs/cluster-runbooks.md has the steps.
apiVersion: v1
kind: ConfigMap
metadata:
  name: keysweep-cluster
data:
  cluster.yaml: |
    cluster: https://s3.example.org/my-bucket/keysweep
    bootstrap: amino
    api: 0.0.0.0:5301
    listen: [/ip4/0.0.0.0/tcp/4301, /ip4/0.0.0.0/udp/4301/quic-v1]
    log-format: json
    providers:
      - name: main
        identity-file: /etc/keysweep/identities/main.key
        shards: 16
        announce-addr: [/dns4/gateway.example.org/tcp/443/tls/http]
---
apiVersion: v1
kind: Service
metadata:
  name: keysweep-cluster
spec:
  # Clients list the pods: keysweep-cluster-0.keysweep-cluster:5301, and so on.
  clusterIP: None
  # A member is not ready before the others have reached it.
  publishNotReadyAddresses: true
  selector: {app: keysweep-cluster}
  ports:
    - {name: api, port: 5301}
    - {name: member, port: 6301}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: keysweep-cluster
spec:
  # A shard has two copies.
  maxUnavailable: 1
  selector:
    matchLabels: {app: keysweep-cluster}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keysweep-cluster
spec:
  serviceName: keysweep-cluster
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: keysweep-cluster}
  template:
    metadata:
      labels: {app: keysweep-cluster}
    spec:
      automountServiceAccountToken: false
      # Kubernetes would define KEYSWEEP_* variables, which look like settings.
      enableServiceLinks: false
      # A member hands its shards over before it exits.
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # Peers limit connections per IP address, so each member needs a machine with its own public address.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: keysweep-cluster}
      containers:
        - name: keysweep
          image: registry.example.org/keysweep:VERSION
          args:
            - serve
            - --config=/etc/keysweep/config/cluster.yaml
            - --member-addr=$(POD_NAME).keysweep-cluster:6301
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          # KEYSWEEP_API_TOKEN, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
          envFrom:
            - secretRef: {name: keysweep-cluster}
          ports:
            - {name: api, containerPort: 5301}
            - {name: member, containerPort: 6301}
            - {name: p2p-tcp, containerPort: 4301, hostPort: 4301}
            - {name: p2p-quic, containerPort: 4301, hostPort: 4301, protocol: UDP}
          # A rolling update stops the next member only once every shard has its follower again. A restore can take hours.
          startupProbe:
            httpGet: {path: "/readyz?settled=true", port: api}
            timeoutSeconds: 5
            failureThreshold: 8640
          livenessProbe:
            httpGet: {path: /healthz, port: api}
            timeoutSeconds: 5
            failureThreshold: 6
          # The threshold outlasts a failover.
          readinessProbe:
            httpGet: {path: /readyz, port: api}
            timeoutSeconds: 5
            failureThreshold: 4
          # For a member that owns 900 million keys, and follows as many.
          resources:
            requests: {cpu: "4", memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/keysweep}
            - {name: config, mountPath: /etc/keysweep/config, readOnly: true}
            - {name: identities, mountPath: /etc/keysweep/identities, readOnly: true}
      volumes:
        - name: config
          configMap: {name: keysweep-cluster}
        - name: identities
          secret: {secretName: keysweep-identities, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 400Gi}

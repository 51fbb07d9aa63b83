# An example fleet for Kubernetes. docs/installation.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: keysweep
spec:
  # Each node has its own keys, so clients address one pod: keysweep-0.keysweep:5301.
  clusterIP: None
  # A node that is not ready must still take provides and an operator's commands.
  publishNotReadyAddresses: true
  selector: {app: keysweep}
  ports:
    - {name: api, port: 5301}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keysweep
spec:
  serviceName: keysweep
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: keysweep}
  template:
    metadata:
      labels: {app: keysweep}
    spec:
      automountServiceAccountToken: false
      # Kubernetes would define KEYSWEEP_* variables, which look like settings.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # Peers limit connections per IP address, so each node needs a machine with its own public address.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: keysweep}
      containers:
        - name: keysweep
          image: registry.example.org/keysweep:VERSION
          args:
            - serve
            - --bootstrap=amino
            - --announce-addr=/dns4/gateway.example.org/tcp/443/tls/http
            - --listen=/ip4/0.0.0.0/tcp/4301,/ip4/0.0.0.0/udp/4301/quic-v1
            - --api=0.0.0.0:5301
            - --log-format=json
          env:
            - name: KEYSWEEP_API_READ_TOKEN
              valueFrom:
                secretKeyRef: {name: keysweep, key: api-read-token, optional: true}
            - name: KEYSWEEP_API_TOKEN
              valueFrom:
                secretKeyRef: {name: keysweep, key: api-token}
          ports:
            - {name: api, containerPort: 5301}
            - {name: p2p-tcp, containerPort: 4301, hostPort: 4301}
            - {name: p2p-quic, containerPort: 4301, hostPort: 4301, protocol: UDP}
          startupProbe:
            httpGet: {path: /healthz, port: api}
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: api}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: api}
            timeoutSeconds: 5
          # For 900 million keys: see "Sizing" in docs/operations.md.
          resources:
            requests: {cpu: "4", memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/keysweep}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 150Gi}

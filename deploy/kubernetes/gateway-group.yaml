# The three gateways of one group. Replace "gateway-0" by gateway-G for group G, and registry.example/signonce by your
# image. Pod gateway-G-N runs node gateway-G-N. docs/deployment.md has the steps.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gateway-0
spec:
  replicas: 3
  serviceName: gateway-0
  # A node becomes ready only with its peers, so all pods start at once. An update still replaces one at a time, and
  # waits until it is ready.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/instance: gateway-0}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: signonce
        app.kubernetes.io/instance: gateway-0
        organization: acquirer
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # SIGTERM stops a node within 20 s.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/instance: gateway-0}
      # The loss of one zone must leave two gateways. Remove this if the Kubernetes cluster has fewer than three zones.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/instance: gateway-0}
      initContainers:
        # It waits for an administrator to copy the node's directory and run 'signonce init'. It never runs that command
        # itself, because only the administrator knows whether an empty volume is new, lost or the wrong one.
        - name: setup
          image: registry.example/signonce
          command:
            - bash
            - -euc
            - |
              trap 'exit 143' TERM
              mkdir -p /var/lib/signonce/config
              [[ -f /var/lib/signonce/data/identity.json ]] || echo "Waiting for 'signonce init'; see docs/deployment.md"
              until [[ -f /var/lib/signonce/data/identity.json ]]; do sleep 2; done
              # fsGroup can make files readable by the group, and a node refuses such a key file.
              chmod -R go= /var/lib/signonce/config
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          resources:
            requests: {cpu: 100m, memory: 1Gi}
            limits: {memory: 1Gi}
          volumeMounts:
            - {name: state, mountPath: /var/lib/signonce}
            - {name: temporary, mountPath: /tmp}
      containers:
        - name: signonce
          image: registry.example/signonce
          ports:
            - {name: rpc, containerPort: 7100}
            - {name: admin, containerPort: 7101}
            - {name: https, containerPort: 7102}
          # Both endpoints wait up to 5 s for the event loop. /livez also succeeds while the node replays its log.
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            periodSeconds: 2
            timeoutSeconds: 6
          livenessProbe:
            httpGet: {path: /livez, port: admin}
            periodSeconds: 10
            timeoutSeconds: 6
            failureThreshold: 12
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # The node derives its heap from the memory limit. It has no CPU limit, because throttling would delay payments.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: state, mountPath: /var/lib/signonce}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: temporary, emptyDir: {}}
  # Use a storage class with a low fsync latency. Never restore or clone a snapshot of one of these volumes.
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gateway-0
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/instance: gateway-0}
---
# The unauthenticated metrics and health endpoints, for use inside the Kubernetes cluster only.
apiVersion: v1
kind: Service
metadata:
  name: gateway-0
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/instance: gateway-0}
  ports:
    - {name: admin, port: 7101}
---
# Clients and peers address each node by its own host name, so each has its own Service. Peers must reach a node before
# it is ready.
apiVersion: v1
kind: Service
metadata:
  name: gateway-0-0
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: gateway-0-0}
  ports:
    - {name: rpc, port: 7100}
    - {name: https, port: 7102}
---
apiVersion: v1
kind: Service
metadata:
  name: gateway-0-1
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: gateway-0-1}
  ports:
    - {name: rpc, port: 7100}
    - {name: https, port: 7102}
---
apiVersion: v1
kind: Service
metadata:
  name: gateway-0-2
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: gateway-0-2}
  ports:
    - {name: rpc, port: 7100}
    - {name: https, port: 7102}

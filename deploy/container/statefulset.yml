# Six hosts, each on a node of its own. docs/containers.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: amalgam
spec:
  clusterIP: None
  # No host is ready before it has reached its peers, so their names must exist earlier.
  publishNotReadyAddresses: true
  selector: { app: amalgam }
  ports:
    - { name: peers, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: amalgam
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: amalgam }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: amalgam
spec:
  serviceName: amalgam
  replicas: 6
  # A host opens only together with its guardians.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: amalgam }
  template:
    metadata:
      labels: { app: amalgam }
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: amalgam }
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      initContainers:
        - name: install
          image: amalgam:0.5.0
          args: [wait]
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: host, mountPath: /var/lib/amalgam }
      # Add your services here. Each mounts `memory`, and sets AMALGAM_SOCKET=/run/amalgam/socket.
      containers:
        - name: amalgam
          image: amalgam:0.5.0
          args: [run]
          securityContext: *confined
          ports:
            - { name: peers, containerPort: 7400 }
            - { name: metrics, containerPort: 9400 }
          startupProbe:
            httpGet: { path: /healthz, port: metrics }
            periodSeconds: 1
            failureThreshold: 3600
          livenessProbe:
            httpGet: { path: /healthz, port: metrics }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /soundz, port: metrics }
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            - { name: host, mountPath: /var/lib/amalgam }
            - { name: memory, mountPath: /run/amalgam }
      volumes:
        # It has the socket and the marker. It outlasts the container, but not the pod.
        - name: memory
          emptyDir: { medium: Memory, sizeLimit: 64Mi }
  volumeClaimTemplates:
    - metadata:
        name: host
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: { storage: 20Gi }

# A store's name is its identity, and peers must find it before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: tributary-store
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tributary, role: store}
  ports:
    - {name: peer, port: 7401}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tributary-store
spec:
  serviceName: tributary-store
  replicas: 3
  # None becomes ready without the others.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: tributary, role: store}
  template:
    metadata:
      labels: {app: tributary, role: store}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tributary, role: store}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: tributary, role: store}
      containers:
        - name: node
          image: tributary
          args:
            - node
            - --advertise=$(POD).tributary-store:7401
            - --zone=$(ZONE)
            - --data-dir=/var/lib/tributary/node
            - --threads=4
            - --cache-memory=1GiB
            - --storage-cache=2GiB
          envFrom:
            - configMapRef: {name: tributary}
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # From 1.35, Kubernetes copies this label from the pod's machine. A store that gets none does not start.
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          ports:
            - {name: sql, containerPort: 7400}
            - {name: peer, containerPort: 7401}
            - {name: http, containerPort: 7402}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          # A restarted store counts toward the budget below, and a rollout goes on, only once it has caught up.
          startupProbe:
            httpGet: {path: /upz, port: http}
            periodSeconds: 2
            failureThreshold: 43200
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tributary}
            - {name: certs, mountPath: /etc/tributary/certs}
            - {name: scratch, mountPath: /tmp}
      volumes:
        - name: certs
          secret: {secretName: tributary-node}
        - name: scratch
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
# Each shard has three replicas, and needs two.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tributary-store
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tributary, role: store}

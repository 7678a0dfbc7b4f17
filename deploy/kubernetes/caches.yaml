# What applications connect to.
apiVersion: v1
kind: Service
metadata:
  name: tributary
spec:
  selector: {app: tributary, role: cache}
  ports:
    - {name: sql, port: 7400}
    - {name: http, port: 7402}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: tributary-cache
spec:
  selector:
    matchLabels: {app: tributary, role: cache}
  template:
    metadata:
      labels: {app: tributary, role: cache}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: tributary
          args:
            - node
            - --role=cache
            - --advertise=$(POD_IP):7401
            - --threads=4
            - --cache-memory=3GiB
            - --storage-cache=1GiB
            # A node that polls looks fully busy to the autoscaler.
            - --no-polling
          envFrom:
            - configMapRef: {name: tributary}
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: {fieldPath: status.podIP}
          ports:
            - {name: sql, containerPort: 7400}
            - {name: peer, containerPort: 7401}
            - {name: http, containerPort: 7402}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 1
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          # The service needs a moment to stop sending it new connections.
          lifecycle:
            preStop:
              sleep: {seconds: 3}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certs, mountPath: /etc/tributary/certs}
      volumes:
        - name: certs
          secret: {secretName: tributary-node}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: tributary-cache
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: tributary-cache}
  minReplicas: 2
  maxReplicas: 20
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: 60}
  # Each node that goes takes its share of the cached keys with it.
  behavior:
    scaleDown:
      policies:
        - {type: Pods, value: 1, periodSeconds: 120}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tributary-cache
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tributary, role: cache}

# Turns the first three stores into a cluster. Running it again changes nothing.
apiVersion: batch/v1
kind: Job
metadata:
  name: tributary-init
spec:
  backoffLimit: 20
  ttlSecondsAfterFinished: 600
  template:
    spec:
      restartPolicy: OnFailure
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: tributary
          args: [init, "--peer=tributary-store-0.tributary-store:7401", --nodes=3, --certs-dir=/etc/tributary/certs]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certs, mountPath: /etc/tributary/certs}
      volumes:
        - name: certs
          secret: {secretName: tributary-admin}

# docs/install.md says how to use this.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [stores.yaml, caches.yaml, init.yaml]
images:
  - name: tributary
    newTag: 0.1.0
configMapGenerator:
  - name: tributary
    literals:
      - TRIBUTARY_JOIN=tributary-store-0.tributary-store:7401,tributary-store-1.tributary-store:7401,tributary-store-2.tributary-store:7401
      - TRIBUTARY_SQL=0.0.0.0:7400
      - TRIBUTARY_PEER=0.0.0.0:7401
      - TRIBUTARY_HTTP=0.0.0.0:7402
      - TRIBUTARY_CERTS_DIR=/etc/tributary/certs

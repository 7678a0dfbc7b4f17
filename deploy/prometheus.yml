rule_files: [alerts.yml]

scrape_configs:
  - job_name: tributary
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/tributary-ca.crt
    # The file is metrics.password, which `tributary certs` makes. Each node needs metrics.verifier.
    basic_auth:
      username: metrics
      password_file: /etc/prometheus/tributary.password
    static_configs:
      - targets: [db1.example.com:7402, db2.example.com:7402, db3.example.com:7402]
      - targets: [cache1.example.com:7402]
        labels: {role: cache}

# Three stores and a cache node on one machine, for trying it: no TLS, no password, and ports on loopback only.
name: tributary

x-image: &image
  image: tributary
  pull_policy: never

x-settings: &settings
  TRIBUTARY_JOIN: store1:7401,store2:7401,store3:7401
  TRIBUTARY_SQL: 0.0.0.0:7400
  TRIBUTARY_PEER: 0.0.0.0:7401
  TRIBUTARY_HTTP: 0.0.0.0:7402
  TRIBUTARY_INSECURE: "true"
  TRIBUTARY_THREADS: "2"

x-node: &node
  <<: *image
  environment: *settings
  restart: unless-stopped
  stop_grace_period: 15s

services:
  store1:
    <<: *node
    command: node --data-dir /var/lib/tributary --advertise store1:7401
    volumes: [store1:/var/lib/tributary]
  store2:
    <<: *node
    command: node --data-dir /var/lib/tributary --advertise store2:7401
    volumes: [store2:/var/lib/tributary]
  store3:
    <<: *node
    command: node --data-dir /var/lib/tributary --advertise store3:7401
    volumes: [store3:/var/lib/tributary]
  cache:
    <<: *node
    command: node --role cache --advertise cache:7401
    ports: ["127.0.0.1:7400:7400", "127.0.0.1:7402:7402"]
  # Running it again changes nothing.
  init:
    <<: *image
    command: init --peer store1:7401 --nodes 3
    restart: on-failure
    depends_on: [store1, store2, store3]

volumes:
  store1:
  store2:
  store3:

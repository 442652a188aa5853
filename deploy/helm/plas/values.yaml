# Quote a name, key or tag that looks like a number, or pass it with --set-string.

image:
  # Build it from deploy/Containerfile.
  repository: plas
  # The chart's appVersion if empty.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# A change of either resizes the running fleet. The chart cannot remove a cell.
cellCount: 1
shardsPerCell: 1

# Each is generated and kept in the Secret RELEASE-credentials if empty.
auth:
  # Authenticates nodes to each other, and can never change.
  secret: ""
  # Maps each key, or sha256:DIGEST, to its tenant. An empty tenant revokes the key.
  # The first entry replaces the generated key.
  apiKeys: {}
  operatorKeys: []
  # The hosts from which a request may make a server fetch media. "*" allows any.
  allowedMediaHosts: []

# By name, the keys of the configuration file's [tenants.NAME], such as
# {evaluation: {service_class: batch, weight: 2}}.
tenants: {}

# Further TOML of the configuration file, such as retention_s and [models].
settings: ""

tls:
  # A Secret with tls.crt, tls.key and ca.crt. Set it at the installation.
  secretName: ""

# With neither a selector nor a DNS name, the engines are simulated.
servers:
  # A label selector of pods, such as app=vllm.
  selector: ""
  # The release's namespace if empty.
  namespace: ""
  port: 8000
  # A URL such as http://vllm.example.com:8000. Each address of its host is a server.
  dns: ""
  # A Secret whose entry api-key is the servers' API key.
  apiKeySecretName: ""

# Every count and size below is per cell.
gateway:
  replicas: 2
  serviceType: ClusterIP
  # Add the size of the request bodies that a gateway has open at once.
  resources: {requests: {cpu: 250m, memory: 256Mi}}

scheduler:
  replicas: 2
  # Further environment variables, such as {name: OTEL_EXPORTER_OTLP_ENDPOINT, value: URL}.
  env: []
  # The memory request defaults to limits.prompt_cache_bytes (2 GiB) of `settings` plus 512Mi, or to
  # 256Mi with simulated engines. A limit must not be below it.
  resources: {requests: {cpu: 250m}}

engine:
  replicas: 2
  # Further options of `plas engine`, such as --server-model=NAME.
  arguments: []
  drainTimeoutSeconds: 120
  # The memory request has the same default as a scheduler's.
  resources: {requests: {cpu: 250m}}

store:
  # Your own PostgreSQL, one URL for each cell, in place of the three members.
  postgresUrls: []
  size: 50Gi
  resources: {requests: {cpu: 250m, memory: 1Gi}}

persistence:
  # If false, the data lasts only as long as the pods. Use that only for a trial.
  enabled: true
  # The cluster's default if empty.
  storageClassName: ""

# `plas init` runs at the installation. Set this for one upgrade if it has not succeeded then.
initialize: false
# If this is the image's tag, a Job runs `plas upgrade --finalize`, after which there is no rollback.
finalizeTag: ""

clusterDomain: cluster.local
nodeSelector: {}
tolerations: []

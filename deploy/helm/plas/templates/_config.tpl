{{/* The configuration file, from `root` and `credentials`. A JSON string is also a TOML string.

Every fleet starts as one cell with one shard and is then resized, so no value must stay fixed. */}}
{{- define "plas.config" -}}
{{- $values := .root.Values -}}
secret = {{ toJson .credentials.secret }}
shard_count = 1
initial_cell_count = 1
{{ $values.settings }}
{{- range $tenant, $settings := $values.tenants }}

[tenants.{{ toJson $tenant }}]
{{- range $key, $value := $settings }}
{{- if $value }}
{{ toJson $key }} = {{ ternary (float64 $value) $value (eq $key "weight") | toJson }}
{{- end }}
{{- end }}
{{- end }}

[auth]
operator_keys = {{ $values.auth.operatorKeys | default (list (get .credentials "operator-key")) | toJson }}

[auth.api_keys]
{{- range $key, $tenant := $values.auth.apiKeys | default (dict (get .credentials "api-key") "default") }}
{{- if $tenant }}
{{ toJson $key }} = {{ toJson $tenant }}
{{- end }}
{{- end }}
{{- if $values.tls.secretName }}

[tls]
certificate_file = "/etc/plas-tls/tls.crt"
key_file = "/etc/plas-tls/tls.key"
ca_file = "/etc/plas-tls/ca.crt"
{{- end }}
{{- range $cell := until (int $values.cellCount) }}

[[cells]]
shard_count = {{ int $values.shardsPerCell }}
schedulers = [
{{- range until (int $values.scheduler.replicas) }}
  "{{ include "plas.host" (dict "root" $.root "role" "scheduler" "cell" $cell "index" .) }}:7100",
{{- end }}
]
{{- if $values.store.postgresUrls }}
store = {{ index $values.store.postgresUrls $cell | toJson }}
{{- else }}
store = "postgres"
store_members = [
{{- range until 3 }}
  { name = "db{{ . }}", host = "{{ include "plas.host" (dict "root" $.root "role" "store" "cell" $cell "index" .) }}" },
{{- end }}
]
{{- end }}
{{- end }}
{{ end }}

{{- $name := printf "%s-credentials" .Release.Name }}
{{- $stored := lookup "v1" "Secret" .Release.Namespace $name | dig "data" dict }}
{{- $credentials := dict }}
{{- range list "secret" "api-key" "operator-key" }}
{{- $_ := set $credentials . (get $stored . | b64dec | default (randAlphaNum 48)) }}
{{- end }}
{{- $_ := set $credentials "secret" (.Values.auth.secret | default $credentials.secret) }}
{{- $cellCount := int .Values.cellCount }}
{{- $config := lookup "v1" "Secret" .Release.Namespace (printf "%s-config" .Release.Name) }}
{{- if lt $cellCount (dig "metadata" "annotations" "plas-cell-count" 1 $config | int) }}
{{- fail "cellCount must be at least 1 and cannot decrease, because each cell stores programs" }}
{{- end }}
{{- if and $config (ne (get $stored "secret" | b64dec) $credentials.secret) }}
{{- fail (printf "auth.secret must equal the entry `secret` of the Secret %s" $name) }}
{{- end }}
{{- if and .Values.store.postgresUrls (ne (len .Values.store.postgresUrls) $cellCount) }}
{{- fail "store.postgresUrls must have one URL for each of the cellCount cells" }}
{{- end }}
{{- if and .Values.auth.apiKeys (not (values .Values.auth.apiKeys | compact)) }}
{{- fail "auth.apiKeys must give at least one key a tenant, or else authentication would be off" }}
{{- end }}
{{- range $key, $tenant := .Values.auth.apiKeys }}
{{- if and $tenant (regexMatch `^(-?[0-9.]+(e[-+][0-9]+)?|true|false)$` $key) }}
{{- fail (printf "a key of tenant %q in auth.apiKeys reads as a number or boolean, which YAML can have changed; write it as sha256:DIGEST" $tenant) }}
{{- end }}
{{- if hasPrefix "=" (default "" $tenant) }}
{{- fail `a tenant in auth.apiKeys starts with "="; in --set, escape each "=" of a key as "\="` }}
{{- end }}
{{- end }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}
  annotations:
    # The stores' volumes outlast the release, and open only with this secret.
    helm.sh/resource-policy: keep
data:
  {{- range $key, $value := $credentials }}
  {{ $key }}: {{ b64enc $value }}
  {{- end }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-config
  annotations:
    plas-cell-count: {{ quote $cellCount }}
data:
  fleet.toml: {{ include "plas.config" (dict "root" . "credentials" $credentials) | b64enc }}

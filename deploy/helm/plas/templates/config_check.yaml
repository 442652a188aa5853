{{- /* Running pods ignore a configuration that does not load or that adds a tenant without a key,
and with it every later revocation. This hook fails the upgrade before that configuration replaces
the current one. */}}
{{- $name := printf "%s-config-check" .Release.Name }}
{{- $context := dict "root" . "role" "config-check" "configName" $name }}
{{- $credentials := dict "secret" "unused" "api-key" (randAlphaNum 48) "operator-key" (randAlphaNum 48) }}
{{- if .Release.IsUpgrade }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-weight: "-1"
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
data:
  fleet.toml: {{ include "plas.config" (dict "root" . "credentials" $credentials) | b64enc }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "plas.labels" $context | nindent 8 }}
    spec:
      restartPolicy: Never
      {{- include "plas.podSpec" $context | nindent 6 }}
          env:
            - {{ include "plas.mediaHostsVariable" . }}
          command: [python, -c]
          args:
            - |
              import contextlib, pathlib, sys, tomllib
              from plas.cli.node_config import load_node_config
              from plas.runtime.reload import check_added_tenants
              path, running_path = map(pathlib.Path, sys.argv[1:])
              running_tenants = {}
              with contextlib.suppress(OSError, ValueError):  # The upgrade can be its repair.
                  running_tenants = tomllib.loads(running_path.read_text()).get("tenants", {})
              check_added_tenants(running_tenants.keys(), load_node_config(path, 0))
            - /etc/plas/fleet.toml
            - /etc/plas-running/fleet.toml
{{- end }}

{{- /* A rollback renders nothing, so it would bypass the check of cellCount in config.yaml.
The hook is that of the target revision, and mounts the configuration of the current one. */}}
{{- $context := dict "root" . "role" "rollback-check" }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-rollback-check
  annotations:
    helm.sh/hook: pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "plas.labels" $context | nindent 8 }}
    spec:
      restartPolicy: Never
      {{- include "plas.podSpec" $context | nindent 6 }}
          command: [python, -c]
          args:
            - |
              import sys, tomllib
              if len(tomllib.load(open(sys.argv[1], "rb"))["cells"]) > int(sys.argv[2]):
                  sys.exit(f"a rollback to cellCount {sys.argv[2]} would delete a cell that can store programs; "
                           "to unlock the release, roll back to its last deployed revision")
            - /etc/plas/fleet.toml
            - {{ int .Values.cellCount | quote }}

{{- /* They are not hooks, because `helm --wait` runs those only once the pods are ready. */}}
{{- $commands := list }}
{{- if or .Release.IsInstall .Values.initialize }}
{{- $commands = append $commands "init" }}
{{- end }}
{{- if or .Release.IsUpgrade (gt (mul .Values.cellCount .Values.shardsPerCell) 1) }}
{{- $commands = append $commands "resize" }}
{{- end }}
{{- if eq (default "" .Values.finalizeTag) (default .Chart.AppVersion .Values.image.tag) }}
{{- $commands = append $commands "upgrade" }}
{{- end }}
{{- range $commands }}
{{- $context := dict "root" $ "role" . }}
{{- $podSpec := include "plas.podSpec" $context }}
---
apiVersion: batch/v1
kind: Job
metadata:
  # A Job is immutable, and runs once for each name.
  name: {{ $.Release.Name }}-{{ . }}-{{ cat $podSpec $.Values.cellCount $.Values.shardsPerCell | sha256sum | trunc 8 }}
spec:
  backoffLimit: 20
  template:
    metadata:
      labels: {{- include "plas.labels" $context | nindent 8 }}
    spec:
      restartPolicy: OnFailure
      {{- $podSpec | nindent 6 }}
          args: [{{ . }}, --config=/etc/plas/fleet.toml{{ if eq . "upgrade" }}, --finalize, --timeout-s=600{{ end }}]
{{- end }}

{{- range $cell := until (int .Values.cellCount) }}
{{- $context := dict "root" $ "role" "scheduler" "cell" $cell "hasData" true "size" "1Gi" }}
---
{{ include "plas.workload" $context }}
  replicas: {{ int $.Values.scheduler.replicas }}
  template:
    metadata:
      labels: {{- include "plas.labels" $context | nindent 8 }}
    spec:
      {{- include "plas.podSpec" $context | nindent 6 }}
          args:
            - scheduler
            - --config=/etc/plas/fleet.toml
            - --cell={{ $cell }}
            - --listen=[$(POD_IP)]:7100
            - --advertise={{ include "plas.host" (merge (dict "index" "$(POD_INDEX)") $context) }}:7100
            - --position-file=/data/position
          env:
            - {{- include "plas.podIpVariable" . | nindent 14 }}
            - {{- include "plas.podIndexVariable" . | nindent 14 }}
            {{- range $.Values.scheduler.env }}
            - {{ toJson . }}
            {{- end }}
          resources: {{ include "plas.resourcesWithCache" $context }}
          # It listens once its store has answered.
          readinessProbe:
            tcpSocket: {port: 7100}
            {{- include "plas.probeSchedule" . | nindent 12 }}
{{- end }}

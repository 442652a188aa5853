{{- range $cell := until (ternary (int .Values.cellCount) 0 (empty .Values.store.postgresUrls)) }}
{{- $context := dict "root" $ "role" "store" "cell" $cell "hasData" true "size" $.Values.store.size }}
---
{{ include "plas.workload" $context }}
  replicas: 3
  template:
    metadata:
      labels: {{- include "plas.labels" $context | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: 60
      {{- include "plas.podSpec" $context | nindent 6 }}
          args:
            - store
            - --config=/etc/plas/fleet.toml
            - --cell={{ $cell }}
            - --member=db$(POD_INDEX)
            - --data-dir=/data/store
            - --readiness-listen=[$(POD_IP)]:7200
          env:
            - {{- include "plas.podIpVariable" . | nindent 14 }}
            - {{- include "plas.podIndexVariable" . | nindent 14 }}
          resources: {{ toJson $.Values.store.resources }}
          readinessProbe:
            httpGet: {path: /ready, port: 7200}
            {{- include "plas.probeSchedule" . | nindent 12 }}
            timeoutSeconds: 5
{{- end }}

{{- range $cell := until (ternary (int .Values.cellCount) 0 (empty .Values.store.postgresUrls)) }}
{{- $context := dict "root" $ "role" "store" "cell" $cell "hasData" true "size" $.Values.store.size }}
---
{{ include "plas.workload" $context }}
  replicas: 3
  # A member accepts connections before it has caught up, and only then may the next one stop.
  minReadySeconds: 30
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
          env:
            - {{- include "plas.podIndexVariable" . | nindent 14 }}
          resources: {{ toJson $.Values.store.resources }}
          readinessProbe:
            exec:
              command: [sh, -c, 'pg_isready --host "$HOSTNAME"']
            periodSeconds: 5
            timeoutSeconds: 5
{{- end }}

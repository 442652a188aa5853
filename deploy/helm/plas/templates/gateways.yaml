{{- $labels := include "plas.labels" (dict "root" . "role" "gateway") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  type: {{ .Values.gateway.serviceType }}
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: api, port: 8000}
{{- range $cell := until (int .Values.cellCount) }}
{{- $context := dict "root" $ "role" "gateway" "cell" $cell "hasData" false }}
---
{{ include "plas.workload" $context }}
  replicas: {{ int $.Values.gateway.replicas }}
  template:
    metadata:
      labels: {{- include "plas.labels" $context | nindent 8 }}
    spec:
      # The sleep below, and the default of gateway.drain_timeout_s.
      terminationGracePeriodSeconds: 135
      {{- include "plas.podSpec" $context | nindent 6 }}
          args:
            - gateway
            - --config=/etc/plas/fleet.toml
            - --cell={{ $cell }}
            - --listen=[$(POD_IP)]:8000
            # For kubectl port-forward.
            - --listen
            - 127.0.0.1:8000
          env:
            - {{- include "plas.podIpVariable" . | nindent 14 }}
            - {{ include "plas.mediaHostsVariable" $ }}
          ports:
            - {name: api, containerPort: 8000}
          resources: {{ toJson $.Values.gateway.resources }}
          readinessProbe:
            httpGet: {path: /health, port: api, scheme: {{ ternary "HTTP" "HTTPS" (empty $.Values.tls.secretName) }}}
            periodSeconds: 5
            timeoutSeconds: 3
          # The Service sends new connections for a moment after the pod has begun to terminate.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
{{- end }}

{{- $servers := .Values.servers }}
{{- $namespace := $servers.namespace | default .Release.Namespace }}
{{- if and $servers.selector $servers.dns }}
{{- fail "set only one of servers.selector and servers.dns" }}
{{- end }}
{{- if $servers.selector }}
{{- $roleName := printf "%s-%s-discovery" .Release.Namespace .Release.Name }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-engine
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $roleName }}
  namespace: {{ quote $namespace }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $roleName }}
  namespace: {{ quote $namespace }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $roleName }}}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}-engine, namespace: {{ quote .Release.Namespace }}}
{{- end }}
{{- range $cell := until (int .Values.cellCount) }}
{{- $context := dict "root" $ "role" "engine" "cell" $cell "hasData" false }}
---
{{ include "plas.workload" $context }}
  replicas: {{ int $.Values.engine.replicas }}
  template:
    metadata:
      labels: {{- include "plas.labels" $context | nindent 8 }}
    spec:
      {{- if $servers.selector }}
      serviceAccountName: {{ $.Release.Name }}-engine
      {{- end }}
      # The handover of its servers precedes the drain.
      terminationGracePeriodSeconds: {{ add $.Values.engine.drainTimeoutSeconds 15 }}
      {{- include "plas.podSpec" $context | nindent 6 }}
          args:
            - engine
            - --config=/etc/plas/fleet.toml
            - --cell={{ $cell }}
            - --readiness-listen=[$(POD_IP)]:7200
            - --drain-timeout-s={{ int $.Values.engine.drainTimeoutSeconds }}
            {{- if $servers.selector }}
            - {{ printf "--server-selector=%s" $servers.selector | quote }}
            - {{ printf "--server-namespace=%s" $namespace | quote }}
            - --server-port={{ int $servers.port }}
            {{- else if $servers.dns }}
            - {{ printf "--server-dns=%s" $servers.dns | quote }}
            {{- end }}
            {{- range $.Values.engine.arguments }}
            - {{ quote . }}
            {{- end }}
          env:
            - {{- include "plas.podIpVariable" . | nindent 14 }}
            - {{ include "plas.mediaHostsVariable" $ }}
          {{- with $servers.apiKeySecretName }}
            - name: PLAS_SERVER_API_KEY
              valueFrom: {secretKeyRef: {name: {{ quote . }}, key: api-key}}
          {{- end }}
          resources: {{ include "plas.resourcesWithCache" $context }}
          readinessProbe:
            httpGet: {path: /ready, port: 7200}
            periodSeconds: 2
            timeoutSeconds: 2
{{- end }}

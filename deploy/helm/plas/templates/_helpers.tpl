{{/* Each template takes a dict with `root`, `role` and `cell`. */}}

{{- define "plas.name" -}}
{{ .root.Release.Name }}-{{ .role }}-{{ .cell }}
{{- end }}

{{/* The DNS name of the pod of a StatefulSet that has the dict's `index`. */}}
{{- define "plas.host" -}}
{{ include "plas.name" . }}-{{ .index }}.{{ include "plas.name" . }}.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{- define "plas.labels" -}}
app.kubernetes.io/name: plas
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- if hasKey . "cell" }}
plas-cell: {{ .cell | quote }}
{{- end }}
{{- end }}

{{/* A pod's spec, up to the keys that all containers share. `hasData` mounts /data, and
`configName` selects another Secret for the configuration, and moves the release's to /etc/plas-running. */}}
{{- define "plas.podSpec" -}}
{{- $values := .root.Values -}}
automountServiceAccountToken: {{ and (eq .role "engine") (ne $values.servers.selector "") }}
enableServiceLinks: false
imagePullSecrets: {{ toJson $values.image.pullSecrets }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
topologySpreadConstraints:
  {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "plas.labels" $ | nindent 8 }}
  {{- end }}
volumes:
  - {name: config, secret: {secretName: {{ .configName | default (printf "%s-config" .root.Release.Name) }}}}
  {{- if .configName }}
  - {name: running-config, secret: {secretName: {{ .root.Release.Name }}-config, optional: true}}
  {{- end }}
  - {name: temporary, emptyDir: {}}
  {{- with $values.tls.secretName }}
  - {name: tls, secret: {secretName: {{ quote . }}, defaultMode: 288}}
  {{- end }}
  {{- if and .hasData (not $values.persistence.enabled) }}
  - {name: data, emptyDir: {}}
  {{- end }}
containers:
  - name: {{ .role }}
    image: {{ printf "%s:%s" $values.image.repository (default .root.Chart.AppVersion $values.image.tag) | quote }}
    imagePullPolicy: {{ $values.image.pullPolicy }}
    securityContext:
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: {drop: [ALL]}
    volumeMounts:
      - {name: config, mountPath: /etc/plas, readOnly: true}
      {{- if .configName }}
      - {name: running-config, mountPath: /etc/plas-running, readOnly: true}
      {{- end }}
      - {name: temporary, mountPath: /tmp}
      {{- if $values.tls.secretName }}
      - {name: tls, mountPath: /etc/plas-tls, readOnly: true}
      {{- end }}
      {{- if .hasData }}
      - {name: data, mountPath: /data}
      {{- end }}
{{- end }}

{{/* It is not in the configuration file, which pods of release 0.5.0 read during an upgrade. */}}
{{- define "plas.mediaHostsVariable" -}}
{name: PLAS_ALLOWED_MEDIA_HOSTS, value: {{ join "," .Values.auth.allowedMediaHosts | quote }}}
{{- end }}

{{/* Probes and Services use this address, which is IPv4 or IPv6. */}}
{{- define "plas.podIpVariable" -}}
name: POD_IP
valueFrom: {fieldRef: {fieldPath: status.podIP}}
{{- end }}

{{- define "plas.podIndexVariable" -}}
name: POD_INDEX
valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
{{- end }}

{{/* The next pod of a StatefulSet may stop only once the other nodes have resolved this one's new
address, and the cluster's DNS caches the old one for 30 s. Disruption budgets ignore
`minReadySeconds`, and so do the rollouts of many Kubernetes versions. */}}
{{- define "plas.probeSchedule" -}}
initialDelaySeconds: 35
periodSeconds: 5
{{- end }}

{{/* The resources of a role with a prompt cache. With real servers, its default memory request
covers a full cache, since the kubelet first evicts the pods that exceed their requests. */}}
{{- define "plas.resourcesWithCache" -}}
{{- $values := .root.Values -}}
{{- $mebibytes := 256 -}}
{{- if or $values.servers.selector $values.servers.dns -}}
{{- $setting := regexFind "(?m)^[^#\n]*prompt_cache_bytes\\s*=\\s*[0-9_]+" $values.settings -}}
{{- $cacheBytes := regexFind "[0-9_]+$" $setting | replace "_" "" | default "2147483648" | int64 -}}
{{- $mebibytes = div $cacheBytes 1048576 | add 512 -}}
{{- end -}}
{{- $defaults := dict "requests" (dict "memory" (printf "%dMi" $mebibytes)) -}}
{{ merge (deepCopy (get $values .role).resources) $defaults | toJson }}
{{- end }}

{{/* `size` is that of each pod's volume. */}}
{{- define "plas.volumeClaimTemplates" -}}
{{- if .root.Values.persistence.enabled -}}
volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      {{- with .root.Values.persistence.storageClassName }}
      storageClassName: {{ quote . }}
      {{- end }}
      resources: {requests: {storage: {{ quote .size }}}}
{{- end }}
{{- end }}

{{/* Pods must reach each other in order to become ready. */}}
{{- define "plas.headlessService" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ include "plas.name" . }}
  labels: {{- include "plas.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "plas.labels" . | nindent 4 }}
{{- end }}

{{- define "plas.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "plas.name" . }}
  labels: {{- include "plas.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "plas.labels" . | nindent 6 }}
{{- end }}

{{/* A StatefulSet if `hasData`, or else a Deployment, up to the keys of its spec that all roles share. */}}
{{- define "plas.workload" -}}
{{ include "plas.disruptionBudget" . }}
---
{{- if .hasData }}
{{ include "plas.headlessService" . }}
---
{{- end }}
apiVersion: apps/v1
kind: {{ ternary "StatefulSet" "Deployment" .hasData }}
metadata:
  name: {{ include "plas.name" . }}
  labels: {{- include "plas.labels" . | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "plas.labels" . | nindent 6 }}
  {{- if .hasData }}
  serviceName: {{ include "plas.name" . }}
  podManagementPolicy: Parallel
  {{- include "plas.volumeClaimTemplates" . | nindent 2 }}
  {{- else }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  {{- end }}
{{- end }}

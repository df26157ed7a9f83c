{{- /* The archiver and the monitor, which only read the log, and hold no key of the fleet's. */}}
{{- $place := .Values.archive.place }}
{{- if or .Values.log.root $place }}
{{- $roles := compact (list (empty $place | ternary "" "archiver") "monitor") }}
{{- range $role := $roles }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := include "labels" (list $ $role) }}
{{- $args := list "log" (eq $role "monitor" | ternary "monitor" "archive") "--config" "/etc/blindnotary/client.toml" "--http" "0.0.0.0:9100" }}
{{- $pod := dict "root" $ "role" $role }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
data:
  client.toml: |
    version = 1
    root = {{ required "log.root must be the fleet's root key, as in fleet.toml" $.Values.log.root | toJson }}
    replicas = {{ toJson $.Values.log.addresses }}
    notaries = []
    ticket = ""
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $name }}
spec:
  podSelector:
    matchLabels: {{- $labels | nindent 6 }}
  ingress:
    - ports: [{ port: metrics }]
      from: {{ toJson $.Values.monitors }}
---
{{- if eq $role "monitor" }}
{{- $args = concat $args (list "--state" "/var/lib/blindnotary/monitor") (empty $place | ternary list (list "--archive" $place)) }}
{{- $_ := merge $pod (dict "claim" $name "resources" $.Values.monitor.resources "store" (default $.Values.archive.secret $.Values.monitor.archiveSecret)) }}
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $name }}
  annotations:
    helm.sh/resource-policy: keep
spec:
  accessModes: [ReadWriteOnce]
  {{- with $.Values.log.storageClass }}
  storageClassName: {{ . }}
  {{- end }}
  resources:
    requests: { storage: {{ $.Values.monitor.storage }} }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
{{- else }}
{{- $args = append $args $place }}
{{- $_ := merge $pod (dict "resources" $.Values.archive.resources "store" $.Values.archive.secret) }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  replicas: {{ $.Values.archive.count }}
{{- end }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations:
        blindnotary/settings: {{ toJson (list $.Values.log.root $.Values.log.addresses) | sha256sum | quote }}
    spec: {{- include "pod" (set $pod "args" $args) | nindent 6 }}
{{- end }}
{{- end }}

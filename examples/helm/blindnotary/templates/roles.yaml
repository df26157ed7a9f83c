{{- range $role := concat (list "replica" "registrar") (splitList " " (include "scaled" .)) }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
data:
  node.toml: |
    {{- include "settings" (list $ $role) | nindent 4 }}
    {{- if eq $role "relay" }}
    allow = {{ toJson $.Values.relay.allow }}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  {{- if eq $role "replica" }}
  # maxUnavailable would overlook a seat that has no pod.
  minAvailable: {{ max 0 (sub (len (default list $.Values.log.replicas)) 1) }}
  {{- else }}
  maxUnavailable: {{ eq $role "registrar" | ternary 1 "20%" }}
  {{- end }}
  selector:
    matchLabels: {{- include "labels" (list $ $role) | nindent 6 }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  podSelector:
    matchLabels: {{- include "labels" (list $ $role) | nindent 6 }}
  ingress:
    - ports: [{ port: metrics }]
      from: {{ toJson $.Values.monitors }}
    - ports: [{ port: node }]
      {{- if or (eq $role "registrar") (and (eq $role "replica") $.Values.logClients) }}
      from:
        - podSelector:
            matchLabels: { app.kubernetes.io/instance: {{ $.Release.Name }} }
        {{- if eq $role "replica" }}
        {{- toYaml $.Values.logClients | nindent 8 }}
        {{- end }}
      {{- end }}
{{- end }}

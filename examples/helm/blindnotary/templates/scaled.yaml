{{- range $role := splitList " " (include "scaled" .) }}
{{- $own := get $.Values $role }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := include "labels" (list $ $role) }}
{{- $advertise := eq $role "relay" | ternary "ws://$(POD_IP):7000" "$(POD_IP):7000" }}
{{- with $.Values.ingress.host }}{{ $advertise = printf "wss://%s/$(POD_NAME)" . }}{{ end }}
---
# These pods store nothing. They are a StatefulSet for its numbered names, to which the ingress can route.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations:
        blindnotary/settings: {{ include "settings" (list $ $role) | sha256sum | quote }}
    spec: {{- include "pod" (merge (dict "root" $ "role" $role "advertise" $advertise) $own) | nindent 6 }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: StatefulSet, name: {{ $name }} }
  minReplicas: {{ $own.min }}
  maxReplicas: {{ $own.max }}
  metrics: {{ toJson $own.metrics }}
{{- end }}

{{- range $name := .Values.log.replicas }}
{{- $pod := dict "root" $ "role" "replica" "secret" $name "claim" $name "resources" $.Values.log.resources "create" $.Values.log.found }}
{{- /* A replica that runs gets no credentials for the archive, so its thief can't erase that. */}}
{{- if $.Values.log.halted }}{{ $_ := merge $pod (dict "halted" true "store" $.Values.archive.secret) }}{{ end }}
{{- $labels := printf "%s\nblindnotary/replica: %s" (include "labels" (list $ "replica")) (quote $name) }}
---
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
    requests: { storage: {{ $.Values.log.storage }} }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  # A replica becomes ready by talking to the others.
  publishNotReadyAddresses: true
  ports: [{ port: 7000 }]
  selector: {{- $labels | nindent 4 }}
---
{{- if $.Values.log.found }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
spec:
  backoffLimit: 0
{{- else }}
# Each replica has a set of its own, so that it can read only its own key.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  # An upgrade would otherwise restart every replica at once.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec: {{- include "pod" $pod | nindent 6 }}
{{- end }}

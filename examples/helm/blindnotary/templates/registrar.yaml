{{- $labels := include "labels" (list . "registrar") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-registrar
spec:
  ports: [{ port: 7000 }]
  selector: {{- $labels | nindent 4 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-registrar
spec:
  replicas: {{ .Values.registrar.count }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec: {{- include "pod" (merge (dict "root" . "role" "registrar") .Values.registrar) | nindent 6 }}

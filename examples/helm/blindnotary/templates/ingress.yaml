{{- with .Values.ingress }}{{ if .host }}
{{- $pods := list }}
{{- range $role := splitList " " (include "scaled" $) }}
{{- range until (int (get $.Values $role).max) }}
{{- $pods = append $pods (printf "%s-%s-%d" $.Release.Name $role .) }}
{{- end }}
{{- end }}
{{- range $pods }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ . }}
spec:
  # A pod that drains isn't ready, but its sessions must stay connected. It refuses newcomers by itself.
  publishNotReadyAddresses: true
  ports: [{ port: 7000, appProtocol: kubernetes.io/ws }]
  selector: { statefulset.kubernetes.io/pod-name: {{ . }} }
{{- end }}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata:
  name: {{ $.Release.Name }}
  annotations: {{ toJson .annotations }}
spec:
  {{- with .className }}
  ingressClassName: {{ . }}
  {{- end }}
  tls:
    - { hosts: [{{ quote .host }}], secretName: {{ quote .tlsSecret }} }
  rules:
    - host: {{ quote .host }}
      http:
        paths:
          {{- range $pods }}
          - { path: /{{ . }}, pathType: Exact, backend: { service: { name: {{ . }}, port: { number: 7000 } } } }
          {{- end }}
{{- end }}{{ end }}

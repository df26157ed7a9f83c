{{/* What selects a role's pods. Takes (list $ ROLE). */}}
{{- define "labels" -}}
app.kubernetes.io/name: blindnotary
app.kubernetes.io/instance: {{ (index . 0).Release.Name }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* A pod's spec. Takes a dict of root, role and resources, and perhaps secret, claim, advertise, create, halted, args and store. */}}
{{- define "pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
restartPolicy: {{ .create | default false | ternary "Never" "Always" }}
# SIGTERM drains a node, and no session lasts longer than this.
terminationGracePeriodSeconds: 900
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
topologySpreadConstraints:
  {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - topologyKey: {{ . }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "labels" (list $.root $.role) | nindent 8 }}
  {{- end }}
{{- if .claim }}
# Two replicas on one host would fail together.
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "labels" (list .root .role) | nindent 12 }}
{{- end }}
containers:
  - name: {{ .role }}
    image: {{ required "image must name the image that the Dockerfile builds" .root.Values.image | quote }}
    {{- if .halted }}
    command: [sh, -c, "trap 'kill $!' TERM; sleep infinity & wait"]
    {{- else if .args }}
    args: {{ toJson .args }}
    {{- else }}
    args: [{{ .role }}, --config, /etc/blindnotary/node.toml{{ if .create }}, --create{{ end }}]
    {{- end }}
    {{- with .store }}
    envFrom: [{ secretRef: { name: {{ quote . }} } }]
    {{- end }}
    env:
      - { name: STATE_DIRECTORY, value: /var/lib/blindnotary }
      {{- if or .args .halted }}
      - { name: XDG_STATE_HOME, value: /var/lib/blindnotary }
      - { name: TMPDIR, value: /var/lib/blindnotary }
      {{- end }}
      {{- with .advertise }}
      - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
      # Other regions have pods of the same names, and borrowers take two notaries of one name for one.
      - { name: BLINDNOTARY_NAME, value: "$(POD_NAME){{ with $.root.Values.region }}.{{ . }}{{ end }}" }
      - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
      - { name: BLINDNOTARY_ADVERTISE, value: {{ quote . }} }
      {{- end }}
    {{- if not .create }}
    ports:
      - { name: node, containerPort: 7000 }
      - { name: metrics, containerPort: 9100 }
    # There is no liveness probe: a restart mends nothing that a node waits for, and costs the log a vote.
    readinessProbe:
      httpGet: { path: /readyz, port: metrics }
      periodSeconds: 2
    {{- end }}
    resources: {{ toJson .resources }}
    securityContext:
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: { drop: [ALL] }
    volumeMounts:
      - { name: settings, mountPath: /etc/blindnotary, readOnly: true }
      {{- if .secret }}
      - { name: credentials, mountPath: /run/blindnotary, readOnly: true }
      {{- end }}
      - { name: state, mountPath: /var/lib/blindnotary }
volumes:
  - { name: settings, configMap: { name: {{ .root.Release.Name }}-{{ .role }} } }
  {{- with .secret }}
  - { name: credentials, secret: { secretName: {{ quote . }}, defaultMode: 288 } } # 0440
  {{- end }}
  {{- if .claim }}
  - { name: state, persistentVolumeClaim: { claimName: {{ quote .claim }} } }
  {{- else }}
  - { name: state, emptyDir: {} }
  {{- end }}
{{- end }}

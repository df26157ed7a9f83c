{{/* A role's node.toml, but for a relay's list of servers. Takes (list $ ROLE). */}}
{{- define "settings" -}}
{{- $root := index . 0 }}{{ $role := index . 1 }}{{ $values := $root.Values -}}
version = 1
credentials = "/run/blindnotary"
listen = "0.0.0.0:7000"
http = "0.0.0.0:9100"
{{- if not $values.log.addresses }}{{ fail "log.addresses must list every seat's HOST:PORT" }}{{ end }}
replicas = {{ toJson $values.log.addresses }}
{{- if eq $role "replica" }}
data_dir = "/var/lib/blindnotary/log"
{{- end }}
{{- if eq $role "notary" }}
bandwidth_mbit = {{ required "notary.bandwidthMbit must say what one pod can send" $values.notary.bandwidthMbit | int }}
{{- with $values.region }}
region = {{ toJson . }}
{{- end }}
{{- end }}
{{- if has $role (list "notary" "relay") }}
registrar = "{{ $root.Release.Name }}-registrar.{{ $root.Release.Namespace }}.svc:7000"
{{- if $values.ingress.host }}
{{- if not $values.ingress.proxies }}{{ fail "ingress.proxies must list the ingress's addresses, or all borrowers count as one" }}{{ end }}
web.proxies = {{ toJson $values.ingress.proxies }}
{{- end }}
{{- end }}
{{- end }}

{{/* The roles that scale, with a space between them. */}}
{{- define "scaled" }}notary{{ if .Values.relay.allow }} relay{{ end }}{{ end }}

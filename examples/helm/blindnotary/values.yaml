# The image that the Dockerfile builds, in your own registry.
image: ""
imagePullSecrets: []

# Where this cluster is, such as eu-west. Install the chart once in each region.
region: ""

log:
  # The fleet's root key, as in fleet.toml. The archiver and the monitor need it, and without it neither runs.
  root: ""
  # Every seat's HOST:PORT in order, as `init` got them, those in other clusters included.
  addresses: []
  # The replicas that run here. Each name is that of its Secret, and becomes that of its Service and its volume.
  replicas: []
  # Creates an empty log on each replica's volume, in place of running it. Set this only for a fleet's first install.
  found: false
  # A replica's pod that starts while this is set only waits, so that you can restore the log with `kubectl exec`.
  halted: false
  # A million proofs a day need 110 GB a year, and half of a volume should stay free.
  storage: 250Gi
  storageClass: ""
  resources:
    requests: { cpu: "2", memory: 2Gi }
    limits: { memory: 2Gi }

# The copy of the log that outlasts its replicas. One region's archivers are enough, and more do no harm.
archive:
  # s3://BUCKET/PREFIX. Empty, no archiver runs.
  place: ""
  # A Secret with the store's AWS_* variables.
  secret: ""
  count: 2
  resources:
    requests: { cpu: 100m, memory: 128Mi }
    limits: { memory: 512Mi }

# It audits the log without pause, and reports an archive that has fallen behind.
monitor:
  # A Secret like the archive's, whose credentials can only read. Empty, it takes the archive's.
  archiveSecret: ""
  storage: 4Gi
  resources:
    requests: { cpu: 500m, memory: 512Mi }
    limits: { memory: 2Gi }

# It gives notaries and relays their certificates. Whoever reads its Secret, or theirs, can forge proofs.
registrar:
  secret: registrar
  count: 2
  resources:
    requests: { cpu: 50m, memory: 64Mi }
    limits: { memory: 256Mi }

notary:
  secret: notaries
  min: 3
  max: 20
  # What one pod can send to borrowers: its share of its host's link and of the ingress.
  bandwidthMbit: null
  # What the autoscaler holds steady. With a Prometheus adapter, add Pods metrics such as
  # blindnotary_notary_bandwidth_use, for links that fill before the processor does.
  metrics:
    - type: Resource
      resource: { name: cpu, target: { type: Utilization, averageUtilization: 50 } }
  resources:
    requests: { cpu: "1", memory: 2Gi }
    limits: { cpu: "1", memory: 2Gi }

relay:
  secret: relays
  min: 2
  max: 6
  # The banks that browsers may reach, as HOST:PORT or *.HOST:PORT. A change restarts nothing. Empty, no relay runs.
  allow: []
  metrics:
    - type: Resource
      resource: { name: cpu, target: { type: Utilization, averageUtilization: 50 } }
  resources:
    requests: { cpu: 500m, memory: 512Mi }
    limits: { memory: 2Gi }

# A borrower chooses its notary, so each pod has its own address: wss://HOST/POD. Without a host, that is the pod's IP
# address, which suits only borrowers who can reach it.
ingress:
  host: ""
  className: ""
  tlsSecret: ""
  # The addresses or CIDR ranges of the ingress's own pods, whose X-Forwarded-For is believed.
  proxies: []
  # The ingress must pass WebSockets, and let them idle for ten minutes.
  annotations: {}

# Who may read /metrics, and who outside this release may reach the replicas, as NetworkPolicy peers. Empty is anyone.
monitors: []
logClients: []

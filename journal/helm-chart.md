# The Helm chart

**The problem.** A fleet that scales itself needs an orchestrator, and the usual shapes of a chart are each wrong for one of our rules.

| Usual shape | What it would do | What the chart has |
|---|---|---|
| Notaries behind one Service | A borrower couldn't choose a notary, or leave a hung one | A StatefulSet, with a Service and an ingress path for each pod up to the autoscaler's maximum |
| One StatefulSet of replicas | Every pod would mount every seat's key, so one pod's thief would hold a quorum | A set for each seat |
| Rolling updates | Five sets would restart at once, which the log treats as a power cut | `OnDelete`, and one disruption budget for all five |
| An init container that creates the log | An emptied volume would found a new log | Jobs that run *in place of* the replicas, so that the switch can't be left on |
| A liveness probe | It would restart a notary that waits for its registrar | None |
| An ingress that drops unready pods | It might cut a draining notary's sessions | Its Services keep unready pods |

We considered a host port for each notary, which keeps 12 MB a proof off the ingress. Browsers would then need a certificate for each host, so it wasn't built.

**The check** has a real API server and controllers, but no kubelet, so no pod has run. Rendering alone wouldn't show that a `node.toml` loads, so the check runs each pod's command as a process, from the objects that the controllers made. It takes 28 s, of which 15 wait for the autoscaler's first pass.

**Beside it.** A relay reads its list every 2 s, and not on a signal, since nothing signals a pod whose ConfigMap changed. Its first wildcard passed a unit test and allowed nothing: the settings' reader dropped the entry before the matcher saw it. A test with a real relay found that. `promtool` rejects OpenMetrics' names for counters and any unit of days, so the classic format is now the default, and one gauge was renamed.

**A restore** needs commands on each volume while no replica runs. Jobs for each step would need a way to carry descriptions out and the epoch in, and could do nothing unforeseen. So one switch makes the replicas' pods wait, and the operator runs the log's own guide through `kubectl exec`. Only those waiting pods get the archive's credentials.

"""A Kubernetes API server and its controllers, with no nodes. It admits only pods of the restricted standard."""

import json
import os
import secrets
import subprocess
from typing import Any

from processes import Processes, free_ports

# No other test takes ports on this address.
HOST = "127.77.0.1"
ADMISSION = """
apiVersion: apiserver.config.k8s.io/v1
kind: AdmissionConfiguration
plugins:
  - name: PodSecurity
    configuration:
      apiVersion: pod-security.admission.config.k8s.io/v1
      kind: PodSecurityConfiguration
      defaults: { enforce: restricted }
"""


def start(processes: Processes) -> None:
    """Returns once kubectl and helm reach it."""
    work = processes.work
    store, peer, api = free_ports(HOST, 3)
    token = secrets.token_hex()
    (work / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
    (work / "admission.yaml").write_text(ADMISSION)
    certify = f"openssl req -x509 -noenc -subj /CN=api -addext subjectAltName=IP:{HOST} -keyout api.key -out api.pem"
    subprocess.run(certify.split(), cwd=work, check=True, capture_output=True)
    cluster = {"server": f"https://{HOST}:{api}", "certificate-authority": "api.pem"}
    config = {
        "apiVersion": "v1",
        "kind": "Config",
        "clusters": [{"name": "test", "cluster": cluster}],
        "users": [{"name": "test", "user": {"token": token}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
        "current-context": "test",
    }
    (work / "kubeconfig").write_text(json.dumps(config))
    os.environ.update(
        KUBECONFIG=str(work / "kubeconfig"), HOME=str(work), no_proxy="*", NO_PROXY="*"
    )

    for command in (
        f"""etcd --listen-client-urls http://{HOST}:{store} --advertise-client-urls http://{HOST}:{store}
            --listen-peer-urls http://{HOST}:{peer}""",
        f"""kube-apiserver --etcd-servers http://{HOST}:{store} --bind-address {HOST} --advertise-address {HOST}
            --secure-port {api} --endpoint-reconciler-type none --service-cluster-ip-range 10.96.0.0/16
            --tls-cert-file api.pem --tls-private-key-file api.key --token-auth-file tokens.csv
            --service-account-key-file api.pem --service-account-signing-key-file api.key
            --service-account-issuer test --admission-control-config-file admission.yaml""",
    ):
        processes.start(command.split()[0], command.split())
    ready = ["kubectl", "get", "--raw", "/readyz"]
    processes.until(
        "the API server",
        lambda: subprocess.run(ready, capture_output=True, check=False).stdout == b"ok",
    )
    controllers = "kube-controller-manager --kubeconfig kubeconfig --secure-port 0 --leader-elect=false"
    processes.start("controllers", controllers.split())


def objects(kind: str, selector: str = "") -> dict[str, Any]:
    """The guide's objects of one kind, by name."""
    listed = subprocess.check_output(
        ["kubectl", "get", kind, "--namespace=notary", "--output=json", "-l", selector]
    )
    return {item["metadata"]["name"]: item for item in json.loads(listed)["items"]}

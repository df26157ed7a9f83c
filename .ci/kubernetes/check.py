"""Follows examples/helm/README.md as it is written, makes a proof with the pods that it asks for, and restores their log."""

import re
import shutil
import subprocess
import tempfile
from contextlib import closing
from pathlib import Path

import control_plane
from pods import Pods
from processes import Processes, free_ports

EXAMPLES = Path("examples").resolve()


def check(processes: Processes) -> None:
    work = processes.work
    (work / "examples").symlink_to(EXAMPLES)
    guide = (EXAMPLES / "helm/README.md").read_text().replace("/media/vault", str(work))
    # A folder stands in for the bucket.
    guide = guide.replace("s3://acme-log/fleet", str(work / "archive"))
    (work / "archive.env").write_text("AWS_REGION=nowhere\n")
    blocks = re.findall(r"```sh\n(.*?)```", guide, re.DOTALL)
    *founding, starting, halting, restoring, resuming, finishing = blocks

    def run(script: str) -> None:
        subprocess.run(
            ["bash", "-euc", script], cwd=work, stdin=subprocess.DEVNULL, check=True
        )

    def start_pods(selector: str, count: int) -> Pods:
        processes.until(
            f"{count} pods",
            lambda: len(control_plane.objects("pods", selector)) == count,
        )
        pods = Pods(processes, selector)
        for name in pods.all:
            pods.start(name)
        return pods

    control_plane.start(processes)
    run("".join(founding))
    founders = start_pods("job-name", 5)
    processes.until(
        "an empty log",
        lambda: all(processes.running[name].poll() == 0 for name in founders.all),
    )
    run(starting)
    run(
        "helm get manifest acme -n notary | kubectl replace -n notary --dry-run=server --validate=strict -f - >/dev/null"
    )
    # A region may have no replicas.
    run(
        "helm get values acme -n notary -o yaml | helm template acme examples/helm/blindnotary -f - --set log.replicas=null >/dev/null"
    )
    # Five replicas, two registrars, two archivers and a monitor, and the autoscaler asks for three notaries and two relays.
    pods = start_pods("!job-name", 15)
    processes.until("every pod's probe", lambda: all(map(pods.is_ready, pods.all)))
    budget = control_plane.objects("poddisruptionbudgets")["acme-replica"]["spec"]
    if budget.get("minAvailable") != 4:
        raise SystemExit(f"a second replica of five could be evicted: {budget}")

    fleet = work / "fleet/fleet.toml"
    fleet.write_text(pods.resolve(fleet.read_text()))
    (port,) = free_ports(control_plane.HOST, 1)
    processes.start(
        "bank", ["harbor", "--listen", f"{control_plane.HOST}:{port}", "--dir", "bank"]
    )
    processes.until("the bank", (work / "bank/ca.pem").exists)

    def lists_every_pod() -> bool:
        run(
            "blindnotary ticket --dir fleet --tenant acme -o client.toml >/dev/null || touch client.toml"
        )
        return (
            len(
                re.findall(r"/acme-(notary|relay)-", (work / "client.toml").read_text())
            )
            == 5
        )

    processes.until("a borrower's list", lists_every_pod)
    run(f"""
        site=https://harbor.test:{port} bank="--resolve harbor.test:{port}:{control_plane.HOST} --cacert bank/ca.pem"
        curl -fsS $bank -c cookies.txt -d user=ann $site/login
        blindnotary prove $site/api/accounts $bank -b cookies.txt --reveal body --config client.toml --bind 1 -o proof
        blindnotary verify proof --url $site/api/accounts --cacert bank/ca.pem --trust fleet/trust.json --bind 1
    """)

    run(f"blindnotary log backup {work / 'archive'} --config client.toml")
    run(halting)
    pods.replace("replica")
    for folder in work.glob("volumes/*/log"):
        shutil.rmtree(folder)
    run('kubectl() { bash "$5.exec" "${@:7}"; }\n' + restoring)
    run(resuming)
    pods.replace("replica")
    replicas = [name for name in pods.all if name.startswith("log")]
    processes.until("the restored log", lambda: all(map(pods.is_ready, replicas)))
    run(finishing)
    pods.replace("notary")
    processes.until("every pod's probe", lambda: all(map(pods.is_ready, pods.all)))
    processes.until(
        "the new history", lambda: list(work.glob("archive/tails/epoch-1-*"))
    )
    run("blindnotary log check proof --config client.toml")

    notary = processes.running["acme-notary-2"]
    notary.terminate()
    processes.until("a clean drain", lambda: notary.poll() == 0)


with (
    tempfile.TemporaryDirectory() as folder,
    closing(Processes(Path(folder))) as started,
):
    check(started)

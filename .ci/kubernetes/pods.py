"""Runs a pod's command as a local process, with a loopback address for its own, and folders for its volumes."""

import base64
import os
import re
import shlex
import urllib.request
from typing import Any

from control_plane import objects
from processes import Processes


class Pods:
    def __init__(self, processes: Processes, selector: str) -> None:
        self.processes = processes
        self.all = objects("pods", selector)
        self.kinds = {
            kind: objects(kind)
            for kind in ("services", "configmaps", "secrets", "pvc", "ingress")
        }

    def address(self, pod: str) -> str:
        return f"127.77.{1 + os.getpid() % 250}.{1 + list(self.all).index(pod)}"

    def replace(self, role: str) -> None:
        """Ends a role's processes, and starts the pods that have taken their places."""
        selector = f"!job-name,app.kubernetes.io/component={role}"
        old = {
            name: pod["metadata"]["uid"]
            for name, pod in self.all.items()
            if pod["metadata"]["labels"]["app.kubernetes.io/component"] == role
        }
        for name in old:
            self.processes.running[name].terminate()
        for name in old:
            self.processes.running.pop(name).wait()

        def are_all_new() -> bool:
            new = objects("pods", selector)
            self.all |= new
            return all(
                name in new and new[name]["metadata"]["uid"] != uid
                for name, uid in old.items()
            )

        self.processes.until(f"each {role}'s new pod", are_all_new)
        for name in old:
            self.start(name)

    def behind(self, service: str) -> str:
        """The address of the first pod that a Service selects."""
        wanted = self.kinds["services"][service]["spec"]["selector"].items()
        return self.address(
            next(
                name
                for name, pod in self.all.items()
                if wanted <= pod["metadata"]["labels"].items()
            )
        )

    def resolve(self, text: str) -> str:
        """Puts an address in place of each Service's name."""
        return re.sub(
            r"([\w-]+)\.notary\.svc", lambda found: self.behind(found[1]), text
        )

    def routed(self, host: str, path: str) -> str:
        """Where the ingress sends a WebSocket."""
        (ingress,) = self.kinds["ingress"].values()
        (rule,) = (rule for rule in ingress["spec"]["rules"] if rule["host"] == host)
        (service,) = (
            route["backend"]["service"]
            for route in rule["http"]["paths"]
            if route["path"] == path
        )
        return f"ws://{self.behind(service['name'])}:{service['port']['number']}{path}"

    def files(self, volume: Any) -> dict[str, str]:
        if "configMap" in volume:
            return dict(self.kinds["configmaps"][volume["configMap"]["name"]]["data"])
        data = (
            self.kinds["secrets"][volume["secret"]["secretName"]]["data"]
            if "secret" in volume
            else {}
        )
        return {name: base64.b64decode(text).decode() for name, text in data.items()}

    def start(self, name: str) -> None:
        spec = self.all[name]["spec"]
        (container,) = spec["containers"]
        volumes = {volume["name"]: volume for volume in spec["volumes"]}
        mounts = {}
        for mount in container["volumeMounts"]:
            volume = volumes[mount["name"]]
            claim = volume.get("persistentVolumeClaim")
            own = (
                self.kinds["pvc"][claim["claimName"]]["metadata"]["uid"]
                if claim
                else f"{name}-{mount['name']}"
            )
            mounts[mount["mountPath"]] = (self.processes.work / "volumes" / own, volume)

        def local(text: str) -> str:
            for path, (folder, _) in mounts.items():
                text = text.replace(path, str(folder))
            text = re.sub(
                r"wss://([\w.]+)(/.*)",
                lambda found: self.routed(found[1], found[2]),
                text,
            )
            return self.resolve(text).replace("0.0.0.0", self.address(name))

        for folder, volume in mounts.values():
            folder.mkdir(parents=True, exist_ok=True)
            for file, text in self.files(volume).items():
                (folder / file).write_text(local(text))
                (folder / file).chmod(
                    (volume.get("secret") or volume["configMap"])["defaultMode"]
                )

        fields = {"metadata.name": name, "status.podIP": self.address(name)}
        env: dict[str, str] = {}
        for each in container["env"]:
            value = (
                each.get("value") or fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
            )
            env[each["name"]] = local(
                re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], value)
            )
        for source in container.get("envFrom", []):
            env |= self.files({"secret": {"secretName": source["secretRef"]["name"]}})
        # It takes the place of `kubectl exec`.
        paths = "; ".join(f"s#{path}#{to}#g" for path, (to, _) in mounts.items())
        exports = shlex.join(f"{key}={value}" for key, value in env.items())
        (self.processes.work / f"{name}.exec").write_text(
            f'export {exports}; exec "$1" "$2" "$(sed {shlex.quote(paths)} <<<"$3")"'
        )
        command = container.get("command", ["blindnotary"])
        self.processes.start(
            name, [*command, *map(local, container.get("args", []))], os.environ | env
        )

    def is_ready(self, name: str) -> bool:
        (container,) = self.all[name]["spec"]["containers"]
        probe = container["readinessProbe"]["httpGet"]
        (port,) = (
            port["containerPort"]
            for port in container["ports"]
            if port["name"] == probe["port"]
        )
        try:
            with urllib.request.urlopen(
                f"http://{self.address(name)}:{port}{probe['path']}", timeout=5
            ):
                return True
        except OSError:
            return False

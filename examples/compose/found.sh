#!/bin/sh
# found.sh FLEET NODES BANK: founds the fleet of compose.yaml in the folder FLEET, and puts each node's
# credentials, settings and data in NODES/NAME. Relays may reach BANK, a HOST:PORT. Run again, it does nothing.
set -eu
fleet=$1 nodes=$2 bank=$3
[ ! -e "$fleet/client.toml" ] || exit 0

enroll() {
    name=$1
    shift
    blindnotary enroll --dir "$fleet" --name "$name" "$@"
    mkdir -p "$nodes/$name"
    mv "$fleet/nodes/$name"/* "$nodes/$name/"
}

blindnotary init --dir "$fleet" --replica log0:7100 --replica log1:7101 --replica log2:7102
for seat in 0 1 2; do
    enroll "log$seat" --role replica --seat $seat --http "0.0.0.0:910$seat"
    blindnotary replica --config "$nodes/log$seat/node.toml" --create
done
for i in 0 1; do
    enroll "notary$i" --role notary --addr "localhost:700$i" --http "0.0.0.0:911$i"
done
enroll relay0 --role relay --addr ws://localhost:7080 --http 0.0.0.0:9120 --allow "$bank"
blindnotary ticket --dir "$fleet" --tenant trial --valid-for 30d --offline -o "$fleet/client.toml"

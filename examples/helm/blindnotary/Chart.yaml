apiVersion: v2
name: blindnotary
description: A blindnotary fleet, with a replicated log, and notaries and relays that scale with the load
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.27.0-0"

---
state: fixed
---
# A config with its own `metrics` address failed its pod's probes

Suspected by an independent check, and then played in a test.

## How it showed
The manifest probes port 9400 of the pod. A host that was installed with another address would never pass.

## The cause
`amalgam-container install` set the address only if the config had none.

## The fix
In a pod it always sets it, and says so. The manifest has still never run on Kubernetes.

## What it costs
Nothing.

## Tests
`a_pod_serves_its_probes_whatever_address_its_config_had_for_metrics`.

apiVersion: v2
name: plas
description: Schedules agent programs on a fleet of serving engines by least attained service
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.30.0-0"

#!/bin/sh
# Runs the workloads of docs/policy-benchmarks.md, all on 16 engines and three seeds, in about 15 core-hours.
# Usage: scripts/policy-benchmarks.sh OUTPUT_DIRECTORY [RECORDED_SWING...]
# A recorded swing is a workload file, such as one from `plas workload import --swing`.
set -eu
output=$1
shift
three_seeds="601 602 603"

run_sweep() { # NAME ARGUMENTS...
  name=$1
  shift
  plas sweep "$@" --output-dir "$output/$name"
}

run_sweep loads swing one-tenant --policies plas --seeds $three_seeds --loads 0.55 0.6 0.65
run_sweep capacity swing --policies plas --seeds $three_seeds --loads 0.6 0.62 --periods 12
run_sweep overload swing --policies plas --seeds $three_seeds --loads 0.8 1.0

run_sweep baselines swing --policies plas --seeds $three_seeds --promotion-thresholds-s 120
run_sweep baselines swing --seeds $three_seeds --policies fcfs fcfs-admission autellix
run_sweep baselines swing --seeds $three_seeds --loads 0.55 0.65 \
  --policies thunderagent thunderagent-merged

run_sweep models mixed-models --policies plas thunderagent --seeds $three_seeds --loads 0.55 0.6

run_sweep batch rollouts --policies plas --seeds 601 602 603 --loads 0.6
run_sweep stock-batch rollouts --policies plas --seeds 601 602 603 --loads 0.6 \
  --stock-engines --no-finish

sweep_scenarios() {
  run_sweep scenarios "$@" --policies plas --seeds $three_seeds --periods 2
}
sweep_scenarios equal-length greedy-tenant hour-long human-pauses long-pauses mixed-speed wide-fan-out
sweep_scenarios flash-crowd --loads 0.6
sweep_scenarios steady --loads 0.65
sweep_scenarios swing --loads 0.7 --engine-presets large-cache
run_sweep tier swing --policies plas --seeds $three_seeds \
  --engine-presets tiered-cache tiered-cache-slow
if [ $# -gt 0 ]; then
  run_sweep recorded "$@" --policies plas --engine-presets small-cache tiered-cache
  tier_presets="tiered-cache shared-cache shared-cache-ssd shared-cache-ssd-slow"
  sweep_store() { run_sweep store "$@" --no-finish --engine-presets $tier_presets; }
  sweep_store "$@" --policies plas --stock-engines --promotion-thresholds-s 60 450
  sweep_store "$@" --policies fcfs thunderagent
  for swing in "$@"; do
    plas simulate "$swing" --engines 16 --engine-preset shared-cache-ssd --stock-engines --no-finish \
      --engine-failure 6600:1800:0.33 --score-from-s 6600 --score-until-s 8400
  done
fi

plas workload generate swing --seed 2101 -o "$output/swing.jsonl"
plas simulate "$output/swing.jsonl" --autoscale 60
plas workload generate swing --seed 2101 --engines 6 --period-s 21600 --periods 1 \
  -o "$output/slow-swing.jsonl"
plas simulate "$output/slow-swing.jsonl" --autoscale 60

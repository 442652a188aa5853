#!/bin/sh
# Reproduces the simulations of docs/policy-benchmarks.md, in about 20 core-hours.
# Usage: scripts/policy-benchmarks.sh OUTPUT_DIRECTORY CLAUDE_CODE MINI_SWE_AGENT MOONCAKE
# The last three arguments are recorded conversations, in any format of `plas workload import`.
set -eu
output=$1
seeds="2101 2102 2103"

import_swing() { # NAME SOURCE ENGINES LOAD
  for seed in $seeds; do
    plas workload import "$2" --swing --engines "$3" --load "$4" --seed "$seed" \
      -o "$output/$1-$4-$seed.jsonl"
  done
}

plas sweep swing --seeds $seeds --output-dir "$output/reference"
plas sweep swing --seeds 2101 --loads 0.35 0.4 0.45 0.5 0.55 0.6 0.65 --output-dir "$output/curve"
plas compare "$output/curve" --load-curve "$output/load-curve.svg"

sweep_scenarios() {
  plas sweep "$@" --seeds $seeds --periods 2 --policies plas --output-dir "$output/scenarios"
}
sweep_scenarios wide-fan-out long-pauses hour-long equal-length greedy-tenant mixed-speed
sweep_scenarios flash-crowd --loads 0.6
sweep_scenarios steady --loads 0.65
sweep_scenarios swing --engine-presets large-cache

for load in 0.15 0.2 0.3 0.35 0.4; do
  import_swing claude-code "$2" 16 $load
done
import_swing mini-swe-agent "$3" 16 0.4
import_swing mooncake "$4" 4 0.2
plas sweep "$output"/claude-code-0.2-*.jsonl "$output"/m*.jsonl --output-dir "$output/recorded"

sweep_tiers() {
  plas sweep "$@" --engine-presets tiered-cache tiered-cache-slow --output-dir "$output/tier"
}
sweep_tiers swing --seeds $seeds --policies plas autellix:max_num_seqs=24:token_budget=1024 \
  fcfs:token_budget=1024:balance_abs_threshold=4 thunderagent
sweep_tiers "$output"/claude-code-*.jsonl --policies plas autellix:token_budget=2048 \
  fcfs:token_budget=2048:balance_abs_threshold=6 thunderagent:token_budget=2048:cache_share=1
plas sweep swing --seeds $seeds --loads 0.65 0.68 --periods 12 --engine-presets tiered-cache \
  --policies plas autellix:max_num_seqs=36:token_budget=1024 --output-dir "$output/capacity"

plas workload generate swing --seed 2101 -o "$output/swing.jsonl"
plas simulate "$output/swing.jsonl" --autoscale 60
plas workload generate swing --seed 2101 --engines 6 --period-s 21600 --periods 1 \
  -o "$output/slow-swing.jsonl"
for option in --autoscale=60 --engines=9 --engines=10; do
  plas simulate "$output/slow-swing.jsonl" $option
done

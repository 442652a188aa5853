#!/bin/sh
# Reproduces docs/policy-benchmarks.md, in about 25 core-hours.
# Usage: scripts/policy-benchmarks.sh OUTPUT_DIRECTORY CLAUDE_CODE_TRACES
set -eu
output=$1
traces=$2
reference_seeds="901 902 903"
scenario_seeds="801 802 803"

plas sweep swing --seeds $reference_seeds --output-dir "$output/reference"
plas sweep swing --seeds $reference_seeds --output-dir "$output/variants" \
  --policies autellix:promotion=none plas:slowdown_target=2.6 \
  thunderagent:idle_decay=0.8:cache_share=0.82 \
  thunderagent:cache_share=1:idle_decay=1:acting_token_weight=0.9:interval_s=0.05 \
  thunderagent-merged:pause_order=largest:acting_token_weight=1:cache_share=0.75:interval_s=1

plas sweep swing --seeds 801 --loads 0.35 0.4 0.45 0.5 0.55 0.6 0.65 --output-dir "$output/curve"
plas compare "$output/curve" --load-curve "$output/load-curve.svg"
plas sweep swing --seeds $scenario_seeds --loads 0.6 --policies plas --output-dir "$output/high-load"

sweep_scenarios() {
  plas sweep "$@" --seeds $scenario_seeds --periods 2 --engine-presets small-cache large-cache \
    --output-dir "$output/scenarios"
}
sweep_scenarios swing wide-fan-out long-pauses hour-long equal-length greedy-tenant mixed-speed \
  --loads 0.45 0.55
sweep_scenarios flash-crowd --loads 0.5 0.6
sweep_scenarios steady --loads 0.55 0.65
for seed in $scenario_seeds; do
  for load in 0.1 0.2; do
    file="$output/traces-$load-$seed.jsonl"
    plas workload import "$traces" --load $load --duration-s 9600 --seed "$seed" -o "$file"
    sweep_scenarios "$file"
  done
done
python "$(dirname "$0")/policy_gaps.py" "$output/scenarios"

// Keeps the samples and events from before the start of the gateway that answers.

const STORAGE_KEY = "plas-history";
const MAX_EVENTS = 200;

const kept = JSON.parse(sessionStorage.getItem(STORAGE_KEY)) ?? { samplesByScope: {}, events: [] };
addEventListener("pagehide", () => sessionStorage.setItem(STORAGE_KEY, JSON.stringify(kept)));

/** Returns `overview` with the earlier history. Each instant has one source, so nothing counts twice. */
export function extendHistory(scope, overview) {
  const { samples, events, time_unix_s: nowS, started_unix_s: startedS, windows_s: windows } = overview;
  const listBefore = (items, timeS) => items.filter((item) => item.time_unix_s < timeS);
  const isRecent = (sample) => sample.time_unix_s > nowS - windows.history;
  const earlierSamples = listBefore(kept.samplesByScope[scope] ?? [], samples[0]?.time_unix_s ?? nowS);
  kept.samplesByScope[scope] = [...earlierSamples, ...samples];
  kept.samplesByScope = Object.fromEntries(
    Object.entries(kept.samplesByScope).map(([key, items]) => [key, items.filter(isRecent)]));
  kept.events = [...listBefore(kept.events, startedS), ...events].slice(-MAX_EVENTS);
  return { ...overview, samples: kept.samplesByScope[scope], events: kept.events };
}

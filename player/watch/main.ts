// The entry point of the watch page.
await (new URLSearchParams(location.search).has("show") ? import("./replay.js") : import("./watch.js"));

export {};

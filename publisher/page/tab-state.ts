// What the page keeps across a reload, in the storage of its tab.

interface TabState {
  isMuted?: boolean;
  /** When this tab last disconnected from its show without ending it, on the clock of Date.now(). */
  disconnectTime?: number;
}

const STORAGE_KEY = `${location.pathname} state`;

export function loadTabState(): TabState {
  try {
    return JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "{}");
  } catch {
    return {}; // The browser blocks storage.
  }
}

export function saveTabState(state: TabState): void {
  try {
    sessionStorage.setItem(STORAGE_KEY, JSON.stringify(state));
  } catch {
    // The browser blocks storage.
  }
}
